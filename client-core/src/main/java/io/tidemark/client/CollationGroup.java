package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Text keys of one table that a collation may treat as equal, such as 'a' and 'A'. A row's key
 * bytes change only through a delete, so an insert waits for the deletes of the groups that can
 * contain its key. The client does not know the collation, but none equates two printable ASCII
 * strings with different digits. See journal/handler-scheduling.md. Immutable.
 *
 * @param signature the key with only the digits of its text columns, or a {@link Wildcard}
 */
record CollationGroup(TableName table, Object signature) {
  private enum Wildcard {
    ALL_KEYS,
    NON_ASCII_KEYS
  }

  /** Returns the group of the key of {@code event}, or null if that has no collated column. */
  static @Nullable CollationGroup findGroup(ChangeEvent event) {
    if (event.schema() == null || event.key() == null) {
      return null;
    }
    List<Column> columns = event.schema().getPrimaryKeyColumns();
    return columns.stream().anyMatch(column -> column.type().isCollated())
        ? new CollationGroup(event.table(), computeSignature(columns, event.key()))
        : null;
  }

  /** Returns the groups under which a delete of this group is recorded. */
  List<CollationGroup> listContainingGroups() {
    return List.of(this, new CollationGroup(table, Wildcard.ALL_KEYS));
  }

  /** Returns the groups for whose deletes an insert of this group waits. */
  List<CollationGroup> listConflictingGroups() {
    return signature.equals(Wildcard.NON_ASCII_KEYS)
        ? List.of(new CollationGroup(table, Wildcard.ALL_KEYS))
        : List.of(this, new CollationGroup(table, Wildcard.NON_ASCII_KEYS));
  }

  private static Object computeSignature(List<Column> columns, Key key) {
    RowWriter signature = new RowWriter();
    ValueReader reader = key.openReader();
    for (Column column : columns) {
      reader.next();
      if (!column.type().isCollated()) {
        reader.copyValue(signature);
        continue;
      }
      String digits = reader.getKind() == ValueKind.TEXT ? extractDigits(reader.getString()) : null;
      if (digits == null) {
        return Wildcard.NON_ASCII_KEYS;
      }
      signature.writeObject(digits);
    }
    return signature.toKey();
  }

  /** Returns null unless {@code text} is printable ASCII. */
  private static @Nullable String extractDigits(String text) {
    StringBuilder digits = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~') {
        return null;
      }
      if (Character.isDigit(character)) {
        digits.append(character);
      }
    }
    return digits.toString();
  }
}
