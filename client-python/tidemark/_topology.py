"""Follows the cluster's topology, for which the nodes of client.json are the seeds."""

import threading
import weakref
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import httpx

from ._config import ClientConfig, NodeAddress, parse_gateways, parse_shards
from ._errors import TidemarkError
from ._transport import CONNECT_TIMEOUT_S, Router, create_node_client, logger, parse_response

POLL_INTERVAL_S = 1.0


class Topology:
    """The routers of all shards, which a thread keeps current. Thread-safe."""

    def __init__(self, config: ClientConfig) -> None:
        self.seed_shard_count = len(config.nodes_by_shard)
        self._config = config
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._first_poll_ended = threading.Event()
        self._clients_by_url: dict[str, httpx.Client] = {}
        self._nodes_by_shard: dict[int, list[NodeAddress]] = dict(config.nodes_by_shard)
        self._listeners: list[Callable[[int], bool]] = []
        self._entity_tag = ""
        self.routers = {
            shard: self._create_router(nodes) for shard, nodes in self._nodes_by_shard.items()
        }
        self.cluster_router = Router(self._list_clients(self._list_nodes()))
        self._poll_router = Router(self._list_clients(self._list_nodes()))

    def start_polling(self) -> None:
        """Poll until `close`, or until nothing else refers to this object."""
        arguments = (weakref.ref(self), self._closed)
        threading.Thread(
            target=_run_polls, args=arguments, name="tidemark-topology", daemon=True
        ).start()

    def discover_shards(self, timeout_s: float) -> list[int]:
        """Return the shards, after waiting up to `timeout_s` for the first poll."""
        self._first_poll_ended.wait(timeout_s)
        return list(self.routers)

    def follow_shards(self, first_shard: int, listener: Callable[[int], bool]) -> None:
        """Pass each shard from `first_shard` on to `listener`, until that returns False."""
        with self._lock:
            if all(listener(shard) for shard in range(first_shard, len(self.routers))):
                self._listeners.append(listener)

    def poll_topology(self) -> None:
        """Fetch the topology from one node, and apply it if it has changed."""
        try:
            with self._poll_router.use_node() as node:
                response = node.get(
                    "/v1/topology",
                    headers={"If-None-Match": self._entity_tag},
                    timeout=CONNECT_TIMEOUT_S,
                )
                if response.status_code == httpx.codes.NOT_MODIFIED:
                    return
                document = parse_response(response.content)
            if document["version"] > 0:
                self._apply_shards(parse_shards(_list_routed_shards(document["shards"])))
                self._apply_gateways(document.get("gateways", []))
            self._entity_tag = response.headers.get("ETag", "")
        except (TidemarkError, ValueError, KeyError, RuntimeError) as error:
            # A node of an earlier release has no topology, and a closed client raises RuntimeError.
            logger.debug("Cannot fetch the topology: %r", error)
        finally:
            self._first_poll_ended.set()

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            for client in self._clients_by_url.values():
                client.close()

    def _apply_shards(self, nodes_by_shard: Mapping[int, list[NodeAddress]]) -> None:
        with self._lock:
            if self._closed.is_set():
                return
            for shard, nodes in sorted(nodes_by_shard.items()):
                if shard not in self.routers:
                    self._add_shard(shard, nodes)
                elif not (self._config.has_fixed_addresses and shard < self.seed_shard_count):
                    self._update_shard(shard, nodes)
            for router in (self.cluster_router, self._poll_router):
                router.set_nodes(self._list_clients(self._list_nodes()))

    def _apply_gateways(self, gateways: list[Any]) -> None:
        with self._lock:
            if self._closed.is_set() or not self._config.discovers_gateways:
                return
            for shard, router in self.routers.items():
                pool = parse_gateways(gateways, shard)
                router.set_gateways(self._list_clients(pool), self._list_local_clients(pool))

    def _add_shard(self, shard: int, nodes: list[NodeAddress]) -> None:
        logger.info("Discovered shard %d", shard)
        self._nodes_by_shard[shard] = nodes
        self.routers[shard] = self._create_router(nodes)
        self._listeners = [listener for listener in self._listeners if listener(shard)]

    def _update_shard(self, shard: int, nodes: list[NodeAddress]) -> None:
        """Keep each node's higher generation, because the answering node can be outdated."""
        known_nodes = {node.id: node for node in self._nodes_by_shard[shard]}
        self._nodes_by_shard[shard] = [
            max(node, known_nodes.get(node.id, node), key=lambda each: each.generation)
            for node in nodes
        ]
        self.routers[shard].set_nodes(self._list_clients(self._nodes_by_shard[shard]))

    def _create_router(self, nodes: Sequence[NodeAddress]) -> Router:
        return Router(self._list_clients(nodes), self._list_local_clients(nodes))

    def _list_local_clients(self, nodes: Sequence[NodeAddress]) -> list[httpx.Client]:
        zone = self._config.zone
        local_nodes = [node for node in nodes if zone and zone.lower() == (node.zone or "").lower()]
        return self._list_clients(local_nodes)

    def _list_nodes(self) -> list[NodeAddress]:
        return [node for nodes in self._nodes_by_shard.values() for node in nodes]

    def _list_clients(self, nodes: Sequence[NodeAddress]) -> list[httpx.Client]:
        for node in nodes:
            if node.url not in self._clients_by_url:
                self._clients_by_url[node.url] = create_node_client(self._config, node.url)
        return [self._clients_by_url[url] for url in dict.fromkeys(node.url for node in nodes)]


def _run_polls(reference: "weakref.ref[Topology]", closed: threading.Event) -> None:
    while (topology := reference()) is not None and not closed.is_set():
        topology.poll_topology()
        del topology
        closed.wait(POLL_INTERVAL_S)


def _list_routed_shards(shards: list[dict[str, object]]) -> list[dict[str, object]]:
    """Return the shards up to the last one that has had a leader."""
    active_indexes = [index for index, shard in enumerate(shards) if shard["state"] != "pending"]
    return shards[:max(active_indexes, default=0) + 1]
