#!/usr/bin/env python3
"""Writes the directory that fleet.py needs on every machine."""

import argparse
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from layout import GATEWAY_PORT, NODE_DATA_DIRECTORY, POOLS_MARKER_NAME, create_layout, load_layout


def create_bundle(arguments: argparse.Namespace) -> None:
    """Writes the layout, MySQL and the model."""
    bundle: Path = arguments.bundle
    (bundle / "mysql/bin").mkdir(parents=True)
    for program in ("mysqld", "mysql"):
        shutil.copy(arguments.mysql_home / "bin" / program, bundle / "mysql/bin")
    unused = shutil.ignore_patterns("*.a", "cmake", "pkgconfig", "doc", "man", "terminfo")
    for name in ("lib", "share"):
        shutil.copytree(
            arguments.mysql_home / name, bundle / "mysql" / name, symlinks=True, ignore=unused
        )
    model = Path(__file__).with_name("fleet_model.c")
    subprocess.run(
        ["gcc", "-O2", "-pthread", "-o", bundle / "fleet_model", model, "-lm"], check=True
    )
    counts = (arguments.shards, arguments.writers, arguments.consumers, arguments.gateways)
    create_layout(arguments.host_prefix, *counts, arguments.shard_sets).save(bundle)


def add_release(arguments: argparse.Namespace) -> None:
    """Adds or replaces an unpacked release, with the files of a cluster of its own."""
    layout = load_layout(arguments.bundle)
    release = (arguments.bundle / "releases" / arguments.name).resolve()
    shutil.rmtree(release, ignore_errors=True)
    for name in ("bin", "conf", "lib"):
        shutil.copytree(arguments.release_dir / name, release / name)
    entries = {
        host: host if arguments.without_zones else f"{host}@{zone}"
        for host, zone in layout.zone_by_host.items()
    }
    hosts_file, cluster = release / "hosts.txt", release / "cluster"
    hosts_file.write_text(
        "".join(" ".join(entries[host] for host in hosts) + "\n" for hosts in layout.shards)
    )

    def run_command(*words: str | Path) -> None:
        subprocess.run([release / "bin/tidemark", *words], check=True, stdout=subprocess.DEVNULL)

    run_command(
        *("cluster", "init", "--hosts", hosts_file, "--output-dir", cluster),
        *("--node-data-dir", NODE_DATA_DIRECTORY),
    )

    def issue_certificate(host: str) -> None:
        run_command(
            *("certificates", "issue-gateway", "--client-config", cluster / "client.json"),
            *("--host", host, "--output", cluster / "bundles" / host),
        )

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(issue_certificate, layout.gateways))
    has_pools = not (arguments.without_zones or arguments.without_pools)
    config = json.loads((cluster / "client.json").read_text())
    (cluster / "client-direct.json").write_text(json.dumps(config | {"direct": True}))
    for zone in set(layout.zone_by_host.values()):
        listed_hosts = [] if has_pools else layout.list_gateways(zone)
        config["gateways"] = [
            {"address": f"{host}:{GATEWAY_PORT}", "tls": True} for host in listed_hosts
        ]
        (cluster / f"client-{zone}.json").write_text(json.dumps(config))
    if has_pools:
        (cluster / POOLS_MARKER_NAME).touch()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path)
    steps = parser.add_subparsers(required=True)
    create = steps.add_parser("create", help=create_bundle.__doc__)
    create.set_defaults(function=create_bundle)
    create.add_argument("--mysql-home", type=Path, required=True)
    create.add_argument("--host-prefix", required=True, help="hosts are this plus a number from 0")
    for role in ("shards", "writers", "consumers", "gateways"):
        create.add_argument(f"--{role}", type=int, required=True)
    create.add_argument("--shard-sets", type=int, default=1, help="each has a pool in every zone")
    add = steps.add_parser("add-release", help=add_release.__doc__)
    add.set_defaults(function=add_release)
    add.add_argument("name")
    add.add_argument("release_dir", type=Path)
    add.add_argument("--without-zones", action="store_true", help="for a release that has none")
    add.add_argument(
        "--without-pools", action="store_true", help="consumers list gateways of all shards"
    )
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.function(parsed_arguments)
