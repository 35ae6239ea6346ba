package io.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.KeyQuota;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The service keys and accounts that a shard knows: the body of {@code GET /v1/admin/keys}, and a
 * snapshot. Lists merge to the same result in any order, because a revoked hash stays revoked.
 * Immutable.
 *
 * @param revokedHashes the hashes of revoked keys and the ids of dropped accounts; null if the
 *     shard does not record revocations, because one of its nodes lacks the capability {@code
 *     KEY_MERGES}
 */
public record ServiceKeyList(
    List<ApiKeyRecord> keys,
    @Nullable Set<String> revokedHashes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ServiceAccount> accounts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<KeyQuota> quotas) {
  public static final ServiceKeyList EMPTY = new ServiceKeyList(List.of(), Set.of());

  private static final int MAX_CHANGE_KEY_COUNT = 8;
  private static final int MAX_CHANGE_ACCOUNT_COUNT = 100;
  private static final int MAX_CHANGE_HASH_COUNT = 1000;

  /** JSON may omit {@code accounts} and {@code quotas}. */
  public ServiceKeyList {
    accounts = accounts == null ? List.of() : accounts;
    quotas = quotas == null ? List.of() : quotas;
  }

  ServiceKeyList(
      List<ApiKeyRecord> keys, @Nullable Set<String> revokedHashes, List<ServiceAccount> accounts) {
    this(keys, revokedHashes, accounts, List.of());
  }

  ServiceKeyList(List<ApiKeyRecord> keys, @Nullable Set<String> revokedHashes) {
    this(keys, revokedHashes, List.of());
  }

  /**
   * Returns the revocations of both lists, and their keys and accounts that neither has revoked.
   */
  public ServiceKeyList mergeWith(ServiceKeyList other) {
    Set<String> hashes = new TreeSet<>(listRevokedHashes());
    hashes.addAll(other.listRevokedHashes());
    Map<String, ApiKeyRecord> keysByHash = new TreeMap<>();
    Stream.concat(keys.stream(), other.keys.stream())
        .filter(key -> !hashes.contains(key.sha256()))
        .forEach(key -> keysByHash.putIfAbsent(key.sha256(), key));
    Map<String, KeyQuota> quotasByKeyId = new TreeMap<>();
    Stream.concat(quotas.stream(), other.quotas.stream())
        .filter(quota -> !hashes.contains(quota.keyId()))
        .forEach(
            quota ->
                quotasByKeyId.merge(
                    quota.keyId(), quota, BinaryOperator.maxBy(KeyQuota.PRECEDENCE)));
    return new ServiceKeyList(
        keysByHash.values().stream().sorted(Comparator.comparing(ApiKeyRecord::name)).toList(),
        Collections.unmodifiableSet(hashes),
        Stream.concat(accounts.stream(), other.accounts.stream())
            .filter(account -> !hashes.contains(account.id()))
            .distinct()
            .sorted(Comparator.comparing(ServiceAccount::name).thenComparing(ServiceAccount::id))
            .toList(),
        List.copyOf(quotasByKeyId.values()));
  }

  /** Returns as much of what {@code other} adds to this list as fits in one log entry. */
  ServiceKeyList selectChanges(ServiceKeyList other) {
    Set<String> knownHashes = new HashSet<>(listRevokedHashes());
    keys.forEach(key -> knownHashes.add(key.sha256()));
    accounts.forEach(account -> knownHashes.add(account.id()));
    return new ServiceKeyList(
        other.keys.stream()
            .filter(key -> !knownHashes.contains(key.sha256()))
            .limit(MAX_CHANGE_KEY_COUNT)
            .toList(),
        other.listRevokedHashes().stream()
            .filter(hash -> !listRevokedHashes().contains(hash))
            .limit(MAX_CHANGE_HASH_COUNT)
            .collect(Collectors.toUnmodifiableSet()),
        other.accounts.stream()
            .filter(account -> !knownHashes.contains(account.id()))
            .limit(MAX_CHANGE_ACCOUNT_COUNT)
            .toList(),
        other.quotas.stream()
            .filter(quota -> !listRevokedHashes().contains(quota.keyId()))
            .filter(quota -> KeyQuota.PRECEDENCE.compare(quota, findQuota(quota.keyId())) > 0)
            .limit(MAX_CHANGE_ACCOUNT_COUNT)
            .toList());
  }

  /** Returns this list without what commit e2265c8d would drop, or fail to read. */
  ServiceKeyList toLogFormat2() {
    return new ServiceKeyList(
        keys.stream().filter(key -> key.columnLists().isEmpty()).toList(),
        revokedHashes,
        accounts.stream()
            .filter(
                account -> Set.of(AccountRole.READER, AccountRole.WRITER).contains(account.role()))
            .toList());
  }

  /** Returns the quota of {@code keyId}, or {@link KeyQuota#UNLIMITED}. */
  public KeyQuota findQuota(String keyId) {
    return quotas.stream()
        .filter(quota -> quota.keyId().equals(keyId))
        .findAny()
        .orElse(KeyQuota.UNLIMITED);
  }

  /** Returns the hashes of the keys named {@code name}. A partition can allow more than one. */
  public Set<String> findHashes(String name) {
    return keys.stream()
        .filter(key -> key.name().equals(name))
        .map(ApiKeyRecord::sha256)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns one account per name. If a partition allowed several, that is the lowest id's. */
  public List<ServiceAccount> listEffectiveAccounts() {
    Map<String, ServiceAccount> accountsByName = new TreeMap<>();
    accounts.forEach(account -> accountsByName.putIfAbsent(account.name(), account));
    return List.copyOf(accountsByName.values());
  }

  Set<String> findAccountIds(String name) {
    return accounts.stream()
        .filter(account -> account.name().equals(name))
        .map(ServiceAccount::id)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns {@code revokedHashes}, or an empty set if it is null. */
  public Set<String> listRevokedHashes() {
    return revokedHashes == null ? Set.of() : revokedHashes;
  }
}
