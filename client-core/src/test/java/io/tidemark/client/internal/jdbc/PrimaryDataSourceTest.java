package io.tidemark.client.internal.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests the data source with a mock driver whose handshakes and aborts block on semaphores. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PrimaryDataSourceTest {
  private static final int WRITER_COUNT = 128;
  private static final String FIRST_ADDRESS = "first.invalid:3306";

  private final Semaphore startedHandshakes = new Semaphore(0);
  private final Semaphore allowedHandshakes = new Semaphore(0);
  private final Semaphore startedAborts = new Semaphore(0);
  private final Semaphore allowedAborts = new Semaphore(0);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Driver driver =
      createMock(Driver.class, Map.of("acceptsURL", () -> true, "connect", this::openConnection));
  private PrimaryDataSource dataSource;

  @BeforeEach
  void createDataSource() throws SQLException {
    DriverManager.registerDriver(driver);
    var settings = new MysqlConnector.Settings(new Credentials("writer", "password"), null);
    dataSource =
        new PrimaryDataSource(
            0, new MysqlConnector(() -> settings, false, Map.of()), Duration.ofMinutes(5));
  }

  @AfterEach
  void removeDriver() throws SQLException {
    allowedAborts.release(WRITER_COUNT);
    executor.shutdownNow();
    DriverManager.deregisterDriver(driver);
  }

  @Test
  void connectsToTheNewPrimaryWithoutWaitingForAborts() throws Exception {
    allowedHandshakes.release(2);
    dataSource.setPrimary(FIRST_ADDRESS, null);
    Connection staleConnection = dataSource.getConnection();

    dataSource.setPrimary("second.invalid:3306", null);

    startedAborts.acquire();
    assertThat(dataSource.getConnection()).isNotSameAs(staleConnection);
  }

  @Test
  void startsWithEightHandshakesAndDoublesThemAsTheySucceed() throws Exception {
    List<Future<Connection>> writers = startWriters();
    dataSource.setPrimary(FIRST_ADDRESS, null);

    for (int handshakeCount : List.of(8, 16, 32)) {
      assertThat(startedHandshakes.tryAcquire(handshakeCount, 60_000, MILLISECONDS)).isTrue();
      assertThat(startedHandshakes.tryAcquire(100, MILLISECONDS)).isFalse();
      allowedHandshakes.release(handshakeCount);
    }
    allowedHandshakes.release(WRITER_COUNT);
    for (Future<Connection> writer : writers) {
      assertThat(writer.get()).isNotNull();
    }
  }

  @Test
  void queuedWritersFailOnTimeoutOrRejection() {
    List<Future<Connection>> writers = startWriters();
    dataSource.setPrimary(null, TidemarkException.of(ErrorCode.UNAUTHENTICATED, "invalid API key"));
    for (Future<Connection> writer : writers) {
      assertThatThrownBy(writer::get).hasCauseInstanceOf(SQLNonTransientConnectionException.class);
    }

    dataSource.setPrimary(null, null);
    dataSource.setLoginTimeout(1);
    assertThatThrownBy(dataSource::getConnection)
        .isInstanceOf(SQLTransientConnectionException.class);
  }

  private List<Future<Connection>> startWriters() {
    Callable<Connection> writer = dataSource::getConnection;
    return Stream.generate(() -> executor.submit(writer)).limit(WRITER_COUNT).toList();
  }

  private Connection openConnection() throws InterruptedException {
    startedHandshakes.release();
    allowedHandshakes.acquire();
    ResultSet result =
        createMock(ResultSet.class, Map.of("next", () -> true, "getBoolean", () -> false));
    Statement statement = createMock(Statement.class, Map.of("executeQuery", () -> result));
    Callable<?> abort =
        () -> {
          startedAborts.release();
          allowedAborts.acquire();
          return null;
        };
    return createMock(
        Connection.class,
        Map.of("createStatement", () -> statement, "isClosed", () -> false, "abort", abort));
  }

  /** Returns a mock whose methods that are not in {@code methods} return null. */
  private static <T> T createMock(Class<T> type, Map<String, Callable<?>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            PrimaryDataSourceTest.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "hashCode" -> System.identityHashCode(proxy);
                  case "equals" -> proxy == arguments[0];
                  default -> methods.getOrDefault(method.getName(), () -> null).call();
                }));
  }
}
