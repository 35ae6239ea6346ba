package io.tidemark.mysql.compare;

import io.tidemark.mysql.sql.ServerDefaults;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the queries that compare one table. The primary's node sends the same text to each copy.
 * Immutable.
 */
public final class TableQueries {
  private static final String CHECKSUM_FORMAT = "CRC32(%s)";
  private static final String DIGEST_FORMAT = "SHA2(%s, 256)";

  private final TableLayout layout;
  private final String source;
  private final String rowChecksum;
  private final String keyChecksum;

  public TableQueries(TableLayout layout) {
    this.layout = layout;
    String indexName = TableName.quoteIdentifier(layout.primaryIndex().name());
    source =
        layout.table().toSql() + (layout.isKeyless() ? "" : " FORCE INDEX (" + indexName + ")");
    rowChecksum = formatChecksum(layout.getStoredColumns());
    keyChecksum =
        formatChecksum(layout.isKeyless() ? layout.getBaseColumns() : layout.primaryKey());
  }

  public TableLayout getLayout() {
    return layout;
  }

  /** Selects the range key of the row that is {@code rowCount} rows after {@code lowerBound}. */
  public String formatBoundQuery(@Nullable RowKey lowerBound, int rowCount) {
    String order =
        joinOperands(
            layout.getRangeKey(),
            part -> part.getQuotedName() + (isDescending(part) ? " DESC" : ""));
    return formatSelectionQuery(layout.getRangeKey(), formatRangeCondition(lowerBound, null))
        + " ORDER BY "
        + order
        + " LIMIT 1 OFFSET "
        + (rowCount - 1);
  }

  /** Returns the condition for the rows after {@code lowerBound}, up to {@code upperBound}. */
  public String formatRangeCondition(@Nullable RowKey lowerBound, @Nullable RowKey upperBound) {
    return formatBound(lowerBound, false) + " AND " + formatBound(upperBound, true);
  }

  /** Selects the count of the rows and the sum of their checksums. */
  public String formatChecksumQuery(String condition) {
    return formatQuery("COUNT(*), SUM(" + rowChecksum + ")", condition);
  }

  /** Like {@link #formatChecksumQuery}, for all rows without generated or AUTO_INCREMENT values. */
  public String formatUnnumberedChecksumQuery() {
    List<Operand> columns =
        layout.getBaseColumns().stream()
            .filter(column -> !column.definition().isAutoIncrement())
            .toList();
    return formatQuery("COUNT(*), SUM(" + formatChecksum(columns) + ")", "TRUE");
  }

  /** Selects count, sum of checksums and number of each bucket. Buckets divide rows by key. */
  public String formatBucketQuery(String condition, long bucketCount) {
    String selection = "COUNT(*), SUM(" + rowChecksum + "), " + keyChecksum + " % " + bucketCount;
    return formatQuery(selection, condition) + " GROUP BY 3";
  }

