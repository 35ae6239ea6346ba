"""The roles and zones of a fleet's machines."""

import itertools
import json
from dataclasses import asdict, dataclass
from pathlib import Path

ZONES = "abc"
GATEWAY_PORT = 7400
# A symbolic link to each machine's data directory, because cluster.yaml names one path for all.
NODE_DATA_DIRECTORY = Path("/tmp/tidemark-fleet/data")


@dataclass(frozen=True)
class Layout:
    """Each shard lists its seed first. Other lists take the zones in turn."""

    coordinator: str
    shards: list[list[str]]
    writers: list[str]
    consumers: list[str]
    gateways: list[str]
    zone_by_host: dict[str, str]

    def list_gateways(self, zone: str) -> list[str]:
        return [host for host in self.gateways if self.zone_by_host[host] == zone]

    def save(self, bundle: Path) -> None:
        (bundle / "layout.json").write_text(json.dumps(asdict(self)))


def load_layout(bundle: Path) -> Layout:
    return Layout(**json.loads((bundle / "layout.json").read_text()))


def create_layout(
    host_prefix: str, shard_count: int, writer_count: int, consumer_count: int, gateway_count: int
) -> Layout:
    """Numbers the coordinator, each zone's nodes, the writers, the consumers and the gateways."""
    names = (f"{host_prefix}{number}" for number in itertools.count())
    counts = [1, *[shard_count] * len(ZONES), writer_count, consumer_count, gateway_count]
    coordinator, *nodes_by_zone, writers, consumers, gateways = (
        list(itertools.islice(names, count)) for count in counts
    )
    zone_by_host = {host: zone for zone, hosts in zip(ZONES, nodes_by_zone) for host in hosts}
    for hosts in (coordinator, writers, consumers, gateways):
        zone_by_host.update(zip(hosts, itertools.cycle(ZONES)))
    shards = [
        [nodes_by_zone[(shard + copy) % len(ZONES)][shard] for copy in range(len(ZONES))]
        for shard in range(shard_count)
    ]
    return Layout(coordinator[0], shards, writers, consumers, gateways, zone_by_host)
