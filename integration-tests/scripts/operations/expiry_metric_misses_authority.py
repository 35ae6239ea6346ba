"""M8, M9: the expiry metric still misses two authorities that expire first.

Triggers, both with an own authority and a node certificate of 365 days: - default: ca.pem has
the issuing intermediate and its root, which expires in 2 days. - --same-name: the issuing root
expires in 2 days, and ca.pem also has its successor, with the

  same name and another key.

Failure: the metric shows 365 days, so no alert fires, but `openssl verify` refuses the chain in
3 days, as MySQL's clone, HAProxy and Python do.

With --control, the root lasts 1,000 days. The script needs `openssl`.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from lib.harness import Cluster, assert_true, run_check, wait_until

DAY_S = 86400
AUTHORITY_EXTENSIONS = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign"]


def issue_certificate(
    file: Path, name: str, day_count: int, issuer_file: Path | None, extensions: list[str]
) -> Path:
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}"]
    command += ["-days", str(day_count), "-out", str(file), "-keyout", f"{file}.key"]
    command += ["-CA", str(issuer_file), "-CAkey", f"{issuer_file}.key"] if issuer_file else []
    for extension in extensions:
        command += ["-addext", extension]
    subprocess.run(command, check=True, capture_output=True)
    return file


def check_expiry_metric(cluster: Cluster) -> str:
    node = cluster.wait_for_nodes()[1]
    directory = cluster.temporary_directory
    root_day_count = 1000 if "--control" in sys.argv else 2
    root = issue_certificate(directory / "root", "Root", root_day_count, None, AUTHORITY_EXTENSIONS)
    if "--same-name" in sys.argv:
        other = issue_certificate(directory / "other", "Root", 1000, None, AUTHORITY_EXTENSIONS)
        issuer = root
    else:
        other = issue_certificate(directory / "other", "Issuer", 1000, root, AUTHORITY_EXTENSIONS)
        issuer = other
    node_extensions = [
        "basicConstraints=CA:FALSE",
        "extendedKeyUsage=serverAuth,clientAuth",
        (
            f"subjectAltName=DNS:{node['id']}.node.tidemark.internal,"
            "DNS:1.generation.tidemark.internal,IP:127.0.0.1"
        ),
    ]
    certificate = issue_certificate(directory / "node", node["id"], 365, issuer, node_extensions)
    authority_file = cluster.directory / "credentials/ca.pem"
    authority_file.write_text(authority_file.read_text() + root.read_text() + other.read_text())
    (cluster.directory / f"credentials/nodes/{node['id']}.pem").write_text(
        certificate.read_text() + Path(f"{certificate}.key").read_text()
    )

    def read_remaining_days() -> float:
        text = cluster.connect_http(node).send_request("/metrics").read().decode()
        [value] = re.findall(r"^\w*certificate_expiry_timestamp_seconds\S* (\S+)", text, re.M)
        return (float(value) - time.time()) / DAY_S

    wait_until(lambda: read_remaining_days() < 400, "the reload of the certificate", 10, 0.2)
    verification_time = str(int(time.time()) + 3 * DAY_S)
    verification = subprocess.run(
        ["openssl", "verify", "-attime", verification_time, "-CAfile", authority_file, certificate]
    )
    remaining_days = round(read_remaining_days())
    assert_true(
        verification.returncode == 0 or remaining_days < 3,
        f"the metric shows {remaining_days} days, but OpenSSL refuses the chain in 3 days",
    )
    return f"the metric shows {remaining_days} days"


run_check(check_expiry_metric)
