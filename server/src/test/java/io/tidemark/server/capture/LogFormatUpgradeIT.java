package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import org.junit.jupiter.api.Test;

class LogFormatUpgradeIT extends ReplicationFixture {
  @Override
  boolean startsWithFormat2() {
    return false;
  }

  @Test
  void writesVersion2OnlyOnceAllNodesSupportIt() throws Exception {
    write(
        "CREATE TABLE shop.t (g INT AS (id + 1) STORED) SELECT 1 id",
        "INSERT INTO shop.t SET id = 2");
    assertRefused("ALTER TABLE shop.t ADD n SERIAL", "once all three nodes");
    assertThat(log.getMaxFormatVersion()).isEqualTo(1);

    log.supportsFormat2 = true;
    write("INSERT INTO shop.t SET id = 3");

    LoggedTransaction insert = readLogAfter(getLastPosition() - 1).get(0);
    TableName table = TableName.parse("shop.t");
    assertThat(insert.getTables()).containsExactly(table);
    assertThat(insert.getCatalog().getTableDefinition(table).unindexedStoredColumns())
        .containsExactly("g");
    assertThat(log.getMaxFormatVersion()).isEqualTo(2);
    assertCopiesEqual();
  }
}
