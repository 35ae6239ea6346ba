package io.tidemark.server.admin;

import io.tidemark.server.security.ApiKeyRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The service keys that a shard knows: the body of {@code GET /v1/admin/keys}, and a snapshot.
 * Lists merge to the same result in any order, because a revoked hash stays revoked. Immutable.
 *
 * @param revokedHashes null if the shard does not record revocations, because one of its nodes
 *     lacks the capability {@code KEY_MERGES}
 */
public record ServiceKeyList(List<ApiKeyRecord> keys, @Nullable Set<String> revokedHashes) {
  public static final ServiceKeyList EMPTY = new ServiceKeyList(List.of(), Set.of());

  private static final int MAX_CHANGE_KEY_COUNT = 8;
  private static final int MAX_CHANGE_HASH_COUNT = 1000;

  /** Returns the revocations of both lists, and their keys that neither has revoked. */
  public ServiceKeyList mergeWith(ServiceKeyList other) {
    Set<String> hashes = new TreeSet<>(listRevokedHashes());
    hashes.addAll(other.listRevokedHashes());
    Map<String, ApiKeyRecord> keysByHash = new TreeMap<>();
    Stream.concat(keys.stream(), other.keys.stream())
        .filter(key -> !hashes.contains(key.sha256()))
        .forEach(key -> keysByHash.putIfAbsent(key.sha256(), key));
    return new ServiceKeyList(
        keysByHash.values().stream().sorted(Comparator.comparing(ApiKeyRecord::name)).toList(),
        Collections.unmodifiableSet(hashes));
  }

  /** Returns as much of what {@code other} adds to this list as fits in one log entry. */
  ServiceKeyList selectChanges(ServiceKeyList other) {
    Set<String> knownHashes = new HashSet<>(listRevokedHashes());
    keys.forEach(key -> knownHashes.add(key.sha256()));
    return new ServiceKeyList(
        other.keys.stream()
            .filter(key -> !knownHashes.contains(key.sha256()))
            .limit(MAX_CHANGE_KEY_COUNT)
            .toList(),
        other.listRevokedHashes().stream()
            .filter(hash -> !listRevokedHashes().contains(hash))
            .limit(MAX_CHANGE_HASH_COUNT)
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns the hashes of the keys named {@code name}. A partition can allow more than one. */
  public Set<String> findHashes(String name) {
    return keys.stream()
        .filter(key -> key.name().equals(name))
        .map(ApiKeyRecord::sha256)
        .collect(Collectors.toUnmodifiableSet());
  }

  Set<String> listRevokedHashes() {
    return revokedHashes == null ? Set.of() : revokedHashes;
  }
}
