package io.tidemark.client.internal.jdbc;

/** The user and password of a MySQL account. Immutable. */
public record Credentials(String user, String password) {
  @Override
  public String toString() {
    return "Credentials[user=" + user + "]";
  }
}
