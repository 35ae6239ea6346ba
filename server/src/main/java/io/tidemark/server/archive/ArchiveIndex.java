package io.tidemark.server.archive;

import io.tidemark.server.log.store.EntryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The units of one shard's archive, and which of their entries survive its forks. Not thread-safe.
 */
public final class ArchiveIndex {
  private static final Pattern UNIT_NAME =
      Pattern.compile("\\d{10}-.*" + Pattern.quote(UnitMetadata.SUFFIX));

  /** The part of {@code unit} through {@code lastIndex}, which no fork has discarded. Immutable. */
  public record Span(UnitMetadata unit, long lastIndex) {}

  private final Path directory;
  private final int shard;
  private final List<UnitMetadata> units = new ArrayList<>();
  private final List<Span> spans = new ArrayList<>();

  private ArchiveIndex(Path directory, int shard) {
    this.directory = directory;
    this.shard = shard;
  }

  /** Reads the metadata of all units, and throws unless they are one whole log of {@code shard}. */
  public static ArchiveIndex load(Path directory, int shard) throws IOException {
    var index = new ArchiveIndex(directory, shard);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file :
          files
              .filter(each -> UNIT_NAME.matcher(String.valueOf(each.getFileName())).matches())
              .sorted()
              .toList()) {
        index.addUnit(UnitReader.readMetadata(file));
      }
    }
    return index;
  }

  /** Returns all units in the order of their creation. */
  public List<UnitMetadata> getUnits() {
    return Collections.unmodifiableList(units);
  }

  /** Returns the surviving log, oldest first. */
  public List<Span> getSpans() {
    return Collections.unmodifiableList(spans);
  }

  /** Returns the last surviving entry, or {@link EntryId#NONE}. */
  public EntryId getLastId() {
    return spans.isEmpty() ? EntryId.NONE : findIdAtOrBefore(Long.MAX_VALUE);
  }

  /** Returns the first history id of the archived log, or 0 if the archive is empty. */
  long getGenesisId() {
    return units.isEmpty() ? 0 : units.get(0).genesisId();
  }

  /** Returns the id of the last surviving entry or checkpoint up to {@code index}. */
  EntryId findIdAtOrBefore(long index) {
    for (int spanIndex = spans.size() - 1; spanIndex >= 0; spanIndex--) {
      Span span = spans.get(spanIndex);
      if (span.unit().computeFirstIndex() <= index) {
        return new EntryId(span.unit().lastId().term(), Math.min(index, span.lastIndex()));
      }
    }
    return EntryId.NONE;
  }

  /** Appends {@code unit}, and discards the entries after the one that it follows. */
  void addUnit(UnitMetadata unit) throws IOException {
    Path file = directory.resolve(unit.formatFileName());
    if (unit.shard() != shard) {
      throw new IOException(
          "%s belongs to shard %d, not to shard %d; use one directory per shard"
              .formatted(file, unit.shard(), shard));
    }
    if (!units.isEmpty() && unit.genesisId() != getGenesisId()) {
      throw new IOException(file + " belongs to another log than the units before it");
    }
    long previousIndex = unit.previousId().index();
    if (unit.sequence() != units.size() + 1
        || !findIdAtOrBefore(previousIndex).equals(unit.previousId())) {
      throw new IOException(
          "%s does not follow unit %d: a unit is missing, or two archives were mixed"
              .formatted(file, units.size()));
    }
    while (!spans.isEmpty() && spans.get(spans.size() - 1).lastIndex() > previousIndex) {
      UnitMetadata truncated = spans.remove(spans.size() - 1).unit();
      if (truncated.computeFirstIndex() <= previousIndex) {
        spans.add(new Span(truncated, previousIndex));
      }
    }
    units.add(unit);
    spans.add(new Span(unit, unit.lastId().index()));
  }
}
