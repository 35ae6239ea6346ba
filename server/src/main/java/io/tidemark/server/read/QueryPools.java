package io.tidemark.server.read;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.query.TableReader;
import java.time.Duration;

/** Creates pools of connections to the local MySQL for {@link TableReader}. Stateless. */
public final class QueryPools {
  private QueryPools() {}

  /**
   * Creates a pool without connecting; {@code timeout} bounds the waits for a connection and for
   * locks. Use each connection within {@link RowSizeGuard#startQuery}.
   */
  public static HikariDataSource create(
      String poolName, MysqlEndpoint endpoint, int size, Duration timeout) {
    long timeoutMs = Math.max(1_000, timeout.toMillis());
    HikariConfig config = new HikariConfig();
    config.setPoolName(poolName);
    config.setJdbcUrl(endpoint.getJdbcUrl());
    config.setDataSourceProperties(endpoint.createProperties());
    config.addDataSourceProperty("socketTimeout", Long.toString(2 * timeoutMs));
    // Otherwise Connector/J sets and restores net_write_timeout around every streamed result.
    config.addDataSourceProperty("netTimeoutForStreamingResults", "0");
    config.addDataSourceProperty("socketFactory", RowSizeGuard.class.getName());
    // MySQL keeps a statement waiting for a metadata lock even after its client has disconnected.
    config.setConnectionInitSql(
        TableReader.SESSION_SQL
            + ", net_write_timeout = 600, lock_wait_timeout = "
            + timeoutMs / 1_000);
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(0);
    config.setConnectionTimeout(timeoutMs);
    config.setValidationTimeout(timeoutMs / 2);
    config.setInitializationFailTimeout(-1); // MySQL starts after the node.
    return new HikariDataSource(config);
  }
}
