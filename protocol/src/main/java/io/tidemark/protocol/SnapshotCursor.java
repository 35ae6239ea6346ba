package io.tidemark.protocol;

import java.util.Arrays;

/** The resume point of an unfinished snapshot of one shard. Immutable and thread-safe. */
public final class SnapshotCursor {
  static final String PREFIX = "c1";
  private static final ChecksummedText TEXT_FORMAT = new ChecksummedText(PREFIX, "snapshot cursor");

  private final Token logToken;
  private final byte[] scanState;

  /**
   * Creates a cursor.
   *
   * @param logToken the log is delivered up to and including this token
   * @param scanState the server's encoding of the table and key after which the scan continues
   */
  public SnapshotCursor(Token logToken, byte[] scanState) {
    this.logToken = logToken.withCursor(null);
    this.scanState = scanState.clone();
  }

  /**
   * Parses the result of {@link #toString()}.
   *
   * @throws TidemarkException with {@link ErrorCode#INVALID_TOKEN} if {@code text} is malformed
   */
  public static SnapshotCursor parse(String text) {
    return TEXT_FORMAT.decode(
        text,
        input -> {
          Token logToken = Token.readFrom(input);
          byte[] scanState = new byte[input.remaining()];
          input.get(scanState);
          return new SnapshotCursor(logToken, scanState);
        });
  }

  /** Returns the token up to which the log is delivered. */
  public Token getLogToken() {
    return logToken;
  }

  /** Returns a copy of the scan state, which is opaque to applications. */
  public byte[] getScanState() {
    return scanState.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SnapshotCursor cursor
        && logToken.equals(cursor.logToken)
        && Arrays.equals(scanState, cursor.scanState);
  }

  @Override
  public int hashCode() {
    return 31 * logToken.hashCode() + Arrays.hashCode(scanState);
  }

  /** Returns the opaque, URL-safe, lower-case text form. */
  @Override
  public String toString() {
    return TEXT_FORMAT.encode(
        Token.BYTES + scanState.length,
        output -> {
          logToken.writeTo(output);
          output.put(scanState);
        });
  }
}
