package io.tidemark.testkit.workload;

import java.util.SplittableRandom;

/**
 * Generates text from a seed. Its words are random letters and numbers, so it compresses less than
 * natural language. Thread-safe.
 */
final class RandomText {
  private static final String LETTERS = "aaabcddeeeeefghhiiijkllmnnnooopqrrrsssttttuuvwxyz";
  private static final String DIGITS = "0123456789";

  private RandomText() {}

  static String generateText(long seed, int length) {
    SplittableRandom random = new SplittableRandom(seed * 1021 + length);
    StringBuilder text = new StringBuilder(length + 10);
    while (text.length() < length) {
      String alphabet = random.nextInt(5) == 0 ? DIGITS : LETTERS;
      for (int count = random.nextInt(2, 10); count > 0; count--) {
        text.append(alphabet.charAt(random.nextInt(alphabet.length())));
      }
      text.append(' ');
    }
    return text.substring(0, length - 1) + ".";
  }

  /** Returns a document of 6 KB. */
  static String generateWideJson(long seed) {
    return "{\"text\": \"" + generateText(seed, 6000) + "\"}";
  }

  /** Returns a document of 50 B to 8 KiB, with a mean near 200 B. */
  static String generateJson(long seed) {
    double length = 24 / Math.max(0.003, new SplittableRandom(seed).nextDouble());
    return "{\"tier\": %d, \"comment\": \"%s\"}"
        .formatted(seed % 5, generateText(seed, (int) length));
  }
}
