package io.tidemark.mysql.control;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The definition of a service's MySQL login on all shards. Immutable.
 *
 * @param id a random UUID, which distinguishes this account from a dropped one of the same name
 * @param passwordHash MySQL's authentication string; the password itself is never stored
 */
public record ServiceAccount(String id, String name, AccountRole role, String passwordHash) {
  private static final Pattern ID = Pattern.compile("[0-9a-f-]{36}");
  private static final Pattern PASSWORD = Pattern.compile("[ -~]{16,256}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,31}");

  public ServiceAccount {
    checkName(name);
    if (!isId(id)) {
      throw new IllegalArgumentException("id must be a lower-case UUID");
    }
    if (!PasswordHash.FORMAT.matcher(passwordHash).matches()) {
      throw new IllegalArgumentException("password_hash must match " + PasswordHash.FORMAT);
    }
  }

  /** Returns whether {@code text} has the format of an id, which no API key's hash has. */
  public static boolean isId(String text) {
    return ID.matcher(text).matches();
  }

  /** Returns an account with a new id. */
  public static ServiceAccount create(String name, AccountRole role, String password) {
    if (!PASSWORD.matcher(password).matches()) {
      throw new IllegalArgumentException("password must be 16 to 256 printable ASCII characters");
    }
    return new ServiceAccount(
        UUID.randomUUID().toString(), name, role, PasswordHash.hashPassword(password));
  }

  /** Returns {@code name} if a service account may have it, and throws otherwise. */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "account name must be 1 to 32 ASCII letters, digits, '.', '_' or '-',"
              + " and start with a letter or digit");
    }
    if (name.startsWith("tidemark_") || name.startsWith("mysql.")) {
      throw new IllegalArgumentException(
          "account name '" + name + "' has the reserved prefix 'tidemark_' or 'mysql.'");
    }
    return name;
  }

  @Override
  public String toString() {
    return "ServiceAccount[name=" + name + ", role=" + role + "]";
  }
}
