package io.tidemark.it.fault;

import io.tidemark.it.fault.FeatureHistory.BinlogTransaction;
import io.tidemark.it.fault.FeatureHistory.Change;
import io.tidemark.it.fault.FeatureHistory.Event;
import io.tidemark.mysql.gtid.GtidSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Checks a {@link FeatureHistory}. Its first stream, which is unfiltered, must be the replay of the
 * writes that SQL shows as saved. All other records are compared with that log. Not thread-safe.
 */
final class FeatureChecker {
  private final FeatureHistory history;
  private final List<Event> log;
  private final Map<Long, NavigableMap<Long, Map<String, String>>> versionsById = new HashMap<>();
  private final Map<Long, Long> positionsByWriteId = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  private FeatureChecker(FeatureHistory history) {
    this.history = history;
    log = List.copyOf(history.streams.element().events());
  }

  /**
   * Returns the violations, each with the name of its check first. The last two parameters are what
   * the primary's SQL returns after all clients have stopped.
   */
  static List<String> findViolations(
      FeatureHistory history, Set<Long> savedWriteIds, GtidSet savedGtids) {
    var checker = new FeatureChecker(history);
    checker.checkLog(savedWriteIds);
    history.streams.forEach(checker::checkStream);
    history.reads.forEach(checker::checkRead);
    history.copies.forEach(checker::checkCopy);
    checker.checkCurrentTokens();
    history.binlogsByReader.forEach(
        (reader, transactions) -> checker.checkBinlog(reader, transactions, savedGtids));
    checker.checkGroupEvents();
    checker.checkGroupControls();
    history.permanentErrors.forEach(error -> checker.addViolation("error", error));
    return checker.violations;
  }

  private void checkLog(Set<Long> savedWriteIds) {
    Map<Long, FeatureHistory.Write> writesById = new HashMap<>();
    for (FeatureHistory.Write write : history.writes) {
      writesById.put(write.id(), write);
      if (write.acknowledgmentNs() != null && !savedWriteIds.contains(write.id())) {
        addViolation("lost write", write);
      }
    }
    Map<Long, List<Change>> changesByPosition = new TreeMap<>();
    for (Event event : log) {
      if (!event.change().operation().equals(Change.DDL)) {
        changesByPosition
            .computeIfAbsent(event.position(), position -> new ArrayList<>())
            .add(event.change());
      }
    }
    changesByPosition.forEach(
        (position, changes) -> {
          Map<String, String> firstRow = changes.get(0).after();
          long writeId = firstRow == null ? -1 : Long.parseLong(firstRow.get("write_id"));
          FeatureHistory.Write write = writesById.get(writeId);
          if (write == null || positionsByWriteId.put(writeId, position) != null) {
            addViolation("log", "an unknown or repeated write at position " + position);
          } else {
            compareLists("log", "position " + position, changes, applyWrite(write, position));
          }
        });
    compareSets("log", "write ids", positionsByWriteId.keySet(), savedWriteIds);
  }

  /** Adds the versions of {@code write} to the model, and returns its changes. */
  private List<Change> applyWrite(FeatureHistory.Write write, long position) {
    List<Change> changes = new ArrayList<>();
    for (long id : write.upsertedIds()) {
      Map<String, String> before = getRow(id, position);
      changes.add(
          new Change(
              before == null ? "c" : "u", id, before, FeatureWriters.computeRow(write.id(), id)));
    }
    if (write.deletedId() != null && getRow(write.deletedId(), position) != null) {
      changes.add(new Change("d", write.deletedId(), getRow(write.deletedId(), position), null));
    }
    changes.forEach(change -> getVersions(change.id()).put(position, change.after()));
    return changes;
  }

  private void checkStream(FeatureHistory.EventStream stream) {
    List<Event> expected = new ArrayList<>();
    for (Event event : log) {
      Change change = stream.view().applyTo(event.change());
      if (change != null) {
        expected.add(new Event(event.position(), event.index(), event.gtid(), change));
      }
    }
    compareLists("stream", stream.consumer(), List.copyOf(stream.events()), expected);
  }

  private void checkRead(FeatureHistory.Read read) {
    List<Map<String, String>> candidates = new ArrayList<>();
    if (read.minPosition() <= read.maxPosition()) {
      candidates.add(getRow(read.id(), read.minPosition()));
      candidates.addAll(
          getVersions(read.id())
              .subMap(read.minPosition(), false, read.maxPosition(), true)
              .values());
    }
    if (candidates.stream()
        .noneMatch(
            row -> Objects.equals(FeatureView.projectRow(row, read.columns()), read.row()))) {
      addViolation("read", read + ", expected one of " + candidates);
    }
  }

