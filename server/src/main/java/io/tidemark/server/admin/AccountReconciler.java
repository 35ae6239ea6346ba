package io.tidemark.server.admin;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlLogins;
import io.tidemark.mysql.control.MysqlLogins.Login;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the logins of this node's MySQL match the service accounts in the shard's log. The primary
 * creates and drops them with statements that replicate, and each node kills the connections of
 * dropped ones. See journal/decisions/service-accounts.md. Thread-safe.
 */
final class AccountReconciler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountReconciler.class);

  private final ServiceKeyStore store;
  private final MysqlEndpoint endpoint;
  private final BooleanSupplier isWritable;
  private final ScheduledExecutorService executor = new GuardedScheduler("account-reconciler", 1);
  private @Nullable CompletableFuture<List<Login>> queuedRequest;

  // The executor's thread owns the following fields.
  /** The accounts that can have a login or a connection on this server. */
  private final Map<String, String> trackedNamesById = new HashMap<>();

  private ServiceKeyList reconciledList = ServiceKeyList.EMPTY;
  private int lastErrorCode;

  AccountReconciler(ServiceKeyStore store, MysqlEndpoint endpoint, BooleanSupplier isWritable) {
    this.store = store;
    this.endpoint = endpoint;
    this.isWritable = isWritable;
    executor.scheduleWithFixedDelay(this::reconcileIfChanged, 0, 500, TimeUnit.MILLISECONDS);
  }

  /** Reconciles after this call, and yields the resulting logins. Concurrent calls share a run. */
  synchronized CompletableFuture<List<Login>> requestReconciliation() {
    if (queuedRequest == null) {
      CompletableFuture<List<Login>> request = new CompletableFuture<>();
      executor.execute(() -> serveRequest(request));
      queuedRequest = request;
    }
    return queuedRequest;
  }

  private void serveRequest(CompletableFuture<List<Login>> request) {
    synchronized (this) {
      queuedRequest = null;
    }
    try {
      request.complete(reconcileLogins(store.getKeyList()));
    } catch (SQLException | RuntimeException e) {
      request.completeExceptionally(
          TidemarkException.of(
              ErrorCode.UNAVAILABLE, "cannot update the MySQL logins: " + e.getMessage(), e));
    }
  }

  private void reconcileIfChanged() {
    ServiceKeyList list = store.getKeyList();
    if (list.equals(reconciledList)) {
      return;
    }
    if (list.accounts().isEmpty()
        && list.listRevokedHashes().stream().noneMatch(ServiceAccount::isId)) {
      reconciledList = list;
      return;
    }
    try {
      reconcileLogins(list);
      lastErrorCode = 0;
    } catch (SQLException e) {
      // Connection errors have code 0, and are expected while MySQL starts.
      if (e.getErrorCode() != lastErrorCode) {
        LOGGER.warn("Cannot update the MySQL logins, retrying: {}", e.getMessage());
      }
      lastErrorCode = e.getErrorCode();
    }
  }

  private List<Login> reconcileLogins(ServiceKeyList list) throws SQLException {
    list.accounts().forEach(account -> trackedNamesById.put(account.id(), account.name()));
    List<ServiceAccount> accounts = list.listEffectiveAccounts();
    Set<String> expectedIds = accounts.stream().map(ServiceAccount::id).collect(Collectors.toSet());
    try (AdminSession session = new AdminSession(endpoint)) {
      MysqlLogins server = new MysqlLogins(session);
      List<Login> logins = server.listLogins();
      logins.stream()
          .filter(login -> list.listRevokedHashes().contains(login.accountId()))
          .forEach(login -> trackedNamesById.put(login.accountId(), login.name()));
      Map<String, String> droppedNamesById = new HashMap<>(trackedNamesById);
      droppedNamesById.keySet().removeAll(expectedIds);
      if (isWritable.getAsBoolean()) {
        for (Login login : logins) {
          if (droppedNamesById.containsKey(login.accountId())) {
            server.dropLogin(login);
          }
        }
        createMissingLogins(server, accounts);
        logins = server.listLogins();
      }
      if (!droppedNamesById.isEmpty()) {
        server.killConnections(Set.copyOf(droppedNamesById.values()));
      }

      // A replica accepts connections until it applies DROP USER, so the account stays tracked.
      logins.forEach(login -> droppedNamesById.remove(login.accountId()));
      trackedNamesById.keySet().removeAll(droppedNamesById.keySet());
      Set<String> missingIds = new HashSet<>(expectedIds);
      logins.stream().filter(Login::isComplete).map(Login::accountId).forEach(missingIds::remove);
      if (missingIds.isEmpty() && trackedNamesById.keySet().equals(expectedIds)) {
        reconciledList = list;
      }
      return logins;
    }
  }

  /** Skips an account whose name belongs to another login, such as an adopted one. */
  private static void createMissingLogins(MysqlLogins server, List<ServiceAccount> accounts)
      throws SQLException {
    Map<String, List<Login>> loginsByName =
        server.listLogins().stream().collect(Collectors.groupingBy(Login::name));
    for (ServiceAccount account : accounts) {
      if (loginsByName.getOrDefault(account.name(), List.of()).stream()
          .allMatch(login -> login.accountId().equals(account.id()) && !login.isComplete())) {
        server.createLogin(account);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
