"""A1, A3: a failed `adopt` leaves read_only=OFF persisted, which overrides the source's
options.

Trigger: the source starts with super_read_only=ON, and is made writable at run time, as
failover tools require. `adopt` fails after it has stopped the writes, here because of SIGTERM.

Failure: after its next restart the source is writable, although its options say otherwise. If a
failover tool has promoted another server meanwhile, two servers accept writes.

With --control, `adopt` runs with --check.
"""

import sys

from adoption_source import AdoptionSource
from lib.harness import Cluster, assert_true, run_check, wait_until


def is_read_only(source: AdoptionSource) -> bool:
    return source.run_sql("SELECT @@super_read_only") == [(b"1",)]


def check_source_options(cluster: Cluster) -> str:
    with AdoptionSource(cluster) as source:
        source.restart_server("--super-read-only=ON")
        source.run_sql("SET GLOBAL read_only = OFF")
        if "--control" in sys.argv:
            source.spawn_adopt("--check").wait()
        else:
            adoption = source.spawn_adopt()
            wait_until(lambda: is_read_only(source), "super_read_only on the source", 120)
            adoption.terminate()
            adoption.wait()
        assert_true(not is_read_only(source), "adopt left the source read-only")
        source.restart_server("--super-read-only=ON")
        persisted_rows = source.run_sql("SELECT * FROM performance_schema.persisted_variables")
        assert_true(
            is_read_only(source),
            f"the source is writable despite --super-read-only=ON; persisted: {persisted_rows}",
        )
    return "the restarted source is read-only"


run_check(check_source_options)
