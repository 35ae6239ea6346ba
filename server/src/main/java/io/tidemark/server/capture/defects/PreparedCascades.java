package io.tidemark.server.capture.defects;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Tracks the unchecked writes to tables into which prepared XA transactions can have cascaded. Such
 * a row survives the cascade, but its event precedes the cascade's. Not thread-safe.
 */
final class PreparedCascades {
  private record Targets(Set<TableName> tables, Set<TableName> writtenTables) {}

  private final Map<String, Targets> targetsByXid = new HashMap<>();

  /** Counts all targets of {@code earlierPrepares} as written, since earlier writes are unknown. */
  PreparedCascades(List<LoggedTransaction> earlierPrepares) {
    for (LoggedTransaction prepare : earlierPrepares) {
      Catalog catalog = prepare.getCatalog();
      Set<TableName> tables = new HashSet<>(catalog.getCascadeTargets());
      tables.retainAll(
          Objects.requireNonNullElse(prepare.getTables(), catalog.getCascadeTargets()));
      targetsByXid.put(
          Objects.requireNonNull(prepare.getInfo().xid()), new Targets(Set.of(), tables));
    }
  }

  void addPrepare(String xid, Set<TableName> targetTables) {
    if (!targetTables.isEmpty()) {
      targetsByXid.put(xid, new Targets(targetTables, new HashSet<>()));
    }
  }

  void addUncheckedWrites(Collection<TableName> tables) {
    for (TableName table : tables) {
      for (Targets targets : targetsByXid.values()) {
        if (targets.tables.contains(table)) {
          targets.writtenTables.add(table);
        }
      }
    }
  }

  /** Forgets {@code xid}, and returns its targets with an unchecked write since its prepare. */
  Set<TableName> removePrepare(String xid) {
    Targets targets = targetsByXid.remove(xid);
    return targets == null ? Set.of() : targets.writtenTables;
  }
}
