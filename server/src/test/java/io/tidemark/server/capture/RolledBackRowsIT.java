package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.mysql.protocol.SourceSession;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.server.capture.defects.RolledBackRows;
import io.tidemark.server.capture.inspection.BackgroundSession;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.RecentTableMaps;
import io.tidemark.server.capture.inspection.WriterInspector;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RolledBackRowsIT {
  @Test
  void refusesRowsOfAnotherEngine() throws Exception {
    try (TestMysqlServer server = TestMysqlServer.start(Map.of("disabled_storage_engines", ""));
        Connection connection = server.openConnection();
        Connection dumpConnection = server.openConnection();
        BackgroundSession session = new BackgroundSession(server.getEndpoint(), connection)) {
      server.execute("CREATE DATABASE shop", "CREATE TABLE shop.legacy (id INT) ENGINE = MyISAM");
      GtidSet start = server.getAdmin().readExecutedGtids();
      server.execute("INSERT INTO shop.legacy VALUES (1)");
      DumpClient dump = DumpClient.open(dumpConnection, SourceSession.SERVER_ID, start, false);
      CapturedTransaction captured = new CapturedTransaction(new RecentTableMaps());
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      TransactionMetadata info = null;
      while (info == null) {
        info = dump.readTransaction(bytes, captured);
      }
      var scanned = new BinlogTransaction(info, bytes.toByteArray());
      var inspector = new WriterInspector(session, MysqlVersion.readServerVersion(connection));

      assertThat(captured.lacksXid()).isTrue();
      assertThatThrownBy(() -> RolledBackRows.removeRows(captured, scanned, inspector))
          .isInstanceOf(UnsupportedTransactionException.class)
          .hasMessageContaining("not InnoDB");
    }
  }
}
