"""T13, W5: a clone reads the operator's ca.pem instead of the node's accepted copy.

Trigger: ca.pem is saved as UTF-16, as PowerShell 5 does. Nodes and commands accept that without
a warning. With --truncated it is cut short instead, and nodes keep the previous content, as
documented. Later a replica's mysqld crashes with a damaged table file.

Failure: every clone fails with a TLS error, so the replica does not recover. PeerClone.copyData
gives clone_ssl_ca the file of CertificateFiles.of, and not that of CertificateFiles.forMysql.

With --control, ca.pem is unchanged.
"""

import signal
import sys
import time

from lib.harness import CheckFailure, Cluster, run_check, signal_processes


def check_clone(cluster: Cluster) -> str:
    replica = cluster.wait_for_copies()[0][1]
    authority_file = cluster.directory / "credentials/ca.pem"
    if "--truncated" in sys.argv:
        authority_file.write_text(authority_file.read_text()[:200])
    elif "--control" not in sys.argv:
        authority_file.write_text(authority_file.read_text(), encoding="utf-16")
    (cluster.get_data_directory(replica) / "mysql/bars/markers.ibd").unlink()
    signal_processes([replica["mysql_pid"]], signal.SIGKILL)
    log_file = cluster.directory / f"logs/{replica['id']}.log"
    deadline = time.monotonic() + 120
    while "the clone is complete" not in (log := log_file.read_text()):
        failures = [line for line in log.splitlines() if "MySQL is stopped: clone of" in line]
        if len(failures) >= 3 or time.monotonic() > deadline:
            authority_file.write_text(cluster.credentials["ca_certificate"])
            raise CheckFailure(f"{replica['id']} failed {len(failures)} clones: {failures[-1:]}")
        time.sleep(1)
    return f"{replica['id']} cloned a peer"


run_check(check_clone)
