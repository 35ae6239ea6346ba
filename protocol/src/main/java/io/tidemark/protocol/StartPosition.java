package io.tidemark.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription to one shard starts. {@code toString()} returns the text that {@link #parse}
 * and the HTTP parameter {@code from} accept. Immutable and thread-safe.
 */
public sealed interface StartPosition {
  /** Starts at the first retained event. */
  static StartPosition earliest() {
    return Named.EARLIEST;
  }

  /** Starts after the newest event. */
  static StartPosition latest() {
    return Named.LATEST;
  }

  /** Delivers the existing rows, then continues with the stream. */
  static StartPosition snapshot() {
    return Named.SNAPSHOT;
  }

  /**
   * Delivers the existing rows and every event after {@code token}. Unlike {@link #snapshot()}, it
   * includes the deletes that a sink at {@code token} lacks.
   */
  static StartPosition snapshotAfter(Token token) {
    return after(new SnapshotCursor(token, new byte[0]));
  }

  /** Resumes after the event of {@code token}, with the rest of its snapshot if it has one. */
  static StartPosition after(Token token) {
    return token.cursor() == null ? new AfterToken(token) : new AfterCursor(token.cursor());
  }

  /** Resumes an unfinished snapshot. */
  static StartPosition after(SnapshotCursor cursor) {
    return new AfterCursor(cursor);
  }

  /**
   * Parses {@code earliest}, {@code latest}, {@code snapshot}, a token or a snapshot cursor.
   *
   * @throws TidemarkException with {@link ErrorCode#INVALID_TOKEN} for any other text
   */
  static StartPosition parse(String text) {
    for (Named named : Named.values()) {
      if (named.toString().equals(text)) {
        return named;
      }
    }
    if (text.startsWith(Token.PREFIX)) {
      return after(Token.parse(text));
    }
    if (text.startsWith(SnapshotCursor.PREFIX)) {
      return after(SnapshotCursor.parse(text));
    }
    throw TidemarkException.of(
        ErrorCode.INVALID_TOKEN,
        "a position must be earliest, latest, snapshot, a token or a snapshot cursor");
  }

  /** Returns the token after which the log resumes, or null for a {@link Named} position. */
  @Nullable Token getLogToken();

  /** A start position that applies to any shard. */
  enum Named implements StartPosition {
    EARLIEST,
    LATEST,
    SNAPSHOT;

    @Override
    public @Nullable Token getLogToken() {
      return null;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Resumes the stream after {@code token}. */
  record AfterToken(Token token) implements StartPosition {
    @Override
    public Token getLogToken() {
      return token;
    }

    @Override
    public String toString() {
      return token.toString();
    }
  }

  /** Resumes a snapshot after {@code cursor}. */
  record AfterCursor(SnapshotCursor cursor) implements StartPosition {
    @Override
    public Token getLogToken() {
      return cursor.getLogToken();
    }

    @Override
    public String toString() {
      return cursor.toString();
    }
  }
}
