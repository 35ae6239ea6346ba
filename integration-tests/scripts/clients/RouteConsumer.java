import io.tidemark.client.*;
import io.tidemark.protocol.*;
import io.tidemark.protocol.row.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Callable;

/**
 * The consumers of release_matrix_under_faults.py. It uses only the API of commit d0cc66c.
 * Arguments: START_TOKEN CLIENT_JSON... Each input line "MARKER TOKEN" starts reads. Each output
 * line is "ROUTE KIND MARKER VALUE".
 */
public class RouteConsumer {
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  static void printResult(String route, String kind, Object marker, Object value) {
    System.out.println(route + " " + kind + " " + marker + " " + value);
  }

  static boolean isMarker(ChangeEvent event) {
    return event.table().table().equals("markers") && event.operation() == Operation.CREATE;
  }

  static Void hashStream(
      TidemarkClient client, String route, String kind, SubscriptionRequest request)
      throws InterruptedException {
    var subscription = client.subscribe(request);
    long hash = 0;
    long count = 0;
    while (true) {
      for (ChangeEvent event : subscription.poll(POLL_TIMEOUT)) {
        String text = "" + event.token() + event.operation() + event.table() + event.key();
        hash = 31 * hash + (text + event.before() + event.after()).hashCode();
        count++;
        if (isMarker(event)) {
          printResult(route, kind, event.after().getLong("id"), count + "/" + hash);
          hash = count = 0;
        }
      }
    }
  }

  /** Applies one snapshot, which resumes at random events, through the first marker after it. */
  static void applySnapshot(TidemarkClient client, String route) throws InterruptedException {
    Map<Long, Long> versions = new HashMap<>();
    long keylessSum = 0;
    StartPosition start = StartPosition.snapshot();
    resume:
    while (true) {
      var request = SubscriptionRequest.builder().shard(0).from(start);
      List.of("matrix.keyless", "matrix.markers", "matrix.plain").forEach(request::table);
      try (var subscription = client.subscribe(request.build())) {
        while (true) {
          var batch = subscription.pollBatch(POLL_TIMEOUT);
          for (ChangeEvent event : batch == null ? List.<ChangeEvent>of() : batch.events()) {
            String table = event.table().table();
            if (isMarker(event) && batch.snapshot() == null) {
              long sum = versions.values().stream().mapToLong(Long::longValue).sum();
              printResult(route, "snapshot", event.after().getLong("id"), sum + "/" + keylessSum);
              return;
            } else if (table.equals("keyless")) {
              keylessSum += event.after() == null ? 0 : event.after().getLong("version");
              keylessSum -= event.before() == null ? 0 : event.before().getLong("version");
            } else if (table.equals("plain") && event.operation() == Operation.TRUNCATE) {
              versions.clear();
            } else if (table.equals("plain") && event.after() != null) {
              versions.put(event.after().getLong("id"), event.after().getLong("version"));
            } else if (table.equals("plain") && event.before() != null) {
              versions.remove(event.before().getLong("id"));
            }
            // A token of the first release has no cursor.
            if (Math.random() < 0.0005 && event.token().toString().length() > 54) {
              start = StartPosition.parse(event.token().toString());
              continue resume;
            }
          }
        }
      }
    }
  }

  static void runTask(String route, String kind, Callable<?> task) {
    try {
      task.call();
    } catch (RetryableException e) {
      printResult(route, "retryable", 0, e);
    } catch (Exception e) {
      printResult(route, "failure", 0, kind + ": " + e);
    }
  }

  static void startTask(String route, String kind, Callable<?> task) {
    new Thread(() -> runTask(route, kind, task)).start();
  }

  static Void readTables(TidemarkClient client, String route, String marker, Token token)
      throws InterruptedException {
    List<Key> keys = new ArrayList<>();
    for (int id = 1; id <= 30; id++) {
      keys.add(Key.of(id));
    }
    for (String table : List.of("parent", "child", "grandchild", "plain", "swapped")) {
      var versions = new StringJoiner(",");
      for (Row row : client.read(token, TableName.parse("matrix." + table), keys).rows()) {
        if (row != null) {
          versions.add(row.getLong("id") + ":" + (row.getLong("version") + row.getLong("ref")));
        }
      }
      printResult(route, "read-" + table, marker, versions);
    }
    return null;
  }

  public static void main(String[] arguments) throws Exception {
    Token start = Token.parse(arguments[0]);
    Map<String, TidemarkClient> clients = new TreeMap<>();
    for (String file : List.of(arguments).subList(1, arguments.length)) {
      String route = Path.of(file).getFileName().toString();
      var client = TidemarkClient.connect(Path.of(file));
      clients.put(route, client);
      for (String table : List.of("*", "grandchild")) {
        var request = SubscriptionRequest.builder().shard(0).from(start);
        request.table("matrix.markers").table("matrix." + table);
        String kind = "stream-" + table;
        startTask(route, kind, () -> hashStream(client, route, kind, request.build()));
      }
      startTask(
          route,
          "snapshot",
          () -> {
            while (true) {
              applySnapshot(client, route);
              Thread.sleep(3000);
            }
          });
    }
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String[] fields = line.split(" ");
      Token token = Token.parse(fields[1]);
      clients.forEach(
          (route, client) ->
              runTask(route, "read", () -> readTables(client, route, fields[0], token)));
      printResult("all", "done", fields[0], "");
    }
    System.exit(0);
  }
}
