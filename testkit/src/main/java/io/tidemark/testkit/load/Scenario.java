package io.tidemark.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * The options of a run that make its reads miss the row cache. The constructor rejects invalid
 * values with {@link IllegalArgumentException}. Immutable.
 *
 * @param resumedConsumerCount the last consumers, which stop at evenly spread times of the warm-up
 *     and resume when it ends, each with an API key of its own
 * @param coldReadInterval a cold read follows the events of one in this many transactions
 */
public record Scenario(int resumedConsumerCount, int coldReadInterval) {
  /** No consumer stops, and cold reads, if any, follow every event. */
  public static final Scenario DEFAULT = new Scenario(0, 1);

  /** Validates the fields. */
  public Scenario {
    LoadSettings.checkRange("the number of resumed consumers", resumedConsumerCount, 0, 1_000);
    LoadSettings.checkRange("the cold read interval", coldReadInterval, 1, 1_000_000);
  }

  /**
   * Returns the API key of a resumed consumer. Each worker derives it from the cluster's built-in
   * key, which allows more, because the control connection is not encrypted.
   */
  public static String deriveApiKey(String builtInKey, String database, int resumedIndex) {
    byte[] input = (builtInKey + "\n" + database + "\n" + resumedIndex).getBytes(UTF_8);
    return "tmk_" + UUID.nameUUIDFromBytes(input).toString().replace("-", "");
  }
}
