package io.tidemark.mysql.binlog.rewrite;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.RowCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.TableMap;
import io.tidemark.mysql.binlog.row.TableMapParser;
import io.tidemark.mysql.binlog.row.TransactionTableMaps;
import io.tidemark.protocol.row.TableName;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The scratch tables through which a repair transaction describes the primary's rows. They exist
 * only on the primary. All but {@link #TARGET} have the columns and primary key of the target
 * table, and their names can have any suffix. A generated invisible primary key must be declared
 * {@code INVISIBLE AUTO_INCREMENT} in them too, because the table map has a flag for it. Stateless.
 */
public final class RepairTables {
  /** Users cannot write to this database, and events exclude it. */
  public static final String DATABASE = "mysql";

  /** An insert of a database name and a table name, in UTF-8, sets the target of later events. */
  public static final String TARGET = "tidemark_repair_target";

  /** An insert deletes the target's row with that primary key, or one equal keyless row. */
  public static final String KEYS = "tidemark_repair_keys";

  /** An insert upserts that row into the target. */
  public static final String ROWS = "tidemark_repair_rows";

  /** Consumers receive its changes as those of the target. Appliers do not. */
  public static final String EVENTS = "tidemark_repair_events";

  /** The purpose of a table in a repair transaction. */
  public enum Role {
    NONE,
    TARGET,
    KEYS,
    ROWS,
    EVENTS
  }

  private RepairTables() {}

  public static Role getRole(TableName table) {
    if (!table.database().equals(DATABASE)) {
      return Role.NONE;
    }
    String name = table.table();
    if (name.startsWith(KEYS)) {
      return Role.KEYS;
    }
    if (name.startsWith(ROWS)) {
      return Role.ROWS;
    }
    if (name.startsWith(EVENTS)) {
      return Role.EVENTS;
    }
    return name.equals(TARGET) ? Role.TARGET : Role.NONE;
  }

  /** Returns the table that {@code rows} inserts into {@link #TARGET}, or else {@code previous}. */
  static @Nullable TableName readTarget(RowCursor rows, @Nullable TableName previous) {
    if (rows.getType() != EventType.WRITE_ROWS
        || getRole(rows.getTable()) != Role.TARGET
        || !rows.nextRow(Long.MAX_VALUE)) {
      return previous;
    }
    RowImage row = Objects.requireNonNull(rows.getAfterImage());
    return new TableName(row.getValue(0).decodeUtf8(), row.getValue(1).decodeUtf8());
  }

  /** Returns the body of a scratch table's map with the name of {@code target}. */
  static byte[] retargetTableMap(TransactionTableMaps.Entry scratch, TableName target) {
    ByteCursor original = new ByteCursor(scratch.event());
    byte[] idAndFlags =
        original.sliceFrom(0).readSlice(TableMap.ID_BYTES + Short.BYTES).toByteArray();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(idAndFlags);
    for (String name : List.of(target.database(), target.table())) {
      byte[] bytes = name.getBytes(UTF_8);
      body.write(bytes.length);
      body.writeBytes(bytes);
      body.write(0);
    }
    TableMapParser.parseTableName(original);
    body.writeBytes(original.toByteArray());
    return body.toByteArray();
  }
}
