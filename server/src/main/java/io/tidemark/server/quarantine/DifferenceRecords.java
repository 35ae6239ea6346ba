package io.tidemark.server.quarantine;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The log's records that a comparison has found a difference which the log does not explain. The
 * log may lack a change of that table, so every copy that applies the record quarantines the table,
 * unless the record exempts it. An exemption belongs to the data and not to the node: it also needs
 * a file in the MySQL data directory, which an empty disk, an older disk and a clone lack.
 * Thread-safe.
 */
public final class DifferenceRecords {
  private static final RecordStatement STATEMENT = new RecordStatement("tidemark_difference");
  private static final Pattern CONTENT_PATTERN =
      Pattern.compile("\\S+ position=(?<position>\\d{1,18}) exempt=(?<nodes>\\S*)");

  private final Path exemptionFile;
  private final String nodeId;

  public DifferenceRecords(Path mysqlDataDirectory, String nodeId) {
    exemptionFile = mysqlDataDirectory.resolve("tidemark.exemption");
    this.nodeId = nodeId;
  }

  /**
   * Returns the statement of a record. It exempts those of {@code exemptNodeIds} that have called
   * {@link #storeExemption} with at least {@code position}.
   */
  public static String formatRecord(TableName table, long position, Set<String> exemptNodeIds) {
    String nodes =
        exemptNodeIds.stream().map(RecordStatement::encodeName).collect(Collectors.joining(","));
    return STATEMENT.formatSql(
        RecordStatement.encodeTable(table) + " position=" + position + " exempt=" + nodes);
  }

  /**
   * Stores durably that this data took part in a comparison when the log ended at {@code position}.
   */
  public synchronized void storeExemption(long position) throws IOException {
    LogFiles.writeEnvelope(
        exemptionFile, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }

  /**
   * Returns the table that this copy must quarantine if {@code transaction} is a record, or none.
   */
  public Set<TableName> findTables(LoggedTransaction transaction) {
    Matcher content = CONTENT_PATTERN.matcher(STATEMENT.readContent(transaction));
    if (!content.matches()) {
      return Set.of();
    }
    boolean isExempt =
        List.of(content.group("nodes").split(",", -1)).contains(RecordStatement.encodeName(nodeId))
            && hasExemption(Long.parseLong(content.group("position")));
    return isExempt ? Set.of() : RecordStatement.decodeTables(content.group());
  }

  /** Like {@link #findTables}, for data that no record exempts. */
  public static Set<TableName> findNamedTables(LoggedTransaction transaction) {
    return RecordStatement.decodeTables(STATEMENT.readContent(transaction));
  }

  private boolean hasExemption(long position) {
    try {
      ByteBuffer content = LogFiles.readEnvelope(exemptionFile);
      return content != null && content.getLong() >= position;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