  /** Returns the condition for the rows in {@code buckets}. */
  public String formatBucketCondition(long bucketCount, List<Long> buckets) {
    return buckets.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(", ", keyChecksum + " % " + bucketCount + " IN (", ")"));
  }

  /** Selects each key, for {@link #readKey}, with a checksum of its rows. */
  public String formatKeyQuery(String condition) {
    return layout.isKeyless()
        ? formatQuery(keyChecksum + ", COUNT(*), SUM(" + rowChecksum + ")", condition)
            + " GROUP BY 1"
        : formatQuery(
            joinOperands(layout.primaryKey(), Operand::formatSelection) + ", " + rowChecksum,
            condition);
  }

  public RowKey readKey(RawRow row) {
    return layout.isKeyless()
        ? new RowKey(List.of(Long.toString(row.getLong(0))))
        : RowKey.readKey(layout.primaryKey(), row);
  }

  /** Returns the condition for the rows of {@code keys}, which must not be empty. */
  public String formatKeyCondition(Collection<RowKey> keys) {
    return layout.isKeyless()
        ? formatMembership(keyChecksum, keys)
        : formatIndexCondition(layout.primaryKey(), keys);
  }

  /** Returns the condition that {@code parts} equal one of {@code keys}. */
  private static String formatIndexCondition(List<Operand> parts, Collection<RowKey> keys) {
    return keys.stream()
        .map(key -> formatEquality(parts, key))
        .collect(Collectors.joining(" OR ", "(", ")"));
  }

  /**
   * Selects one row per distinct row of {@code keys}: its key's identity, its digest, the digest of
   * its base columns, its count, its size in bytes and its key's checksum. The identity is the
   * index of the first key that MySQL considers equal, or the base digest in a keyless table.
   */
  public String formatVersionQuery(List<RowKey> keys) {
    String baseDigest = formatHash(DIGEST_FORMAT, layout.getBaseColumns());
    String identity =
        layout.isKeyless()
            ? baseDigest
            : IntStream.range(0, keys.size())
                .mapToObj(
                    index ->
                        " WHEN "
                            + formatEquality(layout.primaryKey(), keys.get(index))
                            + " THEN "
                            + index)
                .collect(Collectors.joining("", "CASE", " END"));
    String size =
        formatSum(
            layout.columns().stream()
                .map(column -> "IFNULL(LENGTH(" + column.getQuotedName() + "), 0)")
                .toList());
    String selection =
        "%s, %s, MAX(%s), COUNT(*), MAX(%s), MAX(%s)"
            .formatted(identity, formatDigest(), baseDigest, size, keyChecksum);
    return formatQuery(selection, formatKeyCondition(keys)) + " GROUP BY 1, 2";
  }

  /** Returns the condition that a keyless row has one of {@code identities}. */
  public String formatIdentityCondition(Collection<String> identities) {
    return formatHash(DIGEST_FORMAT, layout.getBaseColumns()) + formatDigestList(identities);
  }

  /** Returns the condition that a row has one of {@code digests}. */
  public String formatDigestCondition(Collection<String> digests) {
    return formatDigest() + formatDigestList(digests);
  }

  /** Selects {@code operands}, for {@link RowKey#readKey}. */
  public String formatSelectionQuery(List<Operand> operands, String condition) {
    return formatQuery(joinOperands(operands, Operand::formatSelection), condition);
  }

  /**
   * Selects the keys of the rows outside {@code condition} whose {@code parts} have {@code values}.
   */
  public String formatConflictQuery(List<Operand> parts, List<RowKey> values, String condition) {
    return "%s%s FROM %s WHERE %s AND NOT (%s)"
        .formatted(
            ServerDefaults.formatSelect(layout.zoneHint()),
            layout.isKeyless()
                ? keyChecksum
                : joinOperands(layout.primaryKey(), Operand::formatSelection),
            layout.table().toSql(),
            formatIndexCondition(parts, values),
            condition);
  }

  /** Selects the primary key, for {@link #readEventKey}. */
  public String formatEventKeyQuery(Collection<RowKey> keys) {
    return formatQuery(
        joinOperands(layout.primaryKey(), Operand::formatEventValue), formatKeyCondition(keys));
  }

  /** Returns the key as events and reads have it. */
  public Key readEventKey(RawRow row) {
    return layout.primaryIndex().encodeKey(row::getBytes);
  }

  /** Selects all columns and then the digest of each distinct row. */
  public String formatValueQuery(String condition) {
    String values =
        joinOperands(layout.columns(), column -> "MAX(" + column.formatSelection() + ")");
    return formatQuery(values + ", " + formatDigest(), condition)
        + " GROUP BY "
        + (layout.columns().size() + 1);
  }

  /** Selects the digest of each given row, and the types at its paths, separated by commas. */
  public String formatJsonTypeQuery(
      Operand column, Map<String, List<String>> pathsByDigest, String condition) {
    StringJoiner types = new StringJoiner(" ", "CASE " + formatDigest() + " ", " END");
    pathsByDigest.forEach(
        (digest, paths) ->
            types.add(
                paths.stream()
                    .map(
                        path ->
                            Operand.formatString("utf8mb4", path.getBytes(StandardCharsets.UTF_8)))
                    .map(
                        path ->
                            "JSON_TYPE(JSON_EXTRACT(" + column.getQuotedName() + ", " + path + "))")
                    .collect(
                        Collectors.joining(
                            ", ',', ", "WHEN '" + digest + "' THEN CONCAT_WS('', ", ")"))));
    return formatQuery(formatDigest() + ", MAX(" + types + ")", condition) + " GROUP BY 1";
  }

  public String formatQuery(String selection, String condition) {
    return ServerDefaults.formatSelect(layout.zoneHint())
        + selection
        + " FROM "
        + source
        + " WHERE "
        + condition;
  }

  /** Returns a collision-resistant hash of the stored columns. */
  String formatDigest() {
    return formatHash(DIGEST_FORMAT, layout.getStoredColumns());
  }

  private String formatBound(@Nullable RowKey bound, boolean isUpper) {
    if (bound == null) {
      return "TRUE";
    }
    List<Operand> parts = layout.getRangeKey();
    String condition = isUpper ? "TRUE" : "FALSE";
    for (int index = parts.size() - 1; index >= 0; index--) {
      Operand part = parts.get(index);
      String literal = bound.literals().get(index);
      String operator = isUpper == isDescending(part) ? ">" : "<";
      condition =
          "(%s OR %s AND %s)"
              .formatted(
                  part.formatComparison(operator, literal),
                  part.formatComparison("=", literal),
                  condition);
    }
    return condition;
  }

  private boolean isDescending(Operand part) {
    return layout.primaryIndex().descendingColumns().contains(part.definition());
  }

  private static String formatEquality(List<Operand> parts, RowKey key) {
    return IntStream.range(0, parts.size())
        .mapToObj(index -> parts.get(index).formatComparison("=", key.literals().get(index)))
        .collect(Collectors.joining(" AND "));
  }

  private static String formatMembership(String expression, Collection<RowKey> keys) {
    return keys.stream()
        .map(key -> key.literals().get(0))
        .collect(Collectors.joining(", ", expression + " IN (", ")"));
  }

  private static String formatDigestList(Collection<String> digests) {
    return " IN ('" + String.join("', '", digests) + "')";
  }

  /**
   * CRC32 is linear, so a sum would often miss two rows that exchange a value. The outer call
   * hashes the inner one's decimal digits, which is not linear.
   */
  private static String formatChecksum(List<Operand> operands) {
    return "CRC32(" + formatHash(CHECKSUM_FORMAT, operands) + ")";
  }

  /** CONCAT_WS skips NULL, so an empty string after each nullable value keeps its index. */
  private static String formatHash(String hashFormat, List<Operand> operands) {
    StringBuilder input = new StringBuilder("CONCAT_WS(_binary ',', ''");
    for (Operand operand : operands) {
      input.append(", ").append(operand.formatHashInput(hashFormat));
      input.append(operand.definition().column().nullable() ? ", ''" : "");
    }
    return hashFormat.formatted(input + ")");
  }

  /** Nests by halves, because a chain of a thousand terms overflows MySQL's thread stack. */
  private static String formatSum(List<String> terms) {
    int middle = terms.size() / 2;
    return middle == 0
        ? terms.get(0)
        : "("
            + formatSum(terms.subList(0, middle))
            + " + "
            + formatSum(terms.subList(middle, terms.size()))
            + ")";
  }

  private static String joinOperands(List<Operand> operands, Function<Operand, String> formatter) {
    return operands.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
