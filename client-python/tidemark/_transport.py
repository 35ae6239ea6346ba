"""HTTP requests, replica selection and retries."""

import json
import logging
import math
import queue
import random
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import httpx

from ._config import ClientConfig
from ._errors import TidemarkError
from ._model import JsonObject

CONNECT_TIMEOUT_S = 2.0
HEALTH_CHECK_TIMEOUT_S = 1.0
HEALTH_CHECK_STAGGER_S = 0.15
ROLE_CHECK_INTERVAL_S = 10.0
# A node that lags behind its shard can reject a new API key for this long.
KEY_PROPAGATION_TIMEOUT_S = 2.0
# After this many refusals within ROLE_CHECK_INTERVAL_S, the other gateways of a tier count as
# failing too.
TIER_FAILURE_COUNT = 2
# These errors show that a replica is slow, which is no reason to use the primary.
SLOW_NODE_CODES = ("OVERLOADED", "NOT_VISIBLE_YET")

logger = logging.getLogger("tidemark")


def create_node_client(config: ClientConfig, url: str) -> httpx.Client:
    return httpx.Client(
        base_url=url,
        headers={"Authorization": f"Bearer {config.api_key}"},
        verify=config.tls_context,
        # Each connection belongs to a blocked thread, so the thread count is the limit.
        limits=httpx.Limits(max_connections=None, max_keepalive_connections=20),
        # A proxy from the environment would receive the API key of a plain HTTP request.
        trust_env=False,
        event_hooks={"response": [_disable_nagle_algorithm]},
    )


def _disable_nagle_algorithm(response: httpx.Response) -> None:
    """Set TCP_NODELAY. httpcore 0.16 does not, so each body waits 40 ms for a delayed ACK."""
    connection = response.extensions["network_stream"].get_extra_info("socket")
    with suppress(OSError):  # Reading the body reports a broken connection.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def generate_retry_delays(max_delay_s: float) -> Iterator[float]:
    """Yield exponentially growing delays with jitter, without end."""
    delay_s = 0.05
    while True:
        yield random.uniform(delay_s / 2, delay_s)
        delay_s = min(2 * delay_s, max_delay_s)


def parse_response(content: bytes | bytearray) -> JsonObject:
    """Parse a response body or a stream line, and raise the error that it reports, if any."""
    try:
        response: JsonObject = json.loads(content)
    except ValueError as cause:
        raise TidemarkError("UNAVAILABLE", f"the response is not JSON: {cause}", True) from None
    if error := response.get("error"):
        raise TidemarkError(error["code"], error["message"], error["retryable"])
    return response


