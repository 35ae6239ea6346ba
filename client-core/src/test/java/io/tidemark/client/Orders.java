package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;

/** The table and events of the client's tests. */
public final class Orders {
  public static final TableName TABLE = new TableName("shop", "orders");
  public static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          List.of(Column.of("id", ColumnType.BIGINT), Column.of("status", ColumnType.TEXT)),
          List.of(0));

  private Orders() {}

  public static ChangeEvent createEvent(int shard, long position, long id) {
    return new ChangeEvent(
        new Token(1, shard, position, 0),
        Operation.CREATE,
        TABLE,
        SCHEMA,
        Key.of(id),
        null,
        Row.of(SCHEMA, id, "NEW"),
        null,
        new TransactionInfo("uuid:" + position, 0, 1));
  }
}
