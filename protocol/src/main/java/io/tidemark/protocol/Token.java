package io.tidemark.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one event, or the end of one transaction, in a shard's committed log. Tokens are equal
 * on every copy and after every failover. Within a shard, {@link #compareTo} and the string order
 * of {@link #toString()} are both commit order. Immutable and thread-safe.
 *
 * @param historyId changes when the shard is restored or its log forks; later ones are greater as
 *     unsigned numbers
 * @param shard the shard number, from 0 to {@link #MAX_SHARD}
 * @param position the transaction's number in the log; 0 precedes the first transaction
 * @param index the event's zero-based index in its transaction, or {@link #END_INDEX}
 * @param cursor where a subscription resumes after this token, if it was delivered during a
 *     snapshot. Comparisons ignore it
 */
public record Token(
    long historyId, int shard, long position, int index, @Nullable SnapshotCursor cursor)
    implements Comparable<Token> {
  /** The reserved index that follows every event of a position. */
  public static final int END_INDEX = Integer.MAX_VALUE;

  /** The highest shard number. */
  public static final int MAX_SHARD = 0xffff;

  static final String PREFIX = "t1";
  static final int BYTES = 22;
  private static final int TEXT_LENGTH = PREFIX.length() + 2 * (BYTES + Integer.BYTES);
  private static final ChecksummedText TEXT_FORMAT = new ChecksummedText(PREFIX, "token");

  /** Rejects out-of-range components with {@link IllegalArgumentException}. */
  public Token {
    if (shard < 0 || shard > MAX_SHARD || position < 0 || index < 0) {
      throw new IllegalArgumentException(
          "token component out of range: shard=%d, position=%d, index=%d"
              .formatted(shard, position, index));
    }
  }

  /** Creates a token outside a snapshot. */
  public Token(long historyId, int shard, long position, int index) {
    this(historyId, shard, position, index, null);
  }

  /** Returns this token with {@code newCursor}. */
  public Token withCursor(@Nullable SnapshotCursor newCursor) {
    return new Token(historyId, shard, position, index, newCursor);
  }

  /** Returns the token that follows every event of {@code position}. */
  public static Token endOf(long historyId, int shard, long position) {
    return new Token(historyId, shard, position, END_INDEX);
  }

  /**
   * Parses the result of {@link #toString()}.
   *
   * @throws TidemarkException with {@link ErrorCode#INVALID_TOKEN} if {@code text} is malformed
   */
  public static Token parse(String text) {
    if (text.startsWith(SnapshotCursor.PREFIX, TEXT_LENGTH)) {
      return parse(text.substring(0, TEXT_LENGTH))
          .withCursor(SnapshotCursor.parse(text.substring(TEXT_LENGTH)));
    }
    return TEXT_FORMAT.decode(text, Token::readFrom);
  }

  /** Returns whether this token follows every event of its position. */
  public boolean isEndOfPosition() {
    return index == END_INDEX;
  }

  /**
   * Returns whether this token follows {@code other}. A later history follows an earlier one.
   *
   * @throws IllegalArgumentException if the shards differ, because shards have no common order
   */
  public boolean isAfter(Token other) {
    if (shard != other.shard) {
      throw new IllegalArgumentException(
          "tokens of shards %d and %d have no order".formatted(shard, other.shard));
    }
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Token other) {
    if (shard != other.shard) {
      return Integer.compare(shard, other.shard);
    }
    if (historyId != other.historyId) {
      return Long.compareUnsigned(historyId, other.historyId);
    }
    return position != other.position
        ? Long.compare(position, other.position)
        : Integer.compare(index, other.index);
  }

  /** Returns the opaque, URL-safe, lower-case text form. */
  @Override
  public String toString() {
    String text = TEXT_FORMAT.encode(BYTES, this::writeTo);
    return cursor == null ? text : text + cursor;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Token token && compareTo(token) == 0;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * Long.hashCode(historyId ^ position) + shard) + index;
  }

  void writeTo(ByteBuffer output) {
    output.putShort((short) shard).putLong(historyId).putLong(position).putInt(index);
  }

  static Token readFrom(ByteBuffer input) {
    int shard = Short.toUnsignedInt(input.getShort());
    return new Token(input.getLong(), shard, input.getLong(), input.getInt());
  }
}
