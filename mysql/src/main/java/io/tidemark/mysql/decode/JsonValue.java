package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.row.ByteCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value in MySQL's binary JSON format. A container is parsed one level at a time, and keeps its
 * members only once they are modified, so that a large document needs no tree. Not thread-safe.
 */
final class JsonValue {
  static final int SMALL_OBJECT = 0;
  static final int LARGE_OBJECT = 1;
  static final int SMALL_ARRAY = 2;
  static final int LARGE_ARRAY = 3;
  static final int LITERAL = 4;
  static final int INT16 = 5;
  static final int UINT16 = 6;
  static final int INT32 = 7;
  static final int UINT32 = 8;
  static final int INT64 = 9;
  static final int UINT64 = 10;
  static final int DOUBLE = 11;
  static final int STRING = 12;
  static final int OPAQUE = 15;

  private static final byte[] NO_KEY = {};

  /** An object's member with its UTF-8 key, or an array's element with an empty key. */
  record Member(byte[] key, JsonValue value) {
    Member(JsonValue value) {
      this(NO_KEY, value);
    }
  }

  private final int type;
  private final ByteCursor data;
  private @Nullable List<Member> modifiedMembers;

  private JsonValue(int type, ByteCursor data) {
    this.type = type;
    this.data = data;
  }

  /** Parses a column value. MySQL reads an empty value as the JSON literal null. */
  static JsonValue parseDocument(ByteCursor document) {
    return document.hasRemaining()
        ? new JsonValue(document.readByte(), document.sliceFrom(0))
        : new JsonValue(LITERAL, new ByteCursor(new byte[1], 0, 1));
  }

  int getType() {
    return type;
  }

  /** Returns a new cursor at the start of the value, which may extend past its end. */
  ByteCursor openData() {
    return data.sliceFrom(0);
  }

  boolean isObject() {
    return type == SMALL_OBJECT || type == LARGE_OBJECT;
  }

  boolean isArray() {
    return type == SMALL_ARRAY || type == LARGE_ARRAY;
  }

  boolean isContainer() {
    return isObject() || isArray();
  }

  int getMemberCount() {
    if (modifiedMembers != null) {
      return modifiedMembers.size();
    }
    long memberCount = openData().readLittleEndian(getOffsetBytes());
    if (memberCount > data.getRemaining()) {
      throw new IllegalArgumentException("JSON member count " + memberCount + " exceeds the size");
    }
    return (int) memberCount;
  }

  /**
   * Returns a member of a container. A container holds its member count, its size, an (offset,
   * length) entry for each key, a (type, offset or inline value) entry for each value, and then the
   * keys and values, with gaps where it was updated in place.
   */
  Member getMember(int index) {
    if (modifiedMembers != null) {
      return modifiedMembers.get(index);
    }
    int offsetBytes = getOffsetBytes();
    long headerBytes = 2L * offsetBytes;
    long keyEntryBytes = isObject() ? offsetBytes + Short.BYTES : 0;
    long valueEntriesOffset = headerBytes + keyEntryBytes * getMemberCount();
    JsonValue value = readValue(data.sliceFrom(valueEntriesOffset + (1L + offsetBytes) * index));
    if (isArray()) {
      return new Member(value);
    }
    ByteCursor keyEntry = data.sliceFrom(headerBytes + keyEntryBytes * index);
    ByteCursor key = data.sliceFrom(keyEntry.readLittleEndian(offsetBytes));
    return new Member(key.readSlice(keyEntry.readLittleEndian(Short.BYTES)).toByteArray(), value);
  }

  /** Returns the members of a container as a list whose modifications change this value. */
  List<Member> getMutableMembers() {
    if (modifiedMembers == null) {
      List<Member> members = new ArrayList<>();
      for (int index = 0; index < getMemberCount(); index++) {
        members.add(getMember(index));
      }
      modifiedMembers = members;
    }
    return modifiedMembers;
  }

  private JsonValue readValue(ByteCursor entry) {
    int valueType = entry.readByte();
    int offsetBytes = getOffsetBytes();
    int lastInlineType = offsetBytes == Integer.BYTES ? UINT32 : UINT16;
    boolean isInline = valueType >= LITERAL && valueType <= lastInlineType;
    return new JsonValue(
        valueType, isInline ? entry : data.sliceFrom(entry.readLittleEndian(offsetBytes)));
  }

  private int getOffsetBytes() {
    return type == LARGE_OBJECT || type == LARGE_ARRAY ? Integer.BYTES : Short.BYTES;
  }
}
