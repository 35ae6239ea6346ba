package io.tidemark.client;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;

/**
 * The settings of a {@link JdbcClient}. Start from {@link #DEFAULTS}. Immutable and thread-safe.
 *
 * @param clientOptions its request timeout also limits the wait for a primary
 * @param driverProperties Connector/J properties, such as {@code dbname}, for every connection
 * @param replicaPoolFactory wraps each server's data source in a pool for {@link
 *     JdbcClient#openReplicaConnection}; an {@link AutoCloseable} pool is closed with the client
 */
public record JdbcOptions(
    ClientOptions clientOptions,
    Map<String, String> driverProperties,
    UnaryOperator<DataSource> replicaPoolFactory) {

  /** Default client options, no driver properties and no pool. */
  public static final JdbcOptions DEFAULTS =
      new JdbcOptions(ClientOptions.DEFAULTS, Map.of(), UnaryOperator.identity());

  /** Copies {@code driverProperties}. */
  public JdbcOptions {
    driverProperties = Map.copyOf(driverProperties);
  }

  /** Returns these options with other {@code clientOptions}. */
  public JdbcOptions withClientOptions(ClientOptions value) {
    return new JdbcOptions(value, driverProperties, replicaPoolFactory);
  }

  /** Returns these options with one more driver property. */
  public JdbcOptions withDriverProperty(String name, String value) {
    Map<String, String> properties = new HashMap<>(driverProperties);
    properties.put(name, value);
    return new JdbcOptions(clientOptions, properties, replicaPoolFactory);
  }

  /** Returns these options with another {@code replicaPoolFactory}. */
  public JdbcOptions withReplicaPoolFactory(UnaryOperator<DataSource> value) {
    return new JdbcOptions(clientOptions, driverProperties, value);
  }

  @Override
  public String toString() {
    return "JdbcOptions[" + clientOptions + ", driverProperties=" + driverProperties.keySet() + "]";
  }
}
