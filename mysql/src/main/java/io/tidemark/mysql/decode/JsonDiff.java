package io.tidemark.mysql.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.decode.JsonValue.Member;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies the modifications that {@code binlog_row_value_options=PARTIAL_JSON} logs. */
final class JsonDiff {
  private static final int REPLACE = 0;
  private static final int INSERT = 1;
  private static final int REMOVE = 2;

  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final Pattern PATH_LEG =
      Pattern.compile(
          "\\.(?<key>\"(?:[^\"\\\\]++|\\\\.)*+\"|[^.\\[\"]+)"
              + "|\\[(?:(?<index>\\d+)|last(?:-(?<distance>\\d+))?)]");

  /** The order in which MySQL stores and prints the members of an object. */
  private static final Comparator<Member> KEY_ORDER =
      Comparator.<Member>comparingInt(member -> member.key().length)
          .thenComparing(Member::key, Arrays::compareUnsigned);

  private JsonDiff() {}

  /** Returns {@code document} after the (operation, path, value) entries of {@code diffs}. */
  static JsonValue applyDiffs(ByteCursor document, ByteCursor diffs) {
    JsonValue root = JsonValue.parseDocument(document);
    while (diffs.hasRemaining()) {
      int operation = diffs.readByte();
      String path = diffs.readPackedSlice().decodeUtf8();
      Matcher leg = PATH_LEG.matcher(path);
      JsonValue parent = findParent(root, path, leg);
      List<Member> members = parent.getMutableMembers();
      int index = findMember(parent, leg);
      if (operation == REMOVE && index >= 0) {
        members.remove(index);
      } else if (operation == REPLACE && index >= 0) {
        members.set(index, readMember(leg, diffs));
      } else if (operation == INSERT && (index < 0 || parent.isArray())) {
        members.add(index < 0 ? ~index : index, readMember(leg, diffs));
      } else {
        throw new IllegalArgumentException(
            "JSON diff operation " + operation + " does not apply at path " + path);
      }
    }
    return root;
  }

  /** Returns the container of the value at {@code path}, and leaves {@code leg} on the last leg. */
  private static JsonValue findParent(JsonValue root, String path, Matcher leg) {
    JsonValue parent = root;
    int position = 1;
    while (path.startsWith("$")
        && leg.region(position, path.length()).lookingAt()
        && (leg.group("key") == null ? parent.isArray() : parent.isObject())) {
      position = leg.end();
      if (position == path.length()) {
        return parent;
      }
      int index = findMember(parent, leg);
      if (index < 0) {
        break;
      }
      parent = parent.getMutableMembers().get(index).value();
    }
    throw new IllegalArgumentException("JSON diff path " + path + " does not match the document");
  }

  /**
   * Returns the index of the member that {@code leg} names, or the complement of its insertion
   * index.
   */
  private static int findMember(JsonValue container, Matcher leg) {
    List<Member> members = container.getMutableMembers();
    if (container.isObject()) {
      return Collections.binarySearch(members, createMember(leg, container), KEY_ORDER);
    }
    long index;
    if (leg.group("index") != null) {
      index = Long.parseLong(leg.group("index"));
    } else {
      String distance = leg.group("distance");
      index = members.size() - 1L - (distance == null ? 0 : Long.parseLong(distance));
    }
    return index < 0 ? ~0 : index >= members.size() ? ~members.size() : (int) index;
  }

  private static Member readMember(Matcher leg, ByteCursor diffs) {
    return createMember(leg, JsonValue.parseDocument(diffs.readPackedSlice()));
  }

  private static Member createMember(Matcher leg, JsonValue value) {
    String key = leg.group("key");
    if (key == null) {
      return new Member(value);
    }
    return new Member((key.startsWith("\"") ? unquoteKey(key) : key).getBytes(UTF_8), value);
  }

  private static String unquoteKey(String quotedKey) {
    try (JsonParser parser = JSON_FACTORY.createParser(quotedKey)) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed key " + quotedKey + " in a JSON diff path", e);
    }
  }
}
