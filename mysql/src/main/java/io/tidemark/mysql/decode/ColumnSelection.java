package io.tidemark.mysql.decode;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The columns that a {@link ChangeReader} converts; the others become NULL. They always include the
 * primary key and the columns that foreign keys reference, so keys and cascades stay complete.
 * Immutable.
 *
 * @param columnNames further columns, of any table that has them
 * @param includesAfterImages whether after images keep all columns
 */
public record ColumnSelection(List<String> columnNames, boolean includesAfterImages) {
  /** Returns the indexes of the columns of {@code schema} that are not selected. */
  BitSet findOmittedColumns(TableSchema schema, Catalog catalog) {
    List<String> names = new ArrayList<>(columnNames);
    catalog
        .getReferencingKeys(schema.getTable())
        .forEach(key -> names.addAll(key.parentColumnNames()));
    BitSet omittedColumns = new BitSet();
    omittedColumns.set(0, schema.getColumnCount());
    schema.getPrimaryKeyIndexes().forEach(omittedColumns::clear);
    names.stream()
        .mapToInt(schema::findColumnIndex)
        .filter(index -> index >= 0)
        .forEach(omittedColumns::clear);
    return omittedColumns;
  }
}
