package io.tidemark.mysql.binlog;

import java.nio.ByteBuffer;

/** Locates the status variables in the body of a query event. Immutable. */
final class StatusVariables {
  static final int LENGTH_OFFSET = 11;
  static final int START_OFFSET = LENGTH_OFFSET + Short.BYTES;

  static final int OPTIONS = 0;
  static final int SQL_MODE = 1;
  static final int CHARSET = 4;
  static final int TIME_ZONE = 5;
  static final int LOCALE = 7;
  static final int EXPLICIT_TIMESTAMP_DEFAULTS = 16;

  /** MySQL writes all variables with a lower code before this one. */
  static final int DDL_XID = 17;

  private static final int CATALOG = 6;
  private static final int INVOKER = 11;
  private static final int UPDATED_DATABASES = 12;

  /** The size of each fixed-size variable, indexed by its code. */
  private static final int[] VALUE_BYTES = {4, 8, 0, 4, 6, 0, 0, 2, 2, 8, 4, 0, 0, 3, 0, 0, 1, 8};

  /** A higher count is followed by no names. */
  private static final int MAX_DATABASE_NAME_COUNT = 16;

  private final int[] offsetsByCode = new int[DDL_XID + 1];

  /** Parses {@code body}, and leaves its position after the last variable. */
  StatusVariables(ByteBuffer body) {
    int endOffset = START_OFFSET + Short.toUnsignedInt(body.getShort(LENGTH_OFFSET));
    body.position(START_OFFSET);
    while (body.position() < endOffset) {
      int code = Byte.toUnsignedInt(body.get());
      if (code > DDL_XID) {
        break;
      }
      offsetsByCode[code] = body.position();
      switch (code) {
        case TIME_ZONE, CATALOG -> skipString(body);
        case INVOKER -> skipString(skipString(body)); // The user and the host.
        case UPDATED_DATABASES -> skipDatabaseNames(body);
        default -> body.position(body.position() + VALUE_BYTES[code]);
      }
    }
    body.position(endOffset);
  }

  /**
   * Returns the offset in the body of the value of the variable {@code code}, or 0 if it is absent.
   */
  int getOffset(int code) {
    return offsetsByCode[code];
  }

  private static ByteBuffer skipString(ByteBuffer body) {
    return body.position(Byte.toUnsignedInt(body.get()) + body.position());
  }

  private static void skipDatabaseNames(ByteBuffer body) {
    int remainingCount = Byte.toUnsignedInt(body.get());
    while (remainingCount > 0 && remainingCount <= MAX_DATABASE_NAME_COUNT) {
      if (body.get() == 0) {
        remainingCount--;
      }
    }
  }
}
