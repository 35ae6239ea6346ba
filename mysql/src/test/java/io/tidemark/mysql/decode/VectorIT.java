package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Row;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VectorIT {
  @Test
  void eventsEqualSelectedRows() throws Exception {
    try (TestMysqlServer server =
            TestMysqlServer.start(MysqlLocator.SYSTEM.installDefault(), Map.of());
        RecordingSession session = new RecordingSession(server)) {
      // The text columns show whether a VECTOR takes an entry of the table map's collations.
      session.recordChanges(
          "CREATE TABLE t (id INT PRIMARY KEY, small VECTOR(3), name CHAR(4) CHARSET latin1,"
              + " standard VECTOR INVISIBLE, data BLOB, large VECTOR(16383), note TEXT)");
      List<Change> changes =
          session.recordChanges(
              "INSERT INTO t (id, small, name, note)"
                  + " VALUES (1, TO_VECTOR('[-1.5, 3.4e38]'), 'é', '中')",
              "INSERT INTO t (id, standard, large)"
                  + " VALUES (2, x'0000803F', TO_VECTOR(CONCAT('[', REPEAT('2,', 16382), '2]')))");

      List<Row> rows = changes.stream().map(Change::after).toList();
      assertThat(rows).isEqualTo(session.selectRows("t")).isEqualTo(session.scanRows("t", 1));
      assertThat(rows.get(0).getSchema().getColumns())
          .filteredOn(Column::isVector)
          .extracting(Column::precision)
          .containsExactly(3, 2048, 16383);
      assertThat(rows.get(0).getVector("small")).containsExactly(-1.5f, 3.4e38f);
      assertThat(rows.get(0).getVector("large")).isNull();
      assertThat(rows.get(1).getVector("standard")).containsExactly(1);
      assertThat(rows.get(1).getVector("large")).hasSize(16383).containsOnly(2);
      assertThatIllegalArgumentException().isThrownBy(() -> rows.get(0).getVector("note"));
    }
  }
}
