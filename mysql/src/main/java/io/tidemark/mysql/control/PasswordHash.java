package io.tidemark.mysql.control;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.regex.Pattern;

/**
 * Computes the authentication string of {@code caching_sha2_password}. It is SHA-256 crypt with a
 * salt of 20 bytes, which crypt libraries truncate to 16. Thread-safe.
 */
final class PasswordHash {
  static final Pattern FORMAT = Pattern.compile("\\$A\\$005\\$[./0-9A-Za-z]{63}");

  private static final String ALPHABET =
      "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final int ROUND_COUNT = 5000;
  private static final int SALT_LENGTH = 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  private PasswordHash() {}

  /** Returns the hash of {@code password} with a random salt. It matches {@link #FORMAT}. */
  static String hashPassword(String password) {
    StringBuilder salt = new StringBuilder();
    RANDOM.ints(SALT_LENGTH, 0, 64).forEach(index -> salt.append(ALPHABET.charAt(index)));
    try {
      byte[] digest =
          computeDigest(
              password.getBytes(StandardCharsets.UTF_8),
              salt.toString().getBytes(StandardCharsets.UTF_8));
      return "$A$005$" + salt + encodeDigest(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  private static byte[] computeDigest(byte[] password, byte[] salt)
      throws NoSuchAlgorithmException {
    MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
    sha256.update(password);
    sha256.update(salt);
    byte[] alternateDigest = sha256.digest(password);
    sha256.update(password);
    sha256.update(salt);
    sha256.update(repeatBytes(alternateDigest, password.length));
    for (int bits = password.length; bits > 0; bits >>= 1) {
      sha256.update((bits & 1) == 0 ? password : alternateDigest);
    }
    byte[] digest = sha256.digest();

    byte[] passwordSequence = deriveSequence(sha256, password, password.length);
    byte[] saltSequence = deriveSequence(sha256, salt, 16 + Byte.toUnsignedInt(digest[0]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      sha256.update(round % 2 == 0 ? digest : passwordSequence);
      if (round % 3 != 0) {
        sha256.update(saltSequence);
      }
      if (round % 7 != 0) {
        sha256.update(passwordSequence);
      }
      digest = sha256.digest(round % 2 == 0 ? passwordSequence : digest);
    }
    return digest;
  }

  private static byte[] deriveSequence(MessageDigest sha256, byte[] input, int repeatCount) {
    return repeatBytes(sha256.digest(repeatBytes(input, input.length * repeatCount)), input.length);
  }

  private static byte[] repeatBytes(byte[] input, int length) {
    byte[] result = new byte[length];
    for (int index = 0; index < length; index++) {
      result[index] = input[index % input.length];
    }
    return result;
  }

  /** Applies crypt's byte permutation and little-endian Base64. */
  private static String encodeDigest(byte[] digest) {
    StringBuilder text = new StringBuilder();
    for (int start = 0; start < 210; start += 21) {
      appendGroup(text, digest[start % 30], digest[(start + 10) % 30], digest[(start + 20) % 30]);
    }
    appendGroup(text, digest[31], digest[30]);
    return text.toString();
  }

  private static void appendGroup(StringBuilder text, byte... group) {
    int bits = 0;
    for (byte value : group) {
      bits = (bits << 8) | Byte.toUnsignedInt(value);
    }
    for (int index = 0; index <= group.length; index++) {
      text.append(ALPHABET.charAt((bits >> (6 * index)) & 63));
    }
  }
}
