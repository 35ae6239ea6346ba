package io.tidemark.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.repair.CheckReport;
import io.tidemark.server.repair.RepairRoutes;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check} command. Not thread-safe. */
@Command(
    name = "check",
    description = {
      "Compare the definitions and rows of all copies, while writes go on.",
      "Exit status 1 means that they differ or could not all be compared."
    })
public final class CheckCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", paramLabel = "S", description = "The shard. Default: all shards.")
  private @Nullable Integer shard;

  @Override
  protected void run() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(clientConfig.load());
    int shardCount = client.getConfig().shards().size();
    checkUsage(
        shard == null || (shard >= 0 && shard < shardCount),
        "--shard must be from 0 to " + (shardCount - 1) + ", but is " + shard);
    List<Integer> shards =
        shard == null ? IntStream.range(0, shardCount).boxed().toList() : List.of(shard);
    ExecutorService executor = Executors.newFixedThreadPool(shards.size());
    List<Integer> failedShards = new ArrayList<>();
    try {
      List<Future<CheckReport>> reports =
          shards.stream().map(number -> executor.submit(() -> checkShard(client, number))).toList();
      for (int index = 0; index < shards.size(); index++) {
        if (!printReport(shards.get(index), reports.get(index))) {
          failedShards.add(shards.get(index));
        }
      }
    } finally {
      executor.shutdownNow();
    }
    if (!failedShards.isEmpty()) {
      throw new CommandException(
          "the copies of shards " + failedShards + " differ or were not all compared");
    }
  }

  private CheckReport checkShard(AdminClient client, int number)
      throws IOException, InterruptedException {
    JsonNode result =
        new ShardJobClient(client, number, this::printProgress)
            .runJob(RepairRoutes.CHECK_PATH, Map.of(), ChronoUnit.FOREVER.getDuration());
    return Json.MAPPER.treeToValue(result, CheckReport.class);
  }

  /** Returns whether the shard's copies are equal. */
  private boolean printReport(int number, Future<CheckReport> future) throws InterruptedException {
    String prefix = "Shard " + number + ": ";
    CheckReport report;
    try {
      report = future.get();
    } catch (ExecutionException e) {
      printResult(
          prefix + "not compared: " + Objects.requireNonNullElse(e.getCause(), e).getMessage());
      return false;
    }
    report.warnings().forEach(warning -> printResult(prefix + "warning: " + warning));
    report.failures().forEach(failure -> printResult(prefix + failure));
    for (CheckReport.Difference difference : report.differences()) {
      String keys = String.join(", ", difference.exampleKeys());
      printResult(
          "%sthe %s of %s differ between node %s and the primary %s%s"
              .formatted(
                  prefix,
                  difference.aspect(),
                  difference.table(),
                  difference.node(),
                  report.primary(),
                  keys.isEmpty() ? "" : "; keys include " + keys));
    }
    boolean isEqual = report.differences().isEmpty() && report.failures().isEmpty();
    if (isEqual) {
      printResult(
          prefix
              + "all copies are equal ("
              + report.tableCount()
              + " tables, "
              + report.rowCount()
              + " rows)");
    }
    return isEqual;
  }
}
