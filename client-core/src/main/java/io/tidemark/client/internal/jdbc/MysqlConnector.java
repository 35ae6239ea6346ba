package io.tidemark.client.internal.jdbc;

import io.tidemark.client.internal.transport.Addresses;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLInvalidAuthorizationSpecException;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens JDBC connections with a cluster's account and certificate authority. Thread-safe. */
public final class MysqlConnector implements AutoCloseable {
  private static final String HANDSHAKE_TIMEOUT_MS = "5000";

  /** The parts of a client's configuration that can change between connections. */
  public record Settings(@Nullable Credentials account, @Nullable String caCertificate) {}

  private final Properties properties = new Properties();
  private final int socketTimeoutMs;
  private final Supplier<Settings> settings;
  private final boolean usesTls;
  private final TrustStoreFile trustStoreFile = new TrustStoreFile();

  public MysqlConnector(
      Supplier<Settings> settings, boolean usesTls, Map<String, String> driverProperties) {
    checkDriver();
    this.settings = settings;
    this.usesTls = usesTls;
    if (usesTls) {
      properties.put("sslMode", "VERIFY_IDENTITY");
    }

    properties.put("connectTimeout", HANDSHAKE_TIMEOUT_MS);
    properties.putAll(driverProperties);
    socketTimeoutMs = Integer.parseInt(properties.getProperty("socketTimeout", "0"));
    properties.put("socketTimeout", properties.getProperty("connectTimeout"));
  }

  public Connection openConnection(String address, @Nullable Credentials account)
      throws SQLException {
    // The check keeps URL parameters out of an address that a node reported.
    Addresses.parseAddress(address, "mysql_address");
    Settings current = settings.get();
    Properties connectionProperties = new Properties();
    setAccount(connectionProperties, current.account());
    connectionProperties.putAll(properties);
    setAccount(connectionProperties, account);
    if (!connectionProperties.containsKey("user")) {
      throw new SQLInvalidAuthorizationSpecException(
          "the client configuration has no 'mysql' account and no user was given", "28000");
    }
    if (usesTls) {
      try {
        trustStoreFile
            .storeAuthorities(current.caCertificate())
            .forEach(connectionProperties::putIfAbsent);
      } catch (IOException | GeneralSecurityException e) {
        throw new SQLException("cannot write the trust store for Connector/J: " + e, e);
      }
    }
    Connection connection =
        DriverManager.getConnection("jdbc:mysql://" + address + "/", connectionProperties);
    connection.setNetworkTimeout(Runnable::run, socketTimeoutMs);
    return connection;
  }

  @Override
  public void close() throws IOException {
    trustStoreFile.close();
  }

  private static void checkDriver() {
    if (DriverManager.drivers().noneMatch(MysqlConnector::acceptsMysqlUrls)) {
      throw new IllegalStateException("JdbcClient requires com.mysql:mysql-connector-j");
    }
  }

  private static boolean acceptsMysqlUrls(Driver driver) {
    try {
      return driver.acceptsURL("jdbc:mysql://localhost/");
    } catch (SQLException e) {
      return false;
    }
  }

  private static void setAccount(Properties target, @Nullable Credentials account) {
    if (account != null) {
      target.put("user", account.user());
      target.put("password", account.password());
    }
  }
}
