package io.tidemark.server.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.JsonBody;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.KeyQuota;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP endpoints that list, create and revoke one shard's service keys. Thread-safe. */
record ServiceKeyRoutes(ServiceKeyStore store, Consensus consensus) {
  static final String KEYS_PATH = "/v1/admin/keys";
  static final String QUOTA_PATH = KEYS_PATH + "/quota";
  static final String REVOKE_PATH = KEYS_PATH + "/revoke";

  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyRoutes.class);
  private static final Duration MAX_QUOTA_VERSION_LEAD = Duration.ofDays(1);
  private static final long COMMIT_TIMEOUT_SECONDS = 10;
  private static final Duration MAX_LIST_STALENESS = Duration.ofSeconds(2);

  void addTo(HttpRouter router) {
    HttpRouter.Access access = HttpRouter.Access.ADMIN_KEY;
    router.addRoute(HttpMethod.GET, KEYS_PATH, HttpRouter.Access.GATEWAY_KEY, this::listKeys);
    router.addRoute(HttpMethod.POST, KEYS_PATH, access, this::createKey);
    router.addRoute(HttpMethod.POST, REVOKE_PATH, access, this::revokeKey);
    router.addRoute(HttpMethod.POST, QUOTA_PATH, access, this::setQuota);
  }

  /**
   * With {@code digest}, the caller is another shard's node. It needs a current list, and gets an
   * empty one if it has the same.
   */
  private CompletableFuture<ApiResponse> listKeys(ApiRequest request) {
    List<String> digests = request.getParameters("digest");
    if (!digests.isEmpty() && !consensus.isCurrentWithin(MAX_LIST_STALENESS)) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node's API keys may be outdated");
    }
    ServiceKeyList list =
        digests.contains(store.getDigest()) ? ServiceKeyList.EMPTY : store.getKeyList();
    // The accounts have the hashes of MySQL passwords, which a gateway does not need.
    boolean showsAccounts = request.getPrincipal().isAdmin();
    return ApiResponse.ofJson(
            showsAccounts ? list : new ServiceKeyList(list.keys(), list.revokedHashes()))
        .toFuture();
  }

  private CompletableFuture<ApiResponse> createKey(ApiRequest request) {
    JsonBody body =
        request.parseBody(List.of("name", "sha256", "tables", "column_lists", "grant_tokens"));
    List<String> tables = body.getStrings("tables");
    ApiKeyRecord key =
        ApiRequest.parseValue(
            "body",
            () ->
                new ApiKeyRecord(
                    body.getString("name"),
                    body.getString("sha256"),
                    tables,
                    body.hasField("column_lists") ? body.getStrings("column_lists") : List.of(),
                    body.findString("grant_tokens")));
    if (key.grantTokens() != null && !consensus.isEnabled(NodeCapability.LOG_FORMAT_3)) {
      throw ApiRequest.createInvalidError("upgrade all nodes of the shard to use column lists");
    }
    return submitCommand(ServiceKeyStore.encodeCreation(key), "Created API key " + key.name());
  }

  private CompletableFuture<ApiResponse> revokeKey(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("name"));
    String name =
        ApiRequest.parseValue("name", () -> ApiKeyRecord.checkName(body.getString("name")));
    return submitCommand(ServiceKeyStore.encodeRevocation(name), "Revoked API key " + name);
  }

  private CompletableFuture<ApiResponse> setQuota(ApiRequest request) {
    JsonBody body =
        request.parseBody(List.of("key_id", "version", "reads_per_second", "bytes_per_second"));
    KeyQuota quota =
        ApiRequest.parseValue(
            "body",
            () ->
                new KeyQuota(
                    body.getString("key_id"),
                    body.getLong("version"),
                    body.getLong("reads_per_second"),
                    body.getLong("bytes_per_second")));
    if (quota.version() > System.currentTimeMillis() + MAX_QUOTA_VERSION_LEAD.toMillis()) {
      throw ApiRequest.createInvalidError(
          "version is "
              + quota.version()
              + "; expected at most the epoch milliseconds of a day from now");
    }
    if (!consensus.isEnabled(NodeCapability.LOG_FORMAT_3)) {
      throw ApiRequest.createInvalidError("upgrade all nodes of the shard to use quotas");
    }
    if (!quota.keyId().equals(ApiKeys.DEFAULT_KEY_NAME)
        && store.getKeyList().keys().stream()
            .noneMatch(key -> key.sha256().equals(quota.keyId()))) {
      throw ApiRequest.createInvalidError("the shard has no key with this key_id");
    }
    var change = new ServiceKeyList(List.of(), Set.of(), List.of(), List.of(quota));
    return submitCommand(ServiceKeyStore.encodeMerge(change), "Set " + quota);
  }

  CompletableFuture<ApiResponse> submitCommand(byte[] command, String auditMessage) {
    return consensus
        .submitCommand(ServiceKeyStore.STATE_NAME, command)
        .orTimeout(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                throw TidemarkException.of(
                    ErrorCode.UNAVAILABLE,
                    "the shard did not confirm the change; repeat the request",
                    failure);
              }
              boolean isChanged = checkOutcome(ServiceKeyStore.decodeOutcome(result));
              if (isChanged) {
                LOGGER.info(auditMessage);
              }
              return ApiResponse.ofJson(Map.of("changed", isChanged));
            });
  }

  /** Returns whether the command changed the store, or throws its rejection. */
  private static boolean checkOutcome(ServiceKeyStore.Outcome outcome) {
    return switch (outcome) {
      case CHANGED -> true;
      case UNCHANGED -> false;
      case CONFLICT -> throw ApiRequest.createInvalidError("another key has this name or hash");
      case ACCOUNT_CONFLICT ->
          throw ApiRequest.createInvalidError(
              "an account with this name exists, or this id was used");
      case TOO_MANY_ACCOUNTS ->
          throw ApiRequest.createInvalidError(
              "the limit of %d accounts, or of %d dropped accounts and revoked keys, is reached"
                  .formatted(ServiceKeyStore.MAX_ACCOUNT_COUNT, ServiceKeyStore.MAX_REVOKED_COUNT));
      case TOO_MANY_KEYS ->
          throw ApiRequest.createInvalidError(
              "the limit of %d keys or of %d revoked keys is reached"
                  .formatted(ServiceKeyStore.MAX_KEY_COUNT, ServiceKeyStore.MAX_REVOKED_COUNT));
      case UNKNOWN_COMMAND ->
          throw new IllegalStateException("the leader cannot decode the command");
    };
  }
}