class Router:
    """Sends requests to one server until it fails. Thread-safe.

    It prefers a gateway of the client's zone, then another gateway, and then a replica of `nodes`.
    """

    def __init__(
        self, nodes: Sequence[httpx.Client], local_nodes: Sequence[httpx.Client] = ()
    ) -> None:
        """Try `local_nodes`, those of `nodes` in the client's zone, first."""
        self._lock = threading.Lock()
        self._nodes = random.sample(nodes, len(nodes))  # The most recently failed one is last.
        self._nodes.sort(key=lambda node: node not in local_nodes)
        self._gateway_tiers: list[list[httpx.Client]] = [[], []]
        self._failure_times_by_gateway: dict[httpx.Client, float] = {}
        self._selected_node = self._nodes[0]
        self._failed_node: httpx.Client | None = None
        self._slow_node: httpx.Client | None = None
        self._next_check_time = time.monotonic()
        self._first_rejection_time = self._last_rejection_time = -math.inf

    def set_nodes(self, nodes: Sequence[httpx.Client]) -> None:
        """Replace the nodes. The selected one stays selected if it remains."""
        with self._lock:
            remaining_nodes = [node for node in self._nodes if node in nodes]
            added_nodes = [node for node in nodes if node not in self._nodes]
            self._nodes = remaining_nodes + random.sample(added_nodes, len(added_nodes))
            self._check_selected_node()

    def set_gateways(
        self, gateways: Sequence[httpx.Client], local_gateways: Sequence[httpx.Client]
    ) -> None:
        """Replace the gateways. An added one takes over its share of the clients."""
        with self._lock:
            remote_gateways = [gateway for gateway in gateways if gateway not in local_gateways]
            previous_tiers = self._gateway_tiers
            self._gateway_tiers = [
                _update_order(tier, members)
                for tier, members in zip(previous_tiers, (local_gateways, remote_gateways))
            ]
            if self._gateway_tiers != previous_tiers:
                self._next_check_time = time.monotonic()
            self._check_selected_node()

    def _check_selected_node(self) -> None:
        if self._selected_node not in self._nodes and not self._is_gateway(self._selected_node):
            self._failed_node = self._selected_node

    def _is_gateway(self, node: httpx.Client) -> bool:
        return any(node in tier for tier in self._gateway_tiers)

    def _list_candidates(self) -> list[httpx.Client]:
        """Return the servers in the order of preference, with recently failed gateways last."""
        start_time = time.monotonic() - ROLE_CHECK_INTERVAL_S
        gateways, failing_gateways = [], []
        for tier in self._gateway_tiers:
            failed = [
                gateway
                for gateway in tier
                if self._failure_times_by_gateway.get(gateway, -math.inf) > start_time
            ]
            failing = tier if len(failed) >= TIER_FAILURE_COUNT else failed
            gateways += [gateway for gateway in tier if gateway not in failing]
            failing_gateways += failing
        nodes = sorted(self._nodes, key=lambda node: node is not self._selected_node)
        return [
            server
            for server in gateways + nodes + failing_gateways
            if server is not self._failed_node
        ]

    def select_node(self) -> httpx.Client:
        with self._lock:
            if self._failed_node or time.monotonic() >= self._next_check_time:
                self._selected_node = self._find_best_node()
                self._failed_node = self._slow_node = None
                self._next_check_time = time.monotonic() + ROLE_CHECK_INTERVAL_S
            return self._selected_node

    def _find_best_node(self) -> httpx.Client:
        roles = _check_roles(self._list_candidates())
        if "replica" not in roles.values() and self._slow_node in self._nodes:
            roles |= _check_roles([self._slow_node])
        # A primary needs one follower. If no other node responds, that is a silent one.
        has_follower = any(roles.get(node) == "recovering" for node in self._nodes)
        needs_follower = "primary" in roles.values() and not has_follower
        for role in ("replica", "silent", "primary") if needs_follower else ("replica", "primary"):
            for node in roles:
                if roles[node] == role and (role != "silent" or node in self._nodes):
                    return node
        return self._nodes[0]

    def report_failure(self, node: httpx.Client, is_slow: bool = False) -> None:
        with self._lock:
            self._nodes.sort(key=lambda other: other is node)
            if self._is_gateway(node):
                self._failure_times_by_gateway[node] = time.monotonic()
            if node is self._selected_node:
                self._failed_node = node
                self._slow_node = node if is_slow else None

    def rotate_node(self, node: httpx.Client) -> None:
        """Prefer the other healthy nodes to `node`, which remains a candidate."""
        with self._lock:
            self._nodes.sort(key=lambda other: other is node)
            self._selected_node = self._nodes[0]
            self._next_check_time = time.monotonic()

    @contextmanager
    def use_node(self) -> Iterator[httpx.Client]:
        """Yield the selected node. A retryable error in the block deselects it."""
        node = self.select_node()
        try:
            try:
                yield node
            except httpx.RequestError as cause:
                raise TidemarkError("UNAVAILABLE", f"{node.base_url}: {cause!r}", True) from cause
        except TidemarkError as error:
            if error.code == "UNAUTHENTICATED":
                # A gateway learns of a new key later than the nodes, so they decide.
                error.is_retryable = (
                    self._is_gateway(node) or self._record_rejection() < KEY_PROPAGATION_TIMEOUT_S
                )
            if error.is_retryable:
                is_timeout = isinstance(error.__cause__, httpx.ReadTimeout)
                self.report_failure(node, is_timeout or error.code in SLOW_NODE_CODES)
            raise

    def _record_rejection(self) -> float:
        """Return for how many seconds the nodes have been rejecting the API key."""
        with self._lock:
            now = time.monotonic()
            if now - self._last_rejection_time > ROLE_CHECK_INTERVAL_S:
                self._first_rejection_time = now
            self._last_rejection_time = now
            return now - self._first_rejection_time

    def post_json(self, path: str, body: JsonObject, timeout_s: float) -> JsonObject:
        """Send one request, without retries."""
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, CONNECT_TIMEOUT_S))
        with self.use_node() as node:
            return parse_response(node.post(path, json=body, timeout=timeout).content)

    def post_with_retries(self, path: str, body: JsonObject, timeout_s: float) -> JsonObject:
        """Send a read or a wait until it succeeds, fails permanently or `timeout_s` has passed."""
        deadline = time.monotonic() + timeout_s
        retry_delays = generate_retry_delays(1.0)
        # Short at first to leave a lagging replica, and then longer to let a slow query finish.
        attempt_timeout_s = 2.0
        while True:
            wait_s = max(0.1, min(attempt_timeout_s, deadline - time.monotonic()))
            try:
                return self.post_json(path, {**body, "timeout_ms": int(wait_s * 1000)}, wait_s + 1)
            except TidemarkError as error:
                delay_s = next(retry_delays)
                if not error.is_retryable or time.monotonic() + delay_s >= deadline:
                    raise
                logger.info("Retrying %s after %s", path, error)
            time.sleep(delay_s)
            attempt_timeout_s = min(2 * attempt_timeout_s, 60)


