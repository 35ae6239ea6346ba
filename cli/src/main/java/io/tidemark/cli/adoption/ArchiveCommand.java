package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.archive.ArchiveIndex;
import io.tidemark.server.archive.ArchiveWriter;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.archive.UnitMetadata;
import io.tidemark.server.archive.UnitReader;
import io.tidemark.server.fetch.HttpLogTransport;
import io.tidemark.server.fetch.LogFetcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code archive} command. Not thread-safe. */
@Command(
    name = "archive",
    description = "Copy a shard's committed log into a directory, from where that directory ends.")
public final class ArchiveCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The shard's archive, which is created if necessary.")
  private Path outputDirectory;

  @Option(names = "--once", description = "Copy all that is committed now, and exit.")
  private boolean isOnce;

  @Option(names = "--check", description = "Only verify the directory, without the cluster.")
  private boolean isCheckOnly;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long to retry while no node serves the log. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(isOnce != isCheckOnly, "give either --once or --check");
    if (isCheckOnly) {
      verifyArchive();
    } else {
      extendArchive();
    }
  }

  private void extendArchive() throws IOException, InterruptedException {
    var client = new AdminClient(clientConfig.load());
    // Replicas come first, so that the primary's disk and network stay free for commits.
    List<String> nodeIds =
        client.fetchStatuses(shard).stream()
            .sorted(Comparator.comparing(status -> status.role() != NodeRole.REPLICA))
            .map(NodeStatus::id)
            .toList();
    var fetcher =
        new LogFetcher(nodeIds, new HttpLogTransport(client), LogFetcher.Clock.SYSTEM, timeout);
    try (ArchiveWriter writer =
        ArchiveWriter.open(outputDirectory, shard, ArchiveWriter.DEFAULT_UNIT_BYTES)) {
      List<UnitMetadata> units = writer.getIndex().getUnits();
      int formerCount = units.size();
      try {
        long position = new Archiver(fetcher, writer).copyCommittedLog().position();
        printResult(
            "%s has the log of shard %d through position %d."
                .formatted(outputDirectory, shard, position));
      } finally {
        describeUnits(units, formerCount, "Wrote");
      }
    }
  }

  private void verifyArchive() throws IOException {
    ArchiveIndex index = ArchiveIndex.load(outputDirectory, shard);
    if (index.getUnits().isEmpty()) {
      throw new CommandException(outputDirectory + " holds no archive");
    }
    for (UnitMetadata unit : index.getUnits()) {
      UnitReader.readEntries(outputDirectory, unit, entry -> {});
    }
    describeUnits(index.getUnits(), 0, "Verified");
    printResult(
        "%s ends at entry %d of term %d."
            .formatted(outputDirectory, index.getLastId().index(), index.getLastId().term()));
  }

  /** Prints the gaps, forks and size of the units from {@code firstIndex} on. */
  private void describeUnits(List<UnitMetadata> units, int firstIndex, String verb) {
    long compressedBytes = 0;
    for (int index = firstIndex; index < units.size(); index++) {
      UnitMetadata unit = units.get(index);
      compressedBytes += unit.compressedBytes();
      if (index > 0) {
        UnitMetadata previous = units.get(index - 1);
        if (!unit.previousId().equals(previous.lastId())) {
          printResult(
              "Fork: a recovery discarded the archived entries %d to %d, which remain in their units."
                  .formatted(unit.previousId().index() + 1, previous.lastId().index()));
        }
        unit.forks().stream()
            .filter(fork -> !previous.forks().contains(fork))
            .forEach(
                fork ->
                    printResult(
                        "History %016x starts after position %d."
                            .formatted(fork.historyId(), fork.position())));
      }
      if (unit.checkpoint() != null && index == 0) {
        printResult(
            "The archive starts after position %d; earlier entries had expired."
                .formatted(unit.checkpoint().position()));
      } else if (unit.checkpoint() != null) {
        printResult(
            "Gap: the entries %d to %d expired before they were copied, and the archive continues after position %d. Take a new backup."
                .formatted(
                    unit.previousId().index() + 1,
                    unit.lastId().index(),
                    unit.checkpoint().position()));
      }
    }
    printResult(
        "%s %d units of %d bytes.".formatted(verb, units.size() - firstIndex, compressedBytes));
  }
}
