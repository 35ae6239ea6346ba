package io.tidemark.server.security;

import java.util.Comparator;
import java.util.regex.Pattern;

/**
 * The rates that one API key may use on each node and gateway. Immutable.
 *
 * @param keyId the key's hash, or {@code default} for the built-in key
 * @param version decides between two quotas of one key: the higher one applies
 * @param readsPerSecond row keys and conditions; 0 for no limit
 * @param bytesPerSecond bytes of events and results; 0 for no limit
 */
public record KeyQuota(String keyId, long version, long readsPerSecond, long bytesPerSecond) {
  /** Below this rate, heartbeats alone could use up a quota. */
  public static final long MIN_BYTES_PER_SECOND = 64 << 10;

  /** A total order, so that all shards select the same of two concurrent quotas. */
  public static final Comparator<KeyQuota> PRECEDENCE =
      Comparator.comparingLong(KeyQuota::version)
          .thenComparingLong(KeyQuota::readsPerSecond)
          .thenComparingLong(KeyQuota::bytesPerSecond);

  private static final Pattern KEY_ID = Pattern.compile("[0-9a-f]{64}|" + ApiKeys.DEFAULT_KEY_NAME);

  /** The quota of a key that has none. */
  public static final KeyQuota UNLIMITED = new KeyQuota(ApiKeys.DEFAULT_KEY_NAME, 0, 0, 0);

  /** Throws {@link IllegalArgumentException} for an invalid value. */
  public KeyQuota {
    if (keyId == null || !KEY_ID.matcher(keyId).matches()) {
      throw new IllegalArgumentException("key_id must be a key's sha256 or 'default'");
    }
    if (version < 0 || version > Long.MAX_VALUE / 2) {
      throw new IllegalArgumentException("version is " + version + "; expected 0 to 2^62");
    }
    if (readsPerSecond < 0) {
      throw new IllegalArgumentException(
          "reads per second is " + readsPerSecond + "; expected 0 for no limit, or more");
    }
    if (bytesPerSecond != 0 && bytesPerSecond < MIN_BYTES_PER_SECOND) {
      throw new IllegalArgumentException(
          "bytes per second is %d; expected 0 for no limit, or at least %d"
              .formatted(bytesPerSecond, MIN_BYTES_PER_SECOND));
    }
  }
}
