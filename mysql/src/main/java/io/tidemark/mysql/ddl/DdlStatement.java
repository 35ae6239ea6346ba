package io.tidemark.mysql.ddl;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.StatementDecoder;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.util.List;

/**
 * The decoded statement of a DDL transaction. Immutable.
 *
 * @param tables the tables of the statement's events, under their old and new names
 */
public record DdlStatement(Gtid gtid, String sql, long sqlMode, List<TableName> tables) {
  /**
   * Decodes {@code transaction}, whose bytes may end after its statement.
   *
   * @throws BinlogFormatException if the statement is truncated or cannot be decoded
   */
  public static DdlStatement parse(BinlogTransaction transaction, Catalog catalog) {
    try (BinlogEventReader events = BinlogEventReader.of(transaction.bytes())) {
      QueryEvent query = QueryEvent.parse(events.readNextQuery());
      if (query.isTransactionControl()) {
        query = QueryEvent.parse(events.readNextQuery()); // BEGIN precedes CREATE TABLE ... SELECT.
      }
      String sql = query.decodeStatement();
      List<Change> changes =
          StatementDecoder.decodeStatement(sql, query.getSqlMode(), query.getDatabase(), catalog);
      return new DdlStatement(
          transaction.info().gtid(),
          sql,
          query.getSqlMode(),
          changes.stream().map(Change::table).toList());
    } catch (IllegalArgumentException e) {
      throw new BinlogFormatException("Cannot decode a DDL statement: " + e.getMessage(), e);
    }
  }

  public boolean isOptimizeTable() {
    return createTokenizer().acceptKeyword("OPTIMIZE");
  }

  SqlTokenizer createTokenizer() {
    return new SqlTokenizer(sql, sqlMode);
  }
}