def _update_order(
    order: Sequence[httpx.Client], members: Sequence[httpx.Client]
) -> list[httpx.Client]:
    """Return `members` in `order`, with each added one at a random index."""
    result = [member for member in order if member in members]
    for member in members:
        if member not in result:
            result.insert(random.randint(0, len(result)), member)
    return result


def _check_roles(nodes: Sequence[httpx.Client]) -> dict[httpx.Client, str | None]:
    """Return the roles of `nodes` in the order of their answers, up to the first replica.

    Checks start in the order of `nodes`. Their concurrency quadruples after each
    HEALTH_CHECK_STAGGER_S without an answer, so that the timeouts of silent nodes do not add up.
    """
    results: queue.SimpleQueue[tuple[httpx.Client, str | None]] = queue.SimpleQueue()

    def check_node(node: httpx.Client) -> None:
        role = None
        try:
            role = _find_role(node)
        finally:
            results.put((node, role))

    roles: dict[httpx.Client, str | None] = {}
    started_count = finished_count = 0
    concurrency = 1
    while finished_count < len(nodes):
        for node in nodes[started_count:finished_count + concurrency]:
            threading.Thread(target=check_node, args=(node,), daemon=True).start()
            started_count += 1
        try:
            node, role = results.get(timeout=HEALTH_CHECK_STAGGER_S)
        except queue.Empty:
            concurrency = min(4 * concurrency, len(nodes))
            continue
        finished_count += 1
        roles[node] = role
        if role == "replica":
            break
    return roles


def _find_role(node: httpx.Client) -> str | None:
    """Return the role of `node`, "silent" if it accepts only the request, or None if it is down."""
    try:
        for role in ("replica", "primary"):
            if node.get(f"/health/{role}", timeout=HEALTH_CHECK_TIMEOUT_S).is_success:
                return role
    except httpx.ReadTimeout:
        return "silent"
    except (httpx.RequestError, RuntimeError):  # A closed client raises RuntimeError.
        return None
    return "recovering"
