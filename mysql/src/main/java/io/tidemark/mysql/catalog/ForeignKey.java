package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;

/**
 * A foreign key whose actions can change child rows without row events. Immutable.
 *
 * @param childColumns the child table with only its foreign key columns, and no primary key
 * @param parentColumnNames the referenced columns, aligned with {@code childColumns}
 */
public record ForeignKey(
    TableSchema childColumns,
    TableName parentTable,
    List<String> parentColumnNames,
    ReferentialAction deleteAction,
    ReferentialAction updateAction) {

  public ForeignKey {
    parentColumnNames = List.copyOf(parentColumnNames);
    if (parentColumnNames.size() != childColumns.getColumnCount()) {
      throw new IllegalArgumentException(
          "parentColumnNames " + parentColumnNames + " do not match " + childColumns);
    }
  }

  /** Returns the table whose rows the actions change. */
  public TableName getChildTable() {
    return childColumns.getTable();
  }
}
