package io.tidemark.server.config;

import io.tidemark.mysql.control.MysqlAccounts;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The secrets that all nodes of a cluster share. Immutable; {@link #toString()} omits them.
 *
 * @param nodePassword password of the MySQL account with which a node controls its server
 * @param feedPassword password with which MySQL reads its node's feed; at most 32 characters
 * @param applicationUser the MySQL account for writers
 * @param apiKey reads all tables
 * @param adminKey also authorizes operator requests
 */
public record Credentials(
    String nodePassword,
    String feedPassword,
    String applicationUser,
    String applicationPassword,
    String apiKey,
    String adminKey) {
  public static final String FILE_NAME = "secrets.yaml";

  /** The trusted certificate authorities, in the same directory. */
  public static final String AUTHORITY_FILE_NAME = "ca.pem";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 16;
  private static final int MIN_SECRET_LENGTH = 16;
  private static final int PASSWORD_LENGTH = 32;
  private static final List<String> PASSWORD_CHARACTER_CLASSES =
      List.of("abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "0123456789", "._");

  /** Generates the credentials of a new cluster. */
  public static Credentials generate() {
    return new Credentials(
        generatePassword(),
        generatePassword(),
        "tidemark_app",
        generatePassword(),
        generateApiKey(),
        generateApiKey());
  }

  /** Returns a copy with a new application password, and optionally new passwords of the nodes. */
  public Credentials withNewPasswords(boolean includesNodePasswords) {
    return new Credentials(
        includesNodePasswords ? generatePassword() : nodePassword,
        includesNodePasswords ? generatePassword() : feedPassword,
        applicationUser,
        generatePassword(),
        apiKey,
        adminKey);
  }

  /** Returns a copy with the passwords of {@code other}. */
  public Credentials withPasswordsOf(Credentials other) {
    return new Credentials(
        other.nodePassword,
        other.feedPassword,
        applicationUser,
        other.applicationPassword,
        apiKey,
        adminKey);
  }

  public MysqlAccounts toMysqlAccounts() {
    return new MysqlAccounts(nodePassword, applicationUser, applicationPassword);
  }

  /**
   * Returns a password of about 190 random bits that needs no quoting in a shell or a URL. It has
   * two characters of each class, so that the usual policies of {@code validate_password} accept
   * it.
   */
  public static String generatePassword() {
    String alphabet = String.join("", PASSWORD_CHARACTER_CLASSES);
    while (true) {
      StringBuilder password = new StringBuilder();
      RANDOM
          .ints(PASSWORD_LENGTH, 0, alphabet.length())
          .forEach(index -> password.append(alphabet.charAt(index)));
      if (PASSWORD_CHARACTER_CLASSES.stream()
          .allMatch(
              members ->
                  password.chars().filter(character -> members.indexOf(character) >= 0).count()
                      >= 2)) {
        return password.toString();
      }
    }
  }

  /** Generates a key with a fixed prefix, by which secret scanners can recognize it. */
  public static String generateApiKey() {
    return "tmk_" + generateSecret();
  }

  /** Returns 128 random bits as 32 hexadecimal characters. */
  public static String generateSecret() {
    byte[] bytes = new byte[SECRET_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static Credentials load(Path credentialsDirectory) {
    ConfigValue root = ConfigValue.load(credentialsDirectory.resolve(FILE_NAME));
    root.checkKeys(
        List.of(
            "node_password",
            "feed_password",
            "application_user",
            "application_password",
            "api_key",
            "admin_key"));
    return new Credentials(
        readSecret(root.get("node_password")),
        readSecret(root.get("feed_password")),
        root.get("application_user").asString(),
        readSecret(root.get("application_password")),
        readSecret(root.get("api_key")),
        readSecret(root.get("admin_key")));
  }

  private static String readSecret(ConfigValue value) {
    if (value.asString().length() < MIN_SECRET_LENGTH) {
      throw value.createError("must have at least " + MIN_SECRET_LENGTH + " characters");
    }
    return value.asString();
  }

  public void save(Path credentialsDirectory) throws IOException {
    Map<String, String> root = new LinkedHashMap<>();
    root.put("node_password", nodePassword);
    root.put("feed_password", feedPassword);
    root.put("application_user", applicationUser);
    root.put("application_password", applicationPassword);
    root.put("api_key", apiKey);
    root.put("admin_key", adminKey);
    PrivateFiles.write(credentialsDirectory.resolve(FILE_NAME), ConfigValue.formatYaml(root));
  }

  @Override
  public String toString() {
    return "Credentials[applicationUser=" + applicationUser + "]";
  }
}
