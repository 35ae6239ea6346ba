package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.config.Credentials;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates API keys: the cluster's built-in keys and the services' revocable ones.
 * Thread-safe.
 *
 * <p>Keys are looked up by their SHA-256 hash, so the time of a lookup reveals nothing about them.
 */
public final class ApiKeys {
  /** How long a process accepts service keys without being able to learn of a revocation. */
  public static final Duration MAX_STALENESS = Duration.ofSeconds(30);

  /** The name of the built-in key of consumers. */
  public static final String DEFAULT_KEY_NAME = "default";

  private static final String ADMIN_KEY_NAME = "admin";

  private final Map<String, Principal> builtInPrincipals = new HashMap<>();
  private final Map<String, Principal> servicePrincipals = new ConcurrentHashMap<>();
  private volatile BooleanSupplier areServiceKeysCurrent = () -> true;
  private volatile BooleanSupplier areServiceKeysComplete = () -> true;
  private volatile Set<String> revokedHashes = Set.of();
  private Set<ApiKeyRecord> serviceKeys = Set.of();
  private Map<String, KeyQuota> quotasByKeyId = Map.of();

  public ApiKeys(Credentials credentials) {
    this(credentials.apiKey(), credentials.adminKey());
  }

  /** {@code adminKey} is null in a gateway that has only the gateways' key. */
  public ApiKeys(String apiKey, @Nullable String adminKey) {
    List<String> allTables = List.of(Principal.ALL_TABLES);
    if (adminKey != null) {
      builtInPrincipals.put(hashKey(adminKey), new Principal(ADMIN_KEY_NAME, allTables, true));
      builtInPrincipals.put(
          hashKey(deriveGatewayKey(adminKey)),
          new Principal(Principal.GATEWAY_NAME, allTables, false));
    }
    builtInPrincipals.put(hashKey(apiKey), new Principal(DEFAULT_KEY_NAME, allTables, false));
  }

  /**
   * Returns the principal of {@code key}, or null if the key is unknown or revoked.
   *
   * @throws TidemarkException with {@link ErrorCode#UNAVAILABLE} for any key but a built-in one,
   *     while the service keys are not current, and for an unknown key while they are not complete
   */
  public @Nullable Principal authenticate(String key) {
    String hash = hashKey(key);
    Principal builtIn = builtInPrincipals.get(hash);
    if (builtIn != null) {
      return builtIn;
    }
    if (!areServiceKeysCurrent.getAsBoolean()) {
      throw Principal.createUnconfirmedKeyError();
    }
    // Read before the lookup, so that a key that arrives in between is not rejected.
    boolean isComplete = areServiceKeysComplete.getAsBoolean();
    Principal principal = servicePrincipals.get(hash);
    if (principal == null && !revokedHashes.contains(hash)) {
      hash = hashColumnListKey(key);
      principal = servicePrincipals.get(hash);
      if (principal != null) {
        principal.setPresentedKey(key);
        // An earlier release copies a record without its column lists.
        return principal.hasColumnLists() ? principal : null;
      }
    }
    if (principal == null && !isComplete && !revokedHashes.contains(hash)) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "the API key is unknown to this server, but a shard that has not answered may have it");
    }
    return principal;
  }

  /**
   * Like {@link #authenticate}, but accepts a known service key even while the keys are not
   * current. It is for metrics, which hold no rows and are needed most in an outage.
   */
  public @Nullable Principal authenticateLastKnown(String key) {
    Principal known = servicePrincipals.get(hashKey(key));
    return known != null ? known : authenticate(key);
  }

  /** Sets the condition that no shard can have a service key that this process lacks. */
  public void setCompleteCondition(BooleanSupplier condition) {
    areServiceKeysComplete = condition;
  }

  /** Sets the condition that the service keys are at most {@link #MAX_STALENESS} old. */
  public void setCurrentCondition(BooleanSupplier condition) {
    areServiceKeysCurrent = condition;
  }

  /** Sets the hashes of the keys that are rejected even while the keys are not complete. */
  public void setRevokedHashes(Set<String> hashes) {
    revokedHashes = hashes;
  }

  /** Replaces the services' keys, and revokes the principals of those that are no longer listed. */
  public synchronized void setServiceKeys(Collection<ApiKeyRecord> records) {
    Set<ApiKeyRecord> newKeys = Set.copyOf(records);
    for (ApiKeyRecord previous : serviceKeys) {
      Principal removed =
          newKeys.contains(previous) ? null : servicePrincipals.remove(previous.sha256());
      if (removed != null) {
        removed.revoke();
      }
    }
    for (ApiKeyRecord key : newKeys) {
      servicePrincipals.computeIfAbsent(
          key.sha256(), hash -> key.toPrincipal(() -> areServiceKeysCurrent.getAsBoolean()));
    }
    serviceKeys = newKeys;
    applyQuotas();
  }

  /** Replaces all quotas. They apply to open connections too. */
  public synchronized void setQuotas(Collection<KeyQuota> quotas) {
    quotasByKeyId = quotas.stream().collect(Collectors.toMap(KeyQuota::keyId, quota -> quota));
    applyQuotas();
  }

  private void applyQuotas() {
    BiConsumer<String, Principal> apply =
        (keyId, principal) ->
            principal.setQuota(quotasByKeyId.getOrDefault(keyId, KeyQuota.UNLIMITED));
    servicePrincipals.forEach(apply);
    builtInPrincipals.values().forEach(principal -> apply.accept(principal.getName(), principal));
  }

  /** Returns whether a key named {@code name} exists and is not revoked. */
  public synchronized boolean hasKeyName(String name) {
    return isBuiltIn(name) || serviceKeys.stream().anyMatch(key -> key.name().equals(name));
  }

  /** Returns whether {@code name} belongs to one of the two keys in the secrets file. */
  static boolean isBuiltIn(String name) {
    return name.equals(DEFAULT_KEY_NAME) || name.equals(ADMIN_KEY_NAME);
  }

  /**
   * Returns the gateways' key, which reads all tables but allows no operator request. Nodes derive
   * it, so it needs no storage, and it changes with the admin key.
   */
  public static String deriveGatewayKey(String adminKey) {
    return hashKey("gateway key " + adminKey);
  }

  /** Returns the SHA-256 hash of {@code key} in hexadecimal. Random keys need no salt. */
  public static String hashKey(String key) {
    return hashWithPrefix(new byte[0], key);
  }

  /**
   * Returns the stored hash of a key with column lists. No UTF-8 text starts with its prefix, so a
   * node or gateway that cannot enforce the lists finds no key with this hash.
   */
  public static String hashColumnListKey(String key) {
    return hashWithPrefix(new byte[] {(byte) 0xFF}, key);
  }

  private static String hashWithPrefix(byte[] prefix, String key) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(prefix);
      return HexFormat.of().formatHex(digest.digest(key.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM has no SHA-256", e);
    }
  }
}
