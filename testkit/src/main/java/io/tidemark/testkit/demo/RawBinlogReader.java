package io.tidemark.testkit.demo;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.load.Tasks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Reads order changes from a primary's binlog, as conventional change-capture tools do, and passes
 * them to consumers. It acknowledges nothing. Thread-safe.
 */
public final class RawBinlogReader implements AutoCloseable {
  private static final int SERVER_ID = 0x7DE3_0001;

  private final DumpClient dump;
  private final Future<?> task;
  private volatile boolean isStopRequested;

  /** Starts at the current end of the binlog. {@code primary} needs {@code REPLICATION SLAVE}. */
  public RawBinlogReader(
      MysqlEndpoint primary, TableName orders, List<SqlReadBackConsumer> consumers)
      throws SQLException, IOException {
    GtidSet executed;
    try (Connection connection = primary.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@GLOBAL.gtid_executed")) {
      result.next();
      executed = GtidSet.parse(result.getString(1));
    }
    dump = DumpClient.open(primary.openConnection(), SERVER_ID, executed, false);
    task =
        Tasks.startTask(
            "raw-binlog",
            () -> {
              readChanges(orders, consumers);
              return orders;
            });
  }

  /** Waits until the binlog is read to its end, and throws if reading failed. */
  public void awaitEnd() throws IOException, InterruptedException {
    isStopRequested = true;
    Tasks.awaitResult(task);
  }

  @Override
  public void close() throws SQLException {
    dump.close();
  }

  private void readChanges(TableName orders, List<SqlReadBackConsumer> consumers)
      throws IOException {
    TransactionDecoder decoder = new TransactionDecoder();
    while (true) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      if (dump.readTransaction(bytes) == null) {
        if (isStopRequested) {
          return;
        }
        continue;
      }
      try (ChangeReader changes =
          decoder.openChanges(BinlogEventReader.of(bytes.toByteArray()), Catalog.EMPTY)) {
        for (Change change = changes.next(); change != null; change = changes.next()) {
          Row order = change.after();
          if (order != null && order.getSchema().getTable().equals(orders)) {
            consumers.forEach(consumer -> consumer.scheduleReadBack(order));
          }
        }
      }
    }
  }
}
