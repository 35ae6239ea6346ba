"""A Java consumer stops for good although client.json lists a running gateway.

Promises: Y2 (when a gateway fails, consumers resume on another gateway) and J1.

Trigger: client.json lists six gateways, of which two run and four are down, as after the loss of a
site. Eight consumers start, and then one of the two gateways is killed. --control lists only those
two and one that is down.

Failure: about half of the consumers never receive the next event. NetworkClient.selectGateways
chooses three gateways at random when the client is created, and never tries the others.
"""

import json
import subprocess
import sys
import time

from lib.harness import LAUNCHER, Cluster, assert_true, run_check, wait_until

GATEWAY_COUNT = 3 if "--control" in sys.argv else 6
CONSUMER_COUNT = 8
SOURCE = """
import io.tidemark.client.*;
import io.tidemark.protocol.Token;

public class Consumers {
  public static void main(String[] arguments) throws Exception {
    var request = SubscriptionRequest.builder().shard(0).table("bars.markers");
    request.from(Token.parse(arguments[1]));
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      int consumer = index;
      var events =
          TidemarkClient.connect(java.nio.file.Path.of(arguments[0])).subscribe(request.build());
      events.setReadableListener(() -> {
        for (var batch = events.pollBatch(); batch != null; batch = events.pollBatch()) {
          batch.events().forEach(
              event -> System.out.println(event.after().getLong("id") + " " + consumer));
        }
      });
    }
    Thread.sleep(Long.MAX_VALUE);
  }
}
"""


def check_consumers(cluster: Cluster) -> str:
    nodes, token = cluster.wait_for_copies()
    directory = cluster.temporary_directory
    addresses = [f"127.0.0.1:{cluster.base_port + 41 + index}" for index in range(GATEWAY_COUNT)]
    gateways = [cluster.spawn_launcher("gateway", "--listen", address) for address in addresses[:2]]
    entries = [{"address": address, "tls": False} for address in addresses]
    config_file, source_file = directory / "consumer.json", directory / "Consumers.java"
    config_file.write_text(json.dumps({**cluster.credentials, "gateways": entries}))
    source_file.write_text(SOURCE)
    class_path = subprocess.check_output([LAUNCHER, "classpath"], text=True).strip()
    with open(directory / "events.txt", "w") as output:
        command = ["java", "-cp", class_path, source_file, config_file, token, str(CONSUMER_COUNT)]
        cluster.commands.append(subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL))

    def count_receivers(marker_id: int) -> int:
        lines = (directory / "events.txt").read_text().splitlines()
        return sum(line.startswith(f"{marker_id} ") for line in lines)

    cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (1)")
    wait_until(lambda: count_receivers(1), "the first event", 120, 0.2)
    time.sleep(8)
    print(f"{count_receivers(1)} of {CONSUMER_COUNT} consumers run beside two gateways")
    gateways[0].kill()
    gateways[0].wait()
    cluster.run_sql(nodes[0], "INSERT bars.markers VALUES (2)")
    deadline = time.monotonic() + 40
    while count_receivers(2) < CONSUMER_COUNT and time.monotonic() < deadline:
        time.sleep(0.2)
    summary = f"{count_receivers(2)} of {CONSUMER_COUNT} consumers use the remaining gateway"
    assert_true(count_receivers(2) == CONSUMER_COUNT, f"{summary} after 40 s")
    return summary


run_check(check_consumers)
