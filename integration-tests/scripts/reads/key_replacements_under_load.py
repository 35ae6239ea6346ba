"""B3, R12, Y1: Java reads beside repeated replacements of a table's primary key.

Trigger, no fault: every 0.4 s, ALTER TABLE exchanges the names and roles of `id` and `other_id`.
Four threads read through a gateway, with the tokens of the last two `ddl` events.
A read must return the row that had the key at its token. KEY_MISMATCH is allowed only once the
next statement has been announced.

--direct reads from the nodes instead. --control runs DDL that keeps the key.
"""

import json
import subprocess
import sys
import time

from lib.harness import LAUNCHER, Cluster, assert_true, run_check

IS_CONTROL = "--control" in sys.argv
EXCHANGE = """DROP PRIMARY KEY, RENAME COLUMN id TO other_id, RENAME COLUMN other_id TO id,
    ADD PRIMARY KEY (id)"""
READER_SOURCE = r"""
import io.tidemark.client.*;
import io.tidemark.protocol.*;
import io.tidemark.protocol.row.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

public class Reader {
  static final List<Token> tokens = new CopyOnWriteArrayList<>();
  static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  static volatile int announcedCount;

  static String readOnce(TidemarkClient client, boolean isControl) throws Exception {
    var random = ThreadLocalRandom.current();
    int index = tokens.size() - 1 - random.nextInt(2);
    long id = random.nextInt(random.nextBoolean() ? 4 : 1000);
    try {
      ReadResult result = client.read(tokens.get(index), new TableName("bars", "orders"),
          List.of(Key.of(id).withColumnNames(List.of("id"))));
      Row row = result.getFirstRow();
      long expected = index % 2 == 0 && !isControl ? 999 - id : id;
      return (row != null && row.getLong("label") == expected ? "row from " : "WRONG row from ")
          + result.nodeId();
    } catch (TidemarkException e) {
      boolean isAllowed = e.isRetryable()
          || (e.getCode() == ErrorCode.KEY_MISMATCH && announcedCount > index + 1 && !isControl);
      return isAllowed ? e.getCode().name() : "WRONG " + e.getCode() + " " + e.getMessage();
    }
  }

  public static void main(String[] arguments) throws Exception {
    var client = TidemarkClient.connect(Path.of(arguments[0]));
    var executor = Executors.newCachedThreadPool();
    var subscription = client.subscribe(
        SubscriptionRequest.builder().table("bars.orders").from(StartPosition.latest()).build());
    executor.submit(() -> {
      while (true) {
        EventBatch batch = subscription.pollBatch(java.time.Duration.ofSeconds(1));
        if (batch != null) {
          batch.events().stream().filter(event -> event.operation() == Operation.DDL)
              .forEach(event -> tokens.add(event.token()));
        }
      }
    });
    for (int thread = 0; thread < 4; thread++) {
      executor.submit(() -> {
        while (tokens.size() < 2) {
          Thread.sleep(10);
        }
        while (true) {
          counts.merge(readOnce(client, arguments[1].equals("True")), 1, Integer::sum);
        }
      });
    }
    Thread.sleep(3000);
    while (System.in.read() >= 0) {
      announcedCount++;
      System.out.println("ready");
    }
    System.out.println(tokens.size() + " statements: " + counts);
    System.exit(0);
  }
}
"""


def check_reads(cluster: Cluster) -> str:
    primary = cluster.wait_for_nodes()[0]
    rows = ",".join(f"({row_id}, {999 - row_id}, {row_id})" for row_id in range(1000))
    cluster.run_sql(
        primary,
        "CREATE TABLE bars.orders (id INT PRIMARY KEY, other_id INT NOT NULL, label INT);"
        f"INSERT bars.orders VALUES {rows}",
    )
    config_path = cluster.directory / "client.json"
    if "--direct" not in sys.argv:
        address = f"127.0.0.1:{cluster.base_port + 30}"
        cluster.spawn_launcher("gateway", "--listen", address, stdout=subprocess.DEVNULL)
        config_path = cluster.temporary_directory / "consumer.json"
        gateways = [{"address": address, "tls": False}]
        config_path.write_text(json.dumps({**cluster.credentials, "gateways": gateways}))
        time.sleep(3)
    source_file = cluster.temporary_directory / "Reader.java"
    source_file.write_text(READER_SOURCE)
    class_path = subprocess.check_output([LAUNCHER, "classpath"], text=True).strip()
    reader = subprocess.Popen(
        ["java", "-Xmx256m", "-cp", class_path, source_file, config_path, str(IS_CONTROL)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.commands.append(reader)
    assert reader.stdout
    alteration = "COMMENT 'unchanged'" if IS_CONTROL else EXCHANGE
    for _ in range(60):
        print(file=reader.stdin, flush=True)
        assert_true(reader.stdout.readline() == "ready\n", "the reader has failed")
        cluster.run_sql(primary, "ALTER TABLE bars.orders " + alteration)
        time.sleep(0.4)
    figure = reader.communicate()[0].strip()
    assert_true("WRONG" not in figure and figure.startswith("60 ") and "row" in figure, figure)
    return figure


run_check(check_reads)
