package io.tidemark.server.capture.inspection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.PackedInteger;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.binlog.RowEventListener;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.protocol.PreparedXaTransactions;
import io.tidemark.protocol.row.TableName;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the capture learns about one transaction before it logs it. Not thread-safe. */
public final class CapturedTransaction implements RowEventListener {

  private final Map<Long, TableName> tablesById = new LinkedHashMap<>(4);
  private boolean hasUnknownTables;
  private final RecentTableMaps recentMaps;
  private final Set<Long> unmappedIds = new LinkedHashSet<>();
  private final Set<Long> uncheckedIds = new HashSet<>(0);
  private long startSeconds = Long.MAX_VALUE;
  private boolean lacksXid;
  private boolean hasUnresolvedId;
  private boolean isStatementEnded;
  private @Nullable QueryEvent begin;
  private @Nullable BinlogTransaction transaction;
  private @Nullable DdlStatement statement;

  public CapturedTransaction(RecentTableMaps recentMaps) {
    this.recentMaps = recentMaps;
  }

  @Override
  public void handleEvent(@Nullable QueryEvent beginEvent, BinlogEvent prefix) {
    begin = beginEvent;
    ByteBuffer body = prefix.getBody();
    body.position(Long.BYTES); // The id and the flags.
    long tableId = RecentTableMaps.readTableId(prefix);
    boolean isTableMap = prefix.getType() == EventType.TABLE_MAP;
    isStatementEnded =
        !isTableMap && (body.get(TableMap.ID_BYTES) & RowCursor.STATEMENT_END_FLAG) != 0;
    startSeconds = Math.min(startSeconds, prefix.getStatementStartSeconds());
    if (!isTableMap && (body.get(TableMap.ID_BYTES) & RowCursor.NO_FOREIGN_KEY_CHECKS_FLAG) != 0) {
      uncheckedIds.add(tableId);
    }
    if (tablesById.containsKey(tableId)) {
      return;
    }
    TableName table =
        isTableMap ? new TableName(readName(body), readName(body)) : recentMaps.findTable(tableId);
    if (!isTableMap) {
      unmappedIds.add(tableId);
    }
    if (table == null) {
      hasUnresolvedId = true;
      return;
    }
    tablesById.put(tableId, table);
    if (isTableMap) {
      recentMaps.addTableMap(table, prefix);
    }
    // A repair writes system tables, and has events for the tables that their rows name.
    hasUnknownTables |= SystemDatabases.contains(table.database());
  }

  @Override
  public boolean acceptRowsWithoutXid() {
    lacksXid = true;
    return true;
  }

  /** Returns whether it has rows although InnoDB commits nothing. */
  public boolean lacksXid() {
    return lacksXid;
  }

  /** Sets the scanned transaction, whose bytes are only the last chunk of a large one. */
  public void complete(BinlogTransaction scanned, @Nullable DdlStatement ddl) {
    transaction = scanned;
    statement = ddl;
  }

  public BinlogTransaction getTransaction() {
    return Objects.requireNonNull(transaction, "the transaction is incomplete");
  }

  public @Nullable DdlStatement getStatement() {
    return statement;
  }

  /** Returns the tables that its events name. */
  public Collection<TableName> getTables() {
    return statement == null ? tablesById.values() : statement.getTables();
  }

  /** Returns the tables that it writes with {@code foreign_key_checks} off. */
  public List<TableName> getUncheckedTables() {
    return uncheckedIds.isEmpty()
        ? List.of()
        : uncheckedIds.stream().map(tablesById::get).filter(Objects::nonNull).toList();
  }

  /** Returns the start of its first logged statement, in seconds since the epoch. */
  public long getStartSeconds() {
    return startSeconds;
  }

  /** Returns whether it can change a table beyond {@link #getTables()} and their cascades. */
  public boolean hasUnknownTables() {
    return hasUnknownTables || hasUnnamedTables();
  }

  /** Returns the table ids of the rows events that have no table map. */
  public Set<Long> getUnmappedIds() {
    return unmappedIds;
  }

  /** Returns whether it has, or can have lost, rows of a table that no table map has named. */
  public boolean hasUnnamedTables() {
    return hasUnresolvedId || (!unmappedIds.isEmpty() && !isStatementEnded);
  }

  /** Returns whether appliers need the writer's time zone for its rows, and the events lack it. */
  public boolean lacksTimeZone(Catalog catalog) {
    if (begin != null && begin.getTimeZone() == null) {
      for (TableName table : tablesById.values()) {
        if (catalog.getTableDefinition(table).needsTimeZone()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether it has rows other than a repair's, and its events name their connection. */
  public boolean hasWriter() {
    return begin != null && statement == null && !hasUnknownTables;
  }

  /** Returns whether a new primary has prepared it again. This is known from its first rows on. */
  public boolean isRepeatedPrepare() {
    return begin != null && begin.getConnectionId() == PreparedXaTransactions.CONNECTION_ID;
  }

  /** Returns the connection that wrote its rows. */
  public long getConnectionId() {
    return Objects.requireNonNull(begin, "the transaction has no rows").getConnectionId();
  }

  private static String readName(ByteBuffer body) {
    byte[] name = new byte[(int) PackedInteger.read(body)];
    body.get(name).get(); // A zero byte follows.
    return new String(name, UTF_8);
  }
}
