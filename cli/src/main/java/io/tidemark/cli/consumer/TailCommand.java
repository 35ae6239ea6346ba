package io.tidemark.cli.consumer;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.EventCursors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code tail} command. Not thread-safe. */
@Command(name = "tail", description = "Print change events as newline-delimited JSON.")
public final class TailCommand extends BaseCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", paramLabel = "S", description = "A shard; repeatable. Default: all.")
  private final List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--table",
      paramLabel = "DB.TABLE",
      description = "A table, or DB.* for a database; repeatable. Default: all.")
  private final List<TableName> tables = new ArrayList<>();

  @Option(
      names = "--select",
      paramLabel = "JSON",
      description =
          "In place of --table, the rows and columns of each table, such as"
              + " [{\"table\":\"shop.orders\",\"where\":{\"warehouse_id\":7}}].")
  private @Nullable String selectionText;

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "earliest, latest, snapshot, or one token or cursor per shard. Default: latest.")
  private final List<StartPosition> startPositions = new ArrayList<>();

  @Option(
      names = "--require-tables",
      arity = "1",
      paramLabel = "true|false",
      description = "Fail if no shard has a table. Default: true from latest and snapshot.")
  private @Nullable Boolean requiresTables;

  @Option(names = "--keys-only", description = "Omit the rows.")
  private boolean isKeysOnly;

  @Option(names = "--heartbeats", description = "Print heartbeats too.")
  private boolean printsHeartbeats;

  @ArgGroup private Int64Options int64Options = new Int64Options();

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "N",
      description = "Exit after N events.")
  private long remainingEventCount = Long.MAX_VALUE;

  @Override
  @SuppressWarnings("ClosingStandardOutputStreams") // OrderedJsonOutput leaves its stream open.
  protected void run() throws IOException, InterruptedException {
    checkUsage(remainingEventCount > 0, "--limit must be positive");
    checkUsage(
        startPositions.stream()
                .map(start -> Optional.ofNullable(start.getLogToken()).map(Token::shard))
                .distinct()
                .count()
            == startPositions.size(),
        "--from has more than one value for a shard");
    SubscriptionRequest.Builder request =
        SubscriptionRequest.builder().from(startPositions).keysOnly(isKeysOnly);
    shards.forEach(request::shard);
    tables.forEach(request::table);
    if (selectionText != null) {
      checkUsage(tables.isEmpty(), "give either --table or --select");
      request.select(Selection.parse(selectionText));
    }
    if (requiresTables != null) {
      request.requireTables(requiresTables);
    } else if (startPositions.stream().allMatch(StartPosition.latest()::equals)) {
      request.requireTables(true);
    }
    try (TidemarkClient client =
            TidemarkClient.connect(clientConfig.loadReloadable(), ClientOptions.DEFAULTS);
        Subscription subscription = client.subscribe(request.build());
        var output = new OrderedJsonOutput(System.out)) {
      printEvents(subscription, output);
      List<ShardFailedException> failures = subscription.getShardFailures();
      if (!failures.isEmpty()) {
        throw failures.get(0);
      }
    }
  }

  private void printEvents(Subscription subscription, OrderedJsonOutput output)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    // checkError is true once the reader of a pipe, such as head, has exited.
    while (remainingEventCount > 0 && !System.out.checkError()) {
      EventBatch batch = pollBatch(subscription, output);
      if (batch != null) {
        addBatch(output, batch);
      }
      if (subscription.getPendingShards().isEmpty()) {
        startNs = System.nanoTime(); // A shard that is added later gets the same timeout.
      } else if (System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
        throw new CommandException(
            "a shard did not answer within "
                + START_TIMEOUT.toSeconds()
                + " s; see 'tidemark status'");
      }
    }
  }

  private @Nullable EventBatch pollBatch(Subscription subscription, OrderedJsonOutput output)
      throws IOException, InterruptedException {
    try {
      EventBatch batch = subscription.pollBatch();
      return batch != null || output.writeOldestBlock()
          ? batch
          : subscription.pollBatch(POLL_TIMEOUT);
    } catch (ShardFailedException e) {
      printProgress(
          "Error: " + e.getCode() + ": " + e.getMessage() + "; the other shards continue");
      return null;
    }
  }

  private void addBatch(OrderedJsonOutput output, EventBatch batch) throws IOException {

    int eventCount = (int) Math.min(batch.events().size(), remainingEventCount);
    remainingEventCount -= eventCount;
    output.addBlock(
        eventCount,
        target -> {
          try (var writer = new EventJsonWriter(target, int64Options.getFormat())) {
            writeBatch(writer, batch, eventCount);
          }
        });
  }

  private void writeBatch(EventJsonWriter writer, EventBatch batch, int eventCount)
      throws IOException {
    if (batch.events().isEmpty() && printsHeartbeats) {
      writer.writeHeartbeat(batch.resumeToken(), batch.snapshot());
    }
    EventCursors cursors =
        batch.snapshot() == null
            ? null
            : new EventCursors(batch.events(), batch.snapshot().cursor());
    for (int index = 0; index < eventCount; index++) {
      writer.writeEvent(
          batch.events().get(index), cursors == null ? null : cursors.getProgressAfter(index));
    }
  }
}
