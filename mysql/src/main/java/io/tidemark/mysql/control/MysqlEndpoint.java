package io.tidemark.mysql.control;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;

/**
 * The address of a MySQL server on this machine, and a {@code caching_sha2_password} account on it.
 * Connections do not verify the server, so {@code host} must be a loopback address. Immutable.
 *
 * @param prefersTls whether connections use TLS if the server offers it, which costs CPU time
 */
public record MysqlEndpoint(
    String host, int port, String user, String password, boolean prefersTls) {
  /**
   * Overrides defaults that a server can have for its applications. With CHAIN, for example, COMMIT
   * would leave a transaction and its read view open.
   */
  private static final String SESSION_VARIABLES =
      "completion_type=NO_CHAIN,autocommit=1,sql_big_selects=1,terminology_use_previous=NONE,"
          + "max_execution_time=0,sql_select_limit=18446744073709551615,sql_safe_updates=0,"
          + "transaction_read_only=0,wait_timeout=31536000,net_read_timeout=30,net_write_timeout=60,"
          + "lock_wait_timeout=31536000,"
          + "sql_mode=REPLACE(@@sql_mode,'NO_BACKSLASH_ESCAPES','')";

  /** Creates an endpoint whose connections use no TLS. */
  public MysqlEndpoint(String host, int port, String user, String password) {
    this(host, port, user, password, false);
  }

  public String getJdbcUrl() {
    return "jdbc:mysql://" + host + ":" + port + "/";
  }

  /** Returns new Connector/J properties that include the credentials. */
  public Properties createProperties() {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("sslMode", prefersTls ? "PREFERRED" : "DISABLED");
    properties.setProperty("allowPublicKeyRetrieval", "true");
    properties.setProperty("connectTimeout", "5000");
    properties.setProperty("sessionVariables", SESSION_VARIABLES);
    return properties;
  }

  public Connection openConnection() throws SQLException {
    return openConnection(Map.of());
  }

  /** Opens a connection with further Connector/J properties. */
  public Connection openConnection(Map<String, String> options) throws SQLException {
    Properties properties = createProperties();
    properties.putAll(options);
    return DriverManager.getConnection(getJdbcUrl(), properties);
  }

  @Override
  public String toString() {
    return user + "@" + host + ":" + port;
  }
}
