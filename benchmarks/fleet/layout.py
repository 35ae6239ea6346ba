"""The roles and zones of a fleet's machines."""

import itertools
import json
from dataclasses import asdict, dataclass
from pathlib import Path

ZONES = "abc"
GATEWAY_PORT = 7400
# Exists in the cluster directory of a release whose gateways register.
POOLS_MARKER_NAME = "has-pools"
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
    shard_set_count: int

    def list_gateways(self, zone: str) -> list[str]:
        return [host for host in self.gateways if self.zone_by_host[host] == zone]

    def get_shard_set(self, gateway: str) -> int:
        """Each zone's gateways take the shard sets in turn."""
        return self.gateways.index(gateway) // len(ZONES) % self.shard_set_count

    def list_shards(self, shard_set: int) -> range:
        count = len(self.shards)
        return range(*(count * (shard_set + end) // self.shard_set_count for end in (0, 1)))

    def list_pool(self, zone: str, shard_set: int) -> list[str]:
        return [host for host in self.list_gateways(zone) if self.get_shard_set(host) == shard_set]

    def save(self, bundle: Path) -> None:
        (bundle / "layout.json").write_text(json.dumps(asdict(self)))


def load_layout(bundle: Path) -> Layout:
    return Layout(**json.loads((bundle / "layout.json").read_text()))


def create_layout(
    host_prefix: str,
    shard_count: int,
    writer_count: int,
    consumer_count: int,
    gateway_count: int,
    shard_set_count: int,
) -> Layout:
    """Numbers the coordinator, each zone's nodes, the writers, the consumers and the gateways."""
    if not 1 <= shard_set_count <= shard_count or 0 < gateway_count < len(ZONES) * shard_set_count:
        raise ValueError(
            f"{shard_set_count} shard sets need as many shards, and as many gateways in each zone"
        )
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
    return Layout(
        coordinator[0], shards, writers, consumers, gateways, zone_by_host, shard_set_count
    )
