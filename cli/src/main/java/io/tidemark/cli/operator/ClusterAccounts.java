package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.MysqlLogins.Login;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AccountClient;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.ServiceKeyClient;
import io.tidemark.server.admin.ServiceKeyList;
import io.tidemark.server.config.Credentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Changes the service accounts of the available shards for one command. Not thread-safe. */
final class ClusterAccounts {
  private final AvailableShards shards;
  private final AccountClient accountClient;
  private final ServiceKeyClient keyClient;
  private final Consumer<String> warningPrinter;
  private int possibleCommitCount;

  ClusterAccounts(AdminClient client, Consumer<String> warningPrinter) {
    this.shards = new AvailableShards(client, warningPrinter);
    this.accountClient = new AccountClient(client);
    this.keyClient = new ServiceKeyClient(client);
    this.warningPrinter = warningPrinter;
  }

  /** Returns each account, and the number of available shards whose primary has its login. */
  Map<ServiceAccount, Integer> countShardsByAccount() throws InterruptedException {
    List<ServiceKeyList> lists = new ArrayList<>();
    Map<String, Integer> countsById = new HashMap<>();
    shards.forEachPrimary(
        primary -> {
          lists.add(keyClient.listKeys(primary.id()));
          listLoginIds(primary.id()).forEach(id -> countsById.merge(id, 1, Integer::sum));
        });
    Map<ServiceAccount, Integer> shardCounts = new LinkedHashMap<>();
    lists.stream()
        .reduce(ServiceKeyList.EMPTY, ServiceKeyList::mergeWith)
        .listEffectiveAccounts()
        .forEach(account -> shardCounts.put(account, countsById.getOrDefault(account.id(), 0)));
    return shardCounts;
  }

  /** Returns once {@code account} can log in on each serving node of the available shards. */
  void createAccount(ServiceAccount account, Credentials credentials) throws InterruptedException {
    shards.forEachPrimary(
        primary -> {
          if (accountClient.reconcileLogins(primary.id()).stream()
              .anyMatch(login -> login.name().equals(account.name()))) {
            throw new CommandException(
                "a MySQL user named '" + account.name() + "' exists on shard " + primary.shard());
          }
        });
    if (account.role().needsLogFormat3()) {
      checkRoleSupport(account.role());
    }
    shards.forEachPrimary(primary -> submitAccount(primary.id(), account, credentials));
    shards.forEachPrimary(
        primary -> {
          accountClient.reconcileLogins(primary.id());
          shards.waitForServingNodes(
              primary.shard(), nodeId -> listLoginIds(nodeId).contains(account.id()));
        });
    warnOfFailedShards("will copy the account from the others.");
  }

  /** Returns whether a shard may have committed the account of {@link #createAccount}. */
  boolean mayHaveCreatedAccount() {
    return possibleCommitCount > 0;
  }

  /** Returns once the serving nodes of the available shards have closed the account's sessions. */
  void dropAccount(String name) throws InterruptedException {
    List<Integer> changedShards = new ArrayList<>();
    shards.forEachPrimary(
        primary -> {
          if (accountClient.dropAccount(primary.id(), name)) {
            changedShards.add(primary.shard());
          }
        });
    if (changedShards.isEmpty()) {
      throw new CommandException("no available shard has an account named '" + name + "'");
    }
    shards.forEachPrimary(
        primary -> {
          Set<String> droppedIds = keyClient.listKeys(primary.id()).listRevokedHashes();
          accountClient.reconcileLogins(primary.id());
          shards.waitForServingNodes(
              primary.shard(),
              nodeId ->
                  keyClient.listKeys(nodeId).listRevokedHashes().containsAll(droppedIds)
                      && listLoginIds(nodeId).stream().noneMatch(droppedIds::contains));
        });
    warnOfFailedShards("accept the login until they have a primary that reaches another shard.");
  }

  /** A shard of an earlier release could no longer copy any key or account from the others. */
  private void checkRoleSupport(AccountRole role) throws InterruptedException {
    shards.forEachPrimary(
        primary -> {
          if (!accountClient.supportsAdminRole(primary.id())) {
            throw new CommandException(
                "upgrade all nodes of shard " + primary.shard() + " to use the role " + role);
          }
        });
    if (!shards.listFailedShards().isEmpty()) {
      throw new CommandException(
          "the role "
              + role
              + " needs all shards, but "
              + shards.listFailedShards()
              + " did not respond");
    }
  }

  private void submitAccount(String nodeId, ServiceAccount account, Credentials credentials)
      throws IOException {
    possibleCommitCount++;
    try {
      accountClient.createAccount(nodeId, account, credentials);
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.INVALID_REQUEST || e.getCode() == ErrorCode.PERMISSION_DENIED) {
        possibleCommitCount--;
      }
      // The first shard decides between concurrent commands.
      throw mayHaveCreatedAccount() ? e : new CommandException(e.getMessage(), e);
    }
  }

  private List<String> listLoginIds(String nodeId) throws IOException {
    return accountClient.reconcileLogins(nodeId).stream()
        .filter(Login::isComplete)
        .map(Login::accountId)
        .toList();
  }

  private void warnOfFailedShards(String consequence) {
    if (!shards.listFailedShards().isEmpty()) {
      warningPrinter.accept("Shards " + shards.listFailedShards() + " " + consequence);
    }
  }
}
