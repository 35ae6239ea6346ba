package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.query.RowStream;
import io.tidemark.mysql.query.ScanChunk;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs statements in an empty database and returns what they wrote to the binlog. */
public final class RecordingSession implements AutoCloseable {
  static final String DATABASE = "shop";

  /**
   * Makes the rows of table {@code t} so large that a stream's reader decodes them value by value.
   */
  static final String ADD_PADDING_SQL =
      "ALTER TABLE t ADD padding BLOB DEFAULT (REPEAT('x', 17000)) INVISIBLE";

  private final TestMysqlServer server;
  private final Connection writerConnection;
  private final Connection readerConnection;
  private final Statement statement;
  private final TransactionDecoder decoder = new TransactionDecoder();
  private final CatalogReader catalogReader = new CatalogReader();
  private Catalog catalog = Catalog.EMPTY;

  public RecordingSession(TestMysqlServer server) throws SQLException {
    this.server = server;
    // A new binlog file, so that no rotation falls within a recording.
    server.execute(
        "FLUSH BINARY LOGS",
        "PURGE BINARY LOGS BEFORE NOW()",
        "DROP DATABASE IF EXISTS " + DATABASE,
        "CREATE DATABASE " + DATABASE);
    writerConnection = server.openConnection();
    writerConnection.setCatalog(DATABASE);
    statement = writerConnection.createStatement();
    statement.setEscapeProcessing(false);
    readerConnection = server.openConnection();
    try (Statement setup = readerConnection.createStatement()) {
      setup.execute(TableReader.SESSION_SQL);
    }
  }

  /** Returns the bytes of the events that {@code statements} log. */
  public byte[] recordEvents(String... statements) throws SQLException, IOException {
    String fileName;
    long offset;
    try (ResultSet status = statement.executeQuery("SHOW BINARY LOG STATUS")) {
      status.next();
      fileName = status.getString("File");
      offset = status.getLong("Position");
    }
    for (String sql : statements) {
      statement.execute(sql);
    }
    try (InputStream input = Files.newInputStream(server.getDataDirectory().resolve(fileName))) {
      input.skipNBytes(offset);
      return input.readAllBytes();
    }
  }

  /** Returns the changes that {@code statements} log, and checks that the count pass agrees. */
  List<Change> recordChanges(String... statements) throws SQLException, IOException {
    byte[] events = recordEvents(statements);
    List<Change> changes = decodeChanges(events);
    assertThat(decoder.countChanges(BinlogEventReader.of(events), catalog))
        .isEqualTo(changes.size());
    try (ChangeReader streamed = openStreamedChanges(events)) {
      assertThat(streamed.readAll()).as("changes read from a stream").isEqualTo(changes);
    }
    try (BinlogEventReader reader = BinlogEventReader.of(events)) {
      for (BinlogEvent event = reader.next(); event != null; event = reader.next()) {
        if (event.getType() == EventType.QUERY && !QueryEvent.parse(event).isTransactionControl()) {
          new DdlStatement(QueryEvent.parse(event), catalog).markChanges(catalogReader);
        }
      }
    }
    return changes;
  }

  List<Change> decodeChanges(byte[] events) {
    try (ChangeReader reader = openChanges(events)) {
      return reader.readAll();
    }
  }

  ChangeReader openChanges(byte[] events) {
    return decoder.openChanges(BinlogEventReader.of(events), catalog);
  }

  ChangeReader openStreamedChanges(byte[] events) {
    return decoder.openChanges(BinlogEventReader.of(new ByteArrayInputStream(events)), catalog);
  }

  /** Reads the catalog for later decoding, through its binary form as the log would carry it. */
  Catalog refreshCatalog() throws SQLException {
    catalog = Catalog.fromByteArray(catalogReader.readCatalog(readerConnection).toByteArray());
    catalogReader.clearChanges();
    assertThat(catalog).as("incremental read").isEqualTo(CatalogReader.read(readerConnection));
    return catalog;
  }

  Connection getReaderConnection() {
    return readerConnection;
  }

  TableDescription describeTable(String table) throws SQLException {
    return TableReader.describeTable(readerConnection, new TableName(DATABASE, table));
  }

  List<Row> selectRows(String table) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (RowStream stream = TableReader.openRows(readerConnection, describeTable(table))) {
      for (Row row = stream.next(); row != null; row = stream.next()) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** Scans a table in chunks of {@code chunkSize} rows, and fails if a key repeats. */
  List<Row> scanRows(String table, int chunkSize) throws SQLException {
    TableDescription description = describeTable(table);
    Map<Key, Row> rowsByKey = new LinkedHashMap<>();
    Key cursor = null;
    do {
      ScanChunk chunk =
          TableReader.scanRows(readerConnection, description, cursor, chunkSize, 2000);
      chunk
          .rows()
          .forEach(row -> assertThat(rowsByKey.put(row.getKey(), row)).as("repeated row").isNull());
      cursor = chunk.nextCursor();
    } while (cursor != null);
    return List.copyOf(rowsByKey.values());
  }

  @Override
  public void close() throws SQLException {
    writerConnection.close();
    readerConnection.close();
  }
}