  private void checkCopy(FeatureHistory.Copy copy) {
    Map<Long, Map<String, String>> expected = new HashMap<>();
    for (long id : versionsById.keySet()) {
      Map<String, String> row = getRow(id, copy.position());
      if (copy.view().matchesRow(row)) {
        expected.put(id, FeatureView.projectRow(row, copy.view().getEventColumns()));
      }
    }
    compareSets(
        "copy",
        copy.consumer() + " at position " + copy.position(),
        copy.rows().entrySet(),
        expected.entrySet());
  }

  private void checkCurrentTokens() {
    NavigableMap<Long, Long> positionsByTimeNs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (FeatureHistory.Write write : history.writes) {
      if (write.acknowledgmentNs() != null) {
        positionsByTimeNs.merge(
            write.acknowledgmentNs(), positionsByWriteId.getOrDefault(write.id(), 0L), Math::max);
      }
    }
    long maxPosition = 0;
    for (Map.Entry<Long, Long> entry : positionsByTimeNs.entrySet()) {
      maxPosition = Math.max(maxPosition, entry.getValue());
      entry.setValue(maxPosition);
    }
    for (FeatureHistory.CurrentToken token : history.currentTokens) {
      long minPosition = positionsByTimeNs.lowerEntry(token.startNs()).getValue();
      if (token.position() < minPosition) {
        addViolation("current token", token + " precedes acknowledged position " + minPosition);
      }
    }
  }

  private void checkBinlog(
      String reader, Collection<BinlogTransaction> transactions, GtidSet savedGtids) {
    Set<String> gtids = new HashSet<>();
    for (BinlogTransaction transaction : transactions) {
      if (!gtids.add(transaction.gtid())
          || !savedGtids.containsAll(GtidSet.parse(transaction.gtid()))) {
        addViolation("binlog", reader + " received a repeated or unsaved " + transaction);
      }
    }
    Map<String, BinlogTransaction> expected = new LinkedHashMap<>();
    for (Event event : log) {
      expected
          .computeIfAbsent(event.gtid(), gtid -> new BinlogTransaction(gtid, new ArrayList<>()))
          .changes()
          .add(event.change());
    }
    compareLists(
        "binlog",
        reader,
        transactions.stream().filter(transaction -> !transaction.changes().isEmpty()).toList(),
        List.copyOf(expected.values()));
  }

  /** Repeats are allowed, so the first deliveries of each key must be its unskipped events. */
  private void checkGroupEvents() {
    Set<Event> handled = new LinkedHashSet<>();
    history.handledEvents.forEach(each -> handled.add(each.event()));
    Set<Event> expected = new LinkedHashSet<>(log);
    history.skippedEvents.forEach(expected::remove);
    compareSets("group events", "handled events", handled, expected);
    Map<Long, Long> positionsById = new HashMap<>();
    for (Event event : handled) {
      Long previousPosition = positionsById.put(event.change().id(), event.position());
      if (previousPosition != null && previousPosition > event.position()) {
        addViolation("group order", event + " follows position " + previousPosition);
      }
    }
  }

  private void checkGroupControls() {
    for (FeatureHistory.Pause pause : history.pauses) {
      history.handledEvents.stream()
          .filter(each -> each.startNs() > pause.startNs() && each.startNs() < pause.endNs())
          .findFirst()
          .ifPresent(each -> addViolation("group pause", each + " started in " + pause));
    }
    Set<Long> customerIds =
        LongStream.range(0, FeatureWriters.CUSTOMER_COUNT).boxed().collect(Collectors.toSet());
    history.backfills.forEach(ids -> compareSets("group backfill", "ids", ids, customerIds));
  }

  private NavigableMap<Long, Map<String, String>> getVersions(long id) {
    return versionsById.computeIfAbsent(id, unused -> new TreeMap<>());
  }

  private Map<String, String> getRow(long id, long position) {
    Map.Entry<Long, Map<String, String>> version = getVersions(id).floorEntry(position);
    return version == null ? null : version.getValue();
  }

  private <T> void compareLists(String check, String subject, List<T> actual, List<T> expected) {
    for (int index = 0; index < Math.max(actual.size(), expected.size()); index++) {
      T actualElement = index < actual.size() ? actual.get(index) : null;
      T expectedElement = index < expected.size() ? expected.get(index) : null;
      if (!Objects.equals(actualElement, expectedElement)) {
        addViolation(
            check,
            "%s has %s at index %d, expected %s"
                .formatted(subject, actualElement, index, expectedElement));
        return;
      }
    }
  }

  private <T> void compareSets(String check, String subject, Set<T> actual, Set<T> expected) {
    if (!actual.equals(expected)) {
      addViolation(
          check,
          "%s: unexpected %s, missing %s"
              .formatted(
                  subject,
                  actual.stream().filter(each -> !expected.contains(each)).limit(3).toList(),
                  expected.stream().filter(each -> !actual.contains(each)).limit(3).toList()));
    }
  }

  private void addViolation(String check, Object description) {
    violations.add(check + ": " + description);
  }
}
