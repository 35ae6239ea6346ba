package io.tidemark.mysql.compare;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.SharedMysqlServer;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.TableName;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the comparison's ranges on tables that have equal keys in different partitions. */
@Timeout(60)
@ExtendWith(SharedMysqlServer.class)
class PartitionedRangesIT {
  @ParameterizedTest
  @CsvSource({"'k, n', k", "'k DESC, n', k", "'n, k', k", "'g, k, n', k", "'g, k, n', 'g, k'"})
  void checksumsCountEachRowOnce(String key, String partitionKey, TestMysqlServer server)
      throws SQLException {
    server.execute(
        "CREATE DATABASE ranges",
        "CREATE TABLE ranges.t (k CHAR(20), n INT, g INT, PRIMARY KEY (%s)) PARTITION BY KEY (%s) PARTITIONS 7"
            .formatted(key, partitionKey),
        "INSERT IGNORE ranges.t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 9)"
            + " SELECT k, n, 0 FROM s, (VALUES ROW('Jose'), ROW('José'), ROW('Rene'), ROW('René')) v (k)");
    try (var connection = new ComparisonConnection(server.getEndpoint(), Duration.ofMinutes(1))) {
      var queries = new TableQueries(connection.readLayout(new TableName("ranges", "t")));
      long rowCount = 0;
      RowKey lowerBound = null;
      do {
        List<RawRow> bounds = connection.queryRows(queries.formatBoundQuery(lowerBound, 3));
        RowKey upperBound =
            bounds.isEmpty()
                ? null
                : RowKey.readKey(queries.getLayout().getRangeKey(), bounds.get(0));
        String condition = queries.formatRangeCondition(lowerBound, upperBound);
        rowCount += connection.queryRows(queries.formatChecksumQuery(condition)).get(0).getLong(0);
        lowerBound = upperBound;
      } while (lowerBound != null);

      assertThat(rowCount)
          .isEqualTo(connection.queryRows(queries.formatKeyQuery("TRUE")).size())
          .as("rows, of which 18 have distinct keys")
          .isGreaterThan(18);
    } finally {
      server.execute("DROP DATABASE ranges");
    }
  }
}
