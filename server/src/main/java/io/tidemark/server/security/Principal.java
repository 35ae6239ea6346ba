package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity and permissions behind one API key. Thread-safe.
 *
 * <p>There is one instance per key, so it can index per-client quotas. Its permissions never
 * change, but it can be revoked: a connection or stream that outlives one request checks {@link
 * #findAccessError()} at least once a second, and closes with that error.
 */
public final class Principal {
  /** The table pattern that matches every table. */
  public static final String ALL_TABLES = "*";

  /** The name of the gateways' key. No service key can have it. */
  static final String GATEWAY_NAME = "(gateway)";

  private final String name;
  private final boolean isAdmin;
  private final boolean canReadAllTables;
  private final Set<String> databases = new HashSet<>();
  private final Set<TableName> tables = new HashSet<>();
  private final Map<TableName, ColumnList> columnListsByTable = new HashMap<>();
  private final TokenSet grantTokens;
  private final BooleanSupplier isKeyCurrent;
  private volatile @Nullable String presentedKey;
  private volatile boolean isRevoked;
  private volatile KeyQuota quota = KeyQuota.UNLIMITED;

  /** Creates a principal; each table pattern is {@code *}, {@code db.*} or {@code db.table}. */
  public Principal(String name, List<String> tablePatterns, boolean isAdmin) {
    this(name, tablePatterns, List.of(), TokenSet.EMPTY, isAdmin, () -> true);
  }

  /** Creates a principal that is suspended while {@code isKeyCurrent} is false. */
  Principal(
      String name,
      List<String> tablePatterns,
      List<ColumnList> columnLists,
      TokenSet grantTokens,
      boolean isAdmin,
      BooleanSupplier isKeyCurrent) {
    this.grantTokens = grantTokens;
    columnLists.forEach(list -> columnListsByTable.put(list.table(), list));
    this.isKeyCurrent = isKeyCurrent;
    this.name = name;
    this.isAdmin = isAdmin;
    this.canReadAllTables = tablePatterns.contains(ALL_TABLES);
    for (String pattern : tablePatterns) {
      if (!pattern.equals(ALL_TABLES)) {
        TableName table = TableName.parse(pattern);
        if (table.table().equals(ALL_TABLES)) {
          databases.add(table.database());
        } else {
          tables.add(table);
        }
      }
    }
  }

  /** Returns the key's name, which is safe for logs and metric labels. */
  public String getName() {
    return name;
  }

  /** Returns whether operator requests are allowed. */
  public boolean isAdmin() {
    return isAdmin;
  }

  /** Returns whether the key may list the service keys, register and pass on a key's quota. */
  public boolean mayActAsGateway() {
    return isAdmin || name.equals(GATEWAY_NAME);
  }

  public boolean canReadAllTables() {
    return canReadAllTables;
  }

  /** Returns the allowed tables and {@code db.*} patterns, other than {@link #ALL_TABLES}. */
  public Set<TableName> getTablePatterns() {
    Set<TableName> patterns = new HashSet<>(tables);
    databases.forEach(database -> patterns.add(new TableName(database, ALL_TABLES)));
    return patterns;
  }

  /** Returns whether reads and events of {@code table} are allowed. */
  public boolean canRead(TableName table) {
    return canReadAllTables || tables.contains(table) || databases.contains(table.database());
  }

  /** Returns whether the key's reads and events need a {@link ColumnGuard}. */
  public boolean hasColumnLists() {
    return !columnListsByTable.isEmpty();
  }

  /** Returns false only if {@code table} has a column list without {@code column}. */
  public boolean canReadColumn(TableName table, String column) {
    ColumnList list = findColumnList(table);
    return list == null || list.hasColumn(column);
  }

  /** Returns whether {@link #canReadColumn} holds for every column that {@code selection} names. */
  public boolean canReadColumnsOf(TableSelection selection) {
    return selection.listNamedColumns().stream()
        .allMatch(name -> canReadColumn(selection.getTable(), name));
  }

  /**
   * Returns the selection hash for this key's snapshot cursors. With column lists, its low 32 bits
   * identify them, because another key's cursor can hold values of a hidden primary key.
   */
  public long markSelectionHash(long selectionHash) {
    if (!hasColumnLists()) {
      return selectionHash;
    }
    String grant = grantTokens + " " + new TreeMap<>(columnListsByTable);
    return (selectionHash & 0xFFFFFFFF00000000L) | (ScanState.hashSelection(grant) >>> 32);
  }

  @Nullable ColumnList findColumnList(TableName table) {
    return columnListsByTable.get(table);
  }

  TokenSet getGrantTokens() {
    return grantTokens;
  }

  /** Returns the secret of an authenticated key with column lists, which a gateway passes on. */
  public String getPresentedKey() {
    return Objects.requireNonNull(presentedKey);
  }

  void setPresentedKey(String key) {
    presentedKey = key;
  }

  /** Like {@link #canRead}, for any text; false unless it is a table name or all are allowed. */
  public boolean canReadNamed(String tableName) {
    try {
      return canReadAllTables || canRead(TableName.parse(tableName));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Returns {@code status} without the names of tables that this key does not allow. */
  public NodeStatus redactStatus(NodeStatus status) {
    return canReadAllTables ? status : status.redactTables(this::canReadNamed);
  }

  /** Returns whether at least one table of {@code database} is allowed. */
  public boolean canReadAnyTableOf(String database) {
    return canReadAllTables
        || databases.contains(database)
        || tables.stream().anyMatch(table -> table.database().equals(database));
  }

  /** Returns whether the key has been revoked. Costs one volatile read. */
  public boolean isRevoked() {
    return isRevoked;
  }

  /** Returns why the key cannot be used now, or null if it can. */
  public @Nullable TidemarkException findAccessError() {
    if (isRevoked) {
      return TidemarkException.of(ErrorCode.UNAUTHENTICATED, "the API key has been revoked");
    }
    return isKeyCurrent.getAsBoolean() ? null : createUnconfirmedKeyError();
  }

  static TidemarkException createUnconfirmedKeyError() {
    return TidemarkException.of(
        ErrorCode.UNAVAILABLE,
        "this server cannot verify the API key without recent contact with a leader");
  }

  /** Returns the key's current quota. Costs one volatile read. */
  public KeyQuota getQuota() {
    return quota;
  }

  public void setQuota(KeyQuota quota) {
    this.quota = quota;
  }

  void revoke() {
    isRevoked = true;
  }

  @Override
  public String toString() {
    return name;
  }
}
