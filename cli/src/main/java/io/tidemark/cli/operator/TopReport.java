package io.tidemark.cli.operator;

import io.tidemark.cli.support.TextTable;
import io.tidemark.server.admin.LockWaitRoute.LockWaits;
import io.tidemark.server.admission.UsageReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The result of {@code top}, with the busiest key and row first. Immutable. */
record TopReport(List<KeyRates> keys, List<LockWait> lockWaits) {
  private static final int MAX_LOCK_WAIT_COUNT = 10;

  /**
   * One key's rates on all servers together.
   *
   * @param busiestServer the node or gateway that sends it the most bytes
   */
  record KeyRates(
      String name,
      long readsPerS,
      long eventsPerS,
      long bytesPerS,
      long refusedReadsPerS,
      long subscriptions,
      long catchUpSubscriptions,
      String busiestServer,
      long maxReadsPerS,
      long maxBytesPerS) {
    /** Adds a server's rates, whose {@code bytesPerS} is not above that of an earlier one. */
    KeyRates addRates(KeyRates other) {
      return new KeyRates(
          name,
          readsPerS + other.readsPerS,
          eventsPerS + other.eventsPerS,
          bytesPerS + other.bytesPerS,
          refusedReadsPerS + other.refusedReadsPerS,
          subscriptions + other.subscriptions,
          catchUpSubscriptions + other.catchUpSubscriptions,
          busiestServer,
          maxReadsPerS,
          maxBytesPerS);
    }
  }

  /** A row of a primary, and the mean number of transactions that waited for its lock. */
  record LockWait(String node, String table, String index, String key, double waiters) {}

  /** Computes the rates between two reports of each server. */
  static TopReport create(
      Map<String, UsageReport> starts,
      Map<String, UsageReport> ends,
      Map<String, LockWaits> lockWaitsByNode) {
    List<KeyRates> serverRates = new ArrayList<>();
    ends.forEach(
        (server, end) ->
            serverRates.addAll(
                computeRates(server, Objects.requireNonNull(starts.get(server)), end)));
    Comparator<KeyRates> busiestFirst =
        Comparator.comparingLong(KeyRates::bytesPerS).reversed().thenComparing(KeyRates::name);
    serverRates.sort(busiestFirst);
    Map<String, KeyRates> totals = new HashMap<>();
    serverRates.forEach(rates -> totals.merge(rates.name(), rates, KeyRates::addRates));

    List<LockWait> lockWaits = new ArrayList<>();
    lockWaitsByNode.forEach(
        (node, waits) ->
            waits.rows().stream()
                .map(row -> new LockWait(node, row.table(), row.index(), row.key(), row.waiters()))
                .forEach(lockWaits::add));
    lockWaits.sort(Comparator.comparingDouble(LockWait::waiters).reversed());
    return new TopReport(
        totals.values().stream().sorted(busiestFirst).toList(),
        lockWaits.stream().limit(MAX_LOCK_WAIT_COUNT).toList());
  }

  String formatTables() {
    TextTable keyTable =
        new TextTable(
            "KEY",
            "READS/S",
            "EVENTS/S",
            "BYTES/S",
            "REFUSED/S",
            "STREAMS",
            "BEHIND",
            "BUSIEST",
            "QUOTA");
    for (KeyRates key : keys) {
      keyTable.addRow(
          key.name(),
          key.readsPerS(),
          key.eventsPerS(),
          key.bytesPerS(),
          key.refusedReadsPerS(),
          key.subscriptions(),
          key.catchUpSubscriptions(),
          key.busiestServer(),
          KeysCommand.formatQuota(key.maxReadsPerS(), key.maxBytesPerS()));
    }
    TextTable lockTable = new TextTable("WAITERS", "NODE", "TABLE", "INDEX", "KEY");
    for (LockWait wait : lockWaits) {
      lockTable.addRow(
          String.format(Locale.ROOT, "%.2f", wait.waiters()),
          wait.node(),
          maskControlCharacters(wait.table()),
          maskControlCharacters(wait.index()),
          maskControlCharacters(wait.key()));
    }
    return keyTable + "\n\n" + (lockWaits.isEmpty() ? "No lock waits" : lockTable);
  }

  /** Users' values must not control the operator's terminal. */
  private static String maskControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static List<KeyRates> computeRates(String server, UsageReport start, UsageReport end) {
    double seconds = Math.max(1, end.timeNs() - start.timeNs()) / 1e9;
    Map<String, UsageReport.Key> startsByName =
        start.keys().stream().collect(Collectors.toMap(UsageReport.Key::name, key -> key));
    List<KeyRates> rates = new ArrayList<>();
    for (UsageReport.Key key : end.keys()) {
      UsageReport.Key first = startsByName.get(key.name());
      // A counter falls if its process has restarted.
      ToLongFunction<ToLongFunction<UsageReport.Key>> rate =
          counter ->
              Math.round(
                  Math.max(
                          0,
                          counter.applyAsLong(key)
                              - (first == null ? 0 : counter.applyAsLong(first)))
                      / seconds);
      rates.add(
          new KeyRates(
              key.name(),
              rate.applyAsLong(UsageReport.Key::reads),
              rate.applyAsLong(UsageReport.Key::events),
              rate.applyAsLong(UsageReport.Key::bytes),
              rate.applyAsLong(UsageReport.Key::refusedReads),
              key.subscriptions(),
              key.catchUpSubscriptions(),
              server,
              key.maxReadsPerSecond(),
              key.maxBytesPerSecond()));
    }
    return rates;
  }
}
