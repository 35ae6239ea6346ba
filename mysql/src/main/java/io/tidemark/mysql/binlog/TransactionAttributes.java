package io.tidemark.mysql.binlog;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the primary knew about a transaction beyond its binlog events. Immutable.
 *
 * @param tables the tables that it can change, with cascade descendants, or null if unknown. An
 *     empty table name stands for a database
 * @param timeZone the writer's {@code time_zone}, or null for the first query event's own or else
 *     the server's default
 * @param divergenceRisk why the copies of {@code tables} must be compared, or null
 * @param awaitsCorrection whether a later log entry replaces its generated {@code CREATE TABLE}
 * @param conversions what DDL does to the values of existing columns, or null if unknown
 * @param tableOptions the options that its generated {@code CREATE TABLE} lacks, or null. They
 *     apply if the term ends without a correction
 * @param undeterminedTables the tables in which its cascades can differ from what its rows imply
 */
public record TransactionAttributes(
    @Nullable List<TableName> tables,
    @Nullable String timeZone,
    @Nullable DivergenceRisk divergenceRisk,
    boolean awaitsCorrection,
    @Nullable List<ColumnConversion> conversions,
    @Nullable String tableOptions,
    List<TableName> undeterminedTables) {

  /** The attributes of a transaction in log format 1. */
  public static final TransactionAttributes NONE =
      new TransactionAttributes(null, null, null, false);

  public TransactionAttributes {
    tables = tables == null ? null : List.copyOf(tables);
    conversions = conversions == null ? null : List.copyOf(conversions);
    undeterminedTables = List.copyOf(undeterminedTables);
  }

  /** Creates attributes without conversions, table options and undetermined tables. */
  public TransactionAttributes(
      @Nullable List<TableName> tables,
      @Nullable String timeZone,
      @Nullable DivergenceRisk divergenceRisk,
      boolean awaitsCorrection) {
    this(tables, timeZone, divergenceRisk, awaitsCorrection, null, null, List.of());
  }

  public boolean rebuildsInPlace() {
    return divergenceRisk != null && divergenceRisk.rebuildsInPlace();
  }
}
