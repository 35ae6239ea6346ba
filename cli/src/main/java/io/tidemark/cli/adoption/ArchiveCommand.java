package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.archive.ArchiveHead;
import io.tidemark.server.archive.ArchiveIndex;
import io.tidemark.server.archive.ArchiveWriter;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.archive.Unit;
import io.tidemark.server.archive.UnitMetadata;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.fetch.HttpLogTransport;
import io.tidemark.server.fetch.LogFetcher;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
    try (var spool = SpoolDirectory.create()) {
      LogArchive archive = LogArchive.ofDirectory(outputDirectory, shard, spool.path());
      if (isCheckOnly) {
        verifyArchive(archive);
      } else {
        extendArchive(archive);
      }
    }
  }

  private void extendArchive(LogArchive archive) throws IOException, InterruptedException {
    var client = new AdminClient(clientConfig.load());
    // Replicas come first, so that the primary's disk and network stay free for commits.
    List<String> nodeIds =
        client.fetchStatuses(shard).stream()
            .sorted(Comparator.comparing(status -> status.role() != NodeRole.REPLICA))
            .map(NodeStatus::id)
            .toList();
    var fetcher =
        new LogFetcher(nodeIds, new HttpLogTransport(client), LogFetcher.Clock.SYSTEM, timeout);
    long startTimeMillis = System.currentTimeMillis();
    List<UnitMetadata> written = new ArrayList<>();
    PrivateFiles.createDirectories(outputDirectory);
    DurableFiles.sync(PrivateFiles.getDirectory(outputDirectory));
    try (FileChannel lockFile =
        FileChannel.open(
            outputDirectory.resolve("archive.lock"),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PrivateFiles.OWNER_ONLY)) {
      if (lockFile.tryLock() == null) {
        throw new CommandException("another process is writing the archive " + outputDirectory);
      }
      ArchiveHead head = archive.readHead();
      ArchiveIndex formerIndex = archive.loadIndex();
      archive.checkComplete(head, formerIndex);
      List<Unit> formerUnits = formerIndex.getUnits();
      UnitMetadata last =
          formerUnits.isEmpty()
              ? null
              : archive.readMetadata(formerUnits.get(formerUnits.size() - 1));
      try (ArchiveWriter writer =
          ArchiveWriter.open(
              archive, ArchiveWriter.DEFAULT_UNIT_BYTES, InstantSource.system(), written::add)) {
        long position = new Archiver(fetcher, writer).copyCommittedLog().position();
        writer.writeHead(startTimeMillis);
        printResult(
            "%s has the log of shard %d through position %d."
                .formatted(outputDirectory, shard, position));
      } finally {
        describeUnits(last, written, "Wrote");
      }
    }
  }

  private void verifyArchive(LogArchive archive) throws IOException {
    ArchiveHead head = archive.readHead();
    ArchiveIndex index = archive.loadIndex();
    if (index.getUnits().isEmpty()) {
      throw new CommandException(outputDirectory + " holds no archive");
    }
    archive.checkComplete(head, index);
    List<UnitMetadata> units = new ArrayList<>();
    for (Unit unit : index.getUnits()) {
      units.add(archive.readMetadata(unit));
      archive.readEntries(unit);
      if (units.get(units.size() - 1).genesisId() != units.get(0).genesisId()) {
        throw new CommandException(
            unit.name() + " belongs to another log than the units before it");
      }
    }
    describeUnits(null, units, "Verified");
    printResult(
        "%s ends at entry %d of term %d."
            .formatted(outputDirectory, index.getLastId().index(), index.getLastId().term()));
  }

  /**
   * Prints the gaps, forks and size of {@code units}, which follow {@code former} if there is one.
   */
  private void describeUnits(@Nullable UnitMetadata former, List<UnitMetadata> units, String verb) {
    UnitMetadata previous = former;
    for (UnitMetadata unit : units) {
      if (previous != null) {
        describeForks(previous, unit);
      }
      if (unit.checkpoint() != null && previous == null) {
        printResult(
            "The archive starts after position %d; earlier entries had expired."
                .formatted(unit.checkpoint().position()));
      } else if (unit.checkpoint() != null && !unit.previousId().equals(unit.lastId())) {
        printResult(
            "Gap: the entries %d to %d expired before they were copied, and the archive continues after position %d. Take a new backup."
                .formatted(
                    unit.previousId().index() + 1,
                    unit.lastId().index(),
                    unit.checkpoint().position()));
      }
      previous = unit;
    }
    long compressedBytes = units.stream().mapToLong(UnitMetadata::compressedBytes).sum();
    printResult("%s %d units of %d bytes.".formatted(verb, units.size(), compressedBytes));
  }

  private void describeForks(UnitMetadata previous, UnitMetadata unit) {
    if (unit.previousId().index() < previous.lastId().index()
        && unit.lastId().term() != previous.lastId().term()
        && !unit.forks().isEmpty()) {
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
}
