package io.tidemark.client;

import io.tidemark.client.ClientConfig.MysqlAccount;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLInvalidAuthorizationSpecException;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Opens JDBC connections with a cluster's account and certificate authority. Thread-safe. */
final class MysqlConnector implements AutoCloseable {
  private static final String HANDSHAKE_TIMEOUT_MS = "5000";

  /** The format requires a password, but the store holds only public certificates. */
  private static final String TRUST_STORE_PASSWORD = "tidemark";

  private final Properties properties = new Properties();
  private final int socketTimeoutMs;
  private final @Nullable Path trustStoreFile;

  MysqlConnector(ClientConfig config, Map<String, String> driverProperties) {
    checkDriver();
    boolean usesTls = config.usesTls();
    KeyStore trustStore = usesTls ? ClientTls.createTrustStore(config) : null;
    trustStoreFile = trustStore == null ? null : writeTrustStore(trustStore);
    if (usesTls) {
      properties.put("sslMode", "VERIFY_IDENTITY");
    }
    if (trustStoreFile != null) {
      properties.put("trustCertificateKeyStoreUrl", trustStoreFile.toUri().toString());
      properties.put("trustCertificateKeyStoreType", KeyStore.getDefaultType());
      properties.put("trustCertificateKeyStorePassword", TRUST_STORE_PASSWORD);
    }
    setAccount(properties, config.mysql());
    properties.put("connectTimeout", HANDSHAKE_TIMEOUT_MS);
    properties.putAll(driverProperties);
    socketTimeoutMs = Integer.parseInt(properties.getProperty("socketTimeout", "0"));
    properties.put("socketTimeout", properties.getProperty("connectTimeout"));
  }

  Connection openConnection(String address, @Nullable MysqlAccount account) throws SQLException {
    // The check keeps URL parameters out of an address that a node reported.
    ClientConfig.parseAddress(address, "mysql_address");
    Properties connectionProperties = (Properties) properties.clone();
    setAccount(connectionProperties, account);
    if (!connectionProperties.containsKey("user")) {
      throw new SQLInvalidAuthorizationSpecException(
          "the client configuration has no 'mysql' account and no user was given", "28000");
    }
    Connection connection =
        DriverManager.getConnection("jdbc:mysql://" + address + "/", connectionProperties);
    connection.setNetworkTimeout(Runnable::run, socketTimeoutMs);
    return connection;
  }

  @Override
  public void close() throws IOException {
    if (trustStoreFile != null) {
      Files.deleteIfExists(trustStoreFile);
    }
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

  private static void setAccount(Properties target, @Nullable MysqlAccount account) {
    if (account != null) {
      target.put("user", account.user());
      target.put("password", account.password());
    }
  }

  /** Connector/J reads trusted certificates only from a URL. */
  private static Path writeTrustStore(KeyStore trustStore) {
    try {
      Path file = Files.createTempFile("tidemark-trust-store", null);
      try (OutputStream output = Files.newOutputStream(file)) {
        trustStore.store(output, TRUST_STORE_PASSWORD.toCharArray());
      }
      return file;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot write the trust store for Connector/J", e);
    }
  }
}
