package io.tidemark.mysql.binlog;

import java.nio.ByteBuffer;

/**
 * Recognizes DDL that commits in InnoDB, unlike a no-op such as a missing table's DROP. Stateless.
 */
public final class AtomicDdl {
  private static final int STATUS_LENGTH_OFFSET = 11;

  // The codes of status variables. MySQL writes all with a lower code before the xid.
  private static final int TIME_ZONE_CODE = 5;
  private static final int CATALOG_CODE = 6;
  private static final int INVOKER_CODE = 11;
  private static final int UPDATED_DATABASES_CODE = 12;
  private static final int DDL_XID_CODE = 17;

  /** The size of each fixed-size status variable, indexed by its code. */
  private static final int[] VALUE_BYTES = {4, 8, 0, 4, 6, 0, 0, 2, 2, 8, 4, 0, 0, 3, 0, 0, 1};

  /** A higher count is followed by no names. */
  private static final int MAX_DATABASE_NAME_COUNT = 16;

  private AtomicDdl() {}

  /** Returns whether the {@link EventType#QUERY} event has the xid of a two-phase commit. */
  public static boolean hasXid(BinlogEvent queryEvent) {
    return queryEvent.parseBody(AtomicDdl::hasXidVariable);
  }

  private static boolean hasXidVariable(ByteBuffer body) {
    body.position(STATUS_LENGTH_OFFSET);
    int statusEnd = Short.toUnsignedInt(body.getShort()) + body.position();
    while (body.position() < statusEnd) {
      int code = Byte.toUnsignedInt(body.get());
      if (code >= DDL_XID_CODE) {
        return code == DDL_XID_CODE;
      }
      switch (code) {
        case TIME_ZONE_CODE, CATALOG_CODE -> skipString(body);
        case INVOKER_CODE -> skipString(skipString(body)); // The user and the host.
        case UPDATED_DATABASES_CODE -> skipDatabaseNames(body);
        default -> body.position(body.position() + VALUE_BYTES[code]);
      }
    }
    return false;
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
