package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text keys of one table that a collation may treat as equal, such as 'a' and 'A'. A row's key
 * bytes change only through a delete, so an insert waits for the deletes of the groups that can
 * contain its key. Printable ASCII under a common collation is compared without its case and
 * trailing spaces. Other text is compared only by the characters that no collation of MySQL ignores
 * or equates with another. See journal/bugs/failing-text-key.md. Immutable.
 *
 * @param signature the key with only those characters in its text columns, or a {@link Wildcard}
 * @param subgroup the folded ASCII key, or a {@link Wildcard} within {@code signature}
 */
record CollationGroup(TableName table, Object signature, Object subgroup) {
  private enum Wildcard {
    ALL_KEYS,
    UNVERIFIED_KEYS
  }

  /** The characters that {@code CollationGroupIT} has compared under every collation. */
  private static final Pattern VERIFIED_TEXT =
      Pattern.compile("[[ -~][[À-ſΆ-ώЀ-ӿא-תء-يḀ-ỹぁ-ヿ一-龥]&&\\p{L}&&[^ÐðÞþĆćĐđĢģĶķĻļĽľĿŀŁłŔŕŖŗ]]]*");

  /** All but the digits, ideographs and lower-case consonants that every collation keeps apart. */
  private static final Pattern AMBIGUOUS_CHARACTERS =
      Pattern.compile("[^0-9bcdfgklpqrtxβγδζθκλμνξπρτφχψбвджзлмнпрстфхцчшщ一-龥]+");

  private static final Pattern PRINTABLE_ASCII = Pattern.compile("[ -~]*");

  /** Returns the group of the key of {@code event}, or null if that has no collated column. */
  static @Nullable CollationGroup findGroup(ChangeEvent event) {
    if (event.schema() == null || event.key() == null) {
      return null;
    }
    List<Column> columns = event.schema().getPrimaryKeyColumns();
    if (columns.stream().noneMatch(column -> column.type().isCollated())) {
      return null;
    }
    return new CollationGroup(
        event.table(),
        computeSignature(columns, event.key(), CollationGroup::foldText),
        event.schema().hasCommonKeyCollations()
            ? computeSignature(columns, event.key(), CollationGroup::foldAscii)
            : Wildcard.UNVERIFIED_KEYS);
  }

  /** Returns the groups under which a delete of this group is recorded. */
  List<CollationGroup> listContainingGroups() {
    return List.of(this, createWholeGroup(signature), createWholeGroup(Wildcard.ALL_KEYS));
  }

  /** Returns the groups for whose deletes an insert of this group waits. */
  List<CollationGroup> listConflictingGroups() {
    if (signature.equals(Wildcard.UNVERIFIED_KEYS)) {
      return List.of(createWholeGroup(Wildcard.ALL_KEYS));
    }
    CollationGroup unverified = createWholeGroup(Wildcard.UNVERIFIED_KEYS);
    return subgroup.equals(Wildcard.UNVERIFIED_KEYS)
        ? List.of(createWholeGroup(signature), unverified)
        : List.of(this, new CollationGroup(table, signature, Wildcard.UNVERIFIED_KEYS), unverified);
  }

  private CollationGroup createWholeGroup(Object groupSignature) {
    return new CollationGroup(table, groupSignature, Wildcard.ALL_KEYS);
  }

  private static Object computeSignature(
      List<Column> columns, Key key, Function<String, @Nullable String> fold) {
    RowWriter signature = new RowWriter();
    ValueReader reader = key.openReader();
    for (Column column : columns) {
      reader.next();
      if (!column.type().isCollated()) {
        reader.copyValue(signature);
        continue;
      }
      String text = reader.getKind() == ValueKind.TEXT ? fold.apply(reader.getString()) : null;
      if (text == null) {
        return Wildcard.UNVERIFIED_KEYS;
      }
      signature.writeObject(text);
    }
    return signature.toKey();
  }

  private static @Nullable String foldAscii(String text) {
    return PRINTABLE_ASCII.matcher(text).matches()
        ? text.stripTrailing().toLowerCase(Locale.ROOT)
        : null;
  }

  /** Returns equal results for texts that any collation equates, or null if that is not known. */
  static @Nullable String foldText(String text) {
    if (!VERIFIED_TEXT.matcher(text).matches()) {
      return null;
    }
    String decomposed = Normalizer.normalize(text, Normalizer.Form.NFD).toLowerCase(Locale.ROOT);
    return AMBIGUOUS_CHARACTERS.matcher(decomposed).replaceAll("");
  }
}
