package io.tidemark.client;

import io.tidemark.client.internal.jdbc.AbstractDataSource;
import io.tidemark.client.internal.jdbc.Credentials;
import io.tidemark.client.internal.jdbc.JdbcTasks;
import io.tidemark.client.internal.jdbc.MysqlConnector;
import io.tidemark.client.internal.jdbc.PrimaryDataSource;
import io.tidemark.client.internal.jdbc.ReplicaMonitor;
import io.tidemark.client.internal.jdbc.TokenDataSource;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.task.GuardedScheduler;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Provides ordinary JDBC connections: to a shard's primary for writers, and to a replica that shows
 * a token for consumers that run their own SQL. Statements go directly to MySQL. It requires
 * Connector/J on the class path. Thread-safe.
 */
public final class JdbcClient implements AutoCloseable {

  private final JdbcOptions options;
  private final MysqlConnector connector;
  private final NetworkClient client;
  private final Map<Integer, DataSource> primaryDataSources = new ConcurrentHashMap<>();
  private final Map<String, ReplicaMonitor> replicasByAddress = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = new GuardedScheduler("tidemark-jdbc-timer", 1);

  private JdbcClient(Supplier<ClientConfig> configs, JdbcOptions options) {
    ClientConfig config = configs.get();
    this.options = options;
    connector =
        new MysqlConnector(
            () -> toSettings(configs.get()), config.usesTls(), options.driverProperties());
    client = new NetworkClient(() -> configs.get().withoutGateways(), options.clientOptions());
  }

  /** Creates a client with default options. */
  public static JdbcClient connect(ClientConfig config) {
    return connect(config, JdbcOptions.DEFAULTS);
  }

  /** Creates a client. */
  public static JdbcClient connect(ClientConfig config, JdbcOptions options) {
    return connect(() -> config, options);
  }

  /**
   * Creates a client that follows {@code configs} as {@link TidemarkClient#connect(Supplier,
   * ClientOptions)} does, and also for its {@code mysql} account.
   */
  public static JdbcClient connect(Supplier<ClientConfig> configs, JdbcOptions options) {
    return new JdbcClient(configs, options);
  }

  /**
   * Returns an unpooled data source for the current primary of {@code shard}; wrap it in a pool
   * such as HikariCP. {@code getConnection} waits through a failover. Connections to a former
   * primary are aborted, so a commit in progress then fails with an unknown outcome.
   */
  public DataSource getPrimaryDataSource(int shard) {
    client.awaitShard(shard);
    return primaryDataSources.computeIfAbsent(shard, this::createPrimaryDataSource);
  }

  /**
   * Returns a token that covers every commit that has returned on {@code connection}, which belongs
   * to {@code shard}. A read with it, on any copy, returns those writes or newer versions.
   *
   * @throws TidemarkException if no copy confirms the commits within the request timeout
   */
  public Token getCommitToken(int shard, Connection connection)
      throws SQLException, InterruptedException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT @@GLOBAL.gtid_executed")) {
      result.next();
      return client.waitForGtid(shard, result.getString(1)).token();
    }
  }

  /**
   * Opens a connection to a server that shows the position of {@code token}. The server is a
   * replica unless no replica can serve. If it stops answering, this call and the connection fail
   * within 2 s with an SQLSTATE of class 08; then call this method again.
   *
   * @throws TidemarkException if no copy shows the position within the request timeout
   */
  public Connection openReplicaConnection(Token token) throws SQLException, InterruptedException {
    String address = client.waitForToken(token).mysqlAddress();
    return replicasByAddress.computeIfAbsent(address, this::startMonitor).acquireConnection();
  }

  /**
   * Returns a data source for reads, as by JPA, whose {@code getConnection} calls {@code tokens} on
   * the caller's thread, and then {@link #openReplicaConnection} with the token of {@code shard}.
   * Without such a token, or for null, it takes the shard's current token. Do not wrap it in a
   * pool, whose connections would skip that wait; {@link JdbcOptions} has the replicas' pools.
   */
  public DataSource getReadDataSource(int shard, Supplier<@Nullable TokenSet> tokens) {
    client.awaitShard(shard);
    ClientConfig.checkShard(shard, client.getShardCount());
    return new TokenDataSource(
        () -> {
          TokenSet known = tokens.get();
          Token token = known == null ? null : known.findToken(shard);
          return openReplicaConnection(token != null ? token : client.getCurrentToken(shard));
        });
  }

  /** Returns an unpooled data source for the MySQL server of {@code node}, whatever its role. */
  public DataSource getNodeDataSource(ClientConfig.Node node) {
    return createServerDataSource(node.mysqlAddress());
  }

  /** Stops following failovers and closes the replica pools. Other connections stay open. */
  @Override
  public void close() {
    client.close();
    timer.shutdown();
    replicasByAddress.values().forEach(ReplicaMonitor::close);
    JdbcTasks.closeResource(connector);
  }

  private static MysqlConnector.Settings toSettings(ClientConfig config) {
    ClientConfig.MysqlAccount account = config.mysql();
    return new MysqlConnector.Settings(
        account == null ? null : new Credentials(account.user(), account.password()),
        config.caCertificate());
  }

  private DataSource createPrimaryDataSource(int shard) {
    var dataSource =
        new PrimaryDataSource(shard, connector, options.clientOptions().requestTimeout());
    client.watchPrimary(shard, dataSource::setPrimary);
    return dataSource;
  }

  private ReplicaMonitor startMonitor(String address) {
    var monitor = new ReplicaMonitor(address, connector, options.replicaPoolFactory());
    timer.scheduleWithFixedDelay(monitor::onTick, 0, ReplicaMonitor.TICK_MS, TimeUnit.MILLISECONDS);
    return monitor;
  }

  private DataSource createServerDataSource(String address) {
    return new AbstractDataSource() {
      @Override
      public Connection openConnection(@Nullable Credentials account) throws SQLException {
        return connector.openConnection(address, account);
      }
    };
  }
}
