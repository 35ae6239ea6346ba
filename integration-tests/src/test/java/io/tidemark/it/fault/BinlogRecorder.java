package io.tidemark.it.fault;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.DeleteRowsEventData;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import io.tidemark.client.ClientConfig;
import io.tidemark.it.fault.FeatureHistory.BinlogTransaction;
import io.tidemark.it.fault.FeatureHistory.Change;
import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Records the transactions that Debezium's binlog client gets when it resumes by GTID. */
final class BinlogRecorder {
  /** The reference keeps the logger, and with it the level, from being collected. */
  private static final Logger CLIENT_LOGGER = Logger.getLogger("com.github.shyiko");

  private static final long CONNECT_TIMEOUT_MS = 2000;
  private static final int FATAL_ERROR_CODE = 1236;

  private final String name;
  private final ClientConfig.MysqlAccount account;
  private final FeatureHistory history;
  private final GtidSet receivedGtids;
  private final Queue<BinlogTransaction> transactions = new ConcurrentLinkedQueue<>();

  BinlogRecorder(
      String name, ClientConfig.MysqlAccount account, FeatureHistory history, String startGtids) {
    CLIENT_LOGGER.setLevel(Level.OFF);
    this.name = name;
    this.account = account;
    this.history = history;
    receivedGtids = new GtidSet(startGtids);
    history.binlogsByReader.put(name, transactions);
  }

  synchronized boolean hasReached(String gtids) {
    return new GtidSet(gtids).isContainedWithin(receivedGtids);
  }

  /** Reads from {@code address} for {@code durationMs}, which can end inside a transaction. */
  void recordTransactions(HostPort address, long durationMs)
      throws IOException, InterruptedException {
    var client =
        new BinaryLogClient(address.host(), address.port(), account.user(), account.password());
    var listener = new ConnectionListener(address);
    client.setSSLMode(SSLMode.REQUIRED);
    client.setUseNonGracefulDisconnect(true);
    client.setKeepAlive(false);
    synchronized (this) {
      client.setGtidSet(receivedGtids.toString());
    }
    client.registerLifecycleListener(listener);
    client.registerEventListener(listener);
    try {
      client.connect(CONNECT_TIMEOUT_MS);
      history.countCase("binlog_connections");
      listener.disconnection.await(durationMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException(e);
    } finally {
      synchronized (this) {
        listener.isClosed = true;
      }
      client.disconnect();
    }
  }

  private final class ConnectionListener extends BinaryLogClient.AbstractLifecycleListener
      implements BinaryLogClient.EventListener {
    private final HostPort address;
    private final CountDownLatch disconnection = new CountDownLatch(1);
    private final Map<Long, String> tablesById = new HashMap<>();
    private BinlogTransaction transaction;
    private boolean isClosed;

    ConnectionListener(HostPort address) {
      this.address = address;
    }

    @Override
    public void onEvent(Event event) {
      EventData data = event.getData();
      if (data instanceof GtidEventData gtid) {
        transaction = new BinlogTransaction(gtid.getMySqlGtid().toString(), new ArrayList<>());
      } else if (data instanceof TableMapEventData table) {
        tablesById.put(table.getTableId(), table.getDatabase() + "." + table.getTable());
      } else if (data instanceof WriteRowsEventData rows) {
        rows.getRows().forEach(row -> addChange(rows.getTableId(), "c", null, row));
      } else if (data instanceof UpdateRowsEventData rows) {
        rows.getRows()
            .forEach(row -> addChange(rows.getTableId(), "u", row.getKey(), row.getValue()));
      } else if (data instanceof DeleteRowsEventData rows) {
        rows.getRows().forEach(row -> addChange(rows.getTableId(), "d", row, null));
      } else if (data instanceof XidEventData) {
        completeTransaction();
      } else if (data instanceof QueryEventData query && !query.getSql().equals("BEGIN")) {
        if (query.getSql().contains(FeatureWriters.ORDERS)) {
          transaction.changes().add(Change.forDdl(query.getSql()));
        }
        completeTransaction();
      }
    }

    /** A node that has been cloned lacks older transactions, and the reader tries another. */
    @Override
    public void onCommunicationFailure(BinaryLogClient client, Exception failure) {
      if (failure instanceof ServerException error && error.getErrorCode() == FATAL_ERROR_CODE) {
        if (error.getMessage().contains("purged required binary logs")) {
          history.countCase("binlog_purged_positions");
        } else {
          history.permanentErrors.add("%s from %s: %s".formatted(name, address, error));
        }
      }
    }

    @Override
    public void onEventDeserializationFailure(BinaryLogClient client, Exception failure) {
      synchronized (BinlogRecorder.this) {
        if (!isClosed) {
          history.permanentErrors.add("%s from %s: %s".formatted(name, address, failure));
        }
      }
    }

    @Override
    public void onDisconnect(BinaryLogClient client) {
      disconnection.countDown();
    }

    private void completeTransaction() {
      synchronized (BinlogRecorder.this) {
        if (!isClosed) {
          transactions.add(transaction);
          receivedGtids.add(transaction.gtid());
        }
      }
    }

    private void addChange(
        long tableId, String operation, Serializable[] before, Serializable[] after) {
      if (FeatureWriters.ORDERS.equals(tablesById.get(tableId))) {
        long id = (Integer) (after == null ? before : after)[0];
        transaction.changes().add(new Change(operation, id, convertRow(before), convertRow(after)));
      }
    }

    private Map<String, String> convertRow(Serializable[] row) {
      if (row == null) {
        return null;
      }
      Map<String, String> values = new HashMap<>();
      for (int index = 0; index < FeatureWriters.COLUMNS.size(); index++) {
        values.put(
            FeatureWriters.COLUMNS.get(index),
            row[index] instanceof byte[] bytes
                ? new String(bytes, StandardCharsets.UTF_8)
                : String.valueOf(row[index]));
      }
      return history.internRow(values, List.of());
    }
  }
}
