package io.tidemark.server.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.PasswordRotation;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.JsonBody;
import io.tidemark.server.security.ApiKeys;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP endpoints that rotate one shard's MySQL passwords. Each request must prove knowledge of
 * the node's passwords, because gateways hold the admin key too. Thread-safe.
 */
final class PasswordRoutes implements AutoCloseable {
  static final String VERIFY_PATH = "/v1/admin/passwords/verify";
  static final String ADD_PATH = "/v1/admin/passwords/add";
  static final String DISCARD_PATH = "/v1/admin/passwords/discard-old";
  static final String OLD_HASH_PATH = "/v1/admin/passwords/old-hash";

  private static final Logger LOGGER = LoggerFactory.getLogger(PasswordRoutes.class);
  private static final int MAX_QUEUED_REQUESTS = 8;

  private interface AccountChange {
    void run() throws SQLException;
  }

  interface AccountRequest {
    Map<String, String> call() throws SQLException;
  }

  private final Credentials credentials;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
          new DefaultThreadFactory("password-rotation", true),
          (task, pool) -> {
            throw TidemarkException.of(
                ErrorCode.OVERLOADED, "too many password changes are pending");
          });

  /** Creates the endpoints of a node that has started with {@code credentials}. */
  PasswordRoutes(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Returns a hash of the passwords that a node uses until it restarts. */
  static String createProof(Credentials credentials) {
    return ApiKeys.hashKey(credentials.nodePassword() + "\n" + credentials.feedPassword());
  }

  /** Returns the id of the rotation that sets the passwords of {@code accounts}. */
  static UUID computeRotationId(MysqlAccounts accounts) {
    String hash = ApiKeys.hashKey(accounts.nodePassword() + "\n" + accounts.applicationPassword());
    return UUID.nameUUIDFromBytes(hash.getBytes(StandardCharsets.UTF_8));
  }

  void addTo(HttpRouter router, PasswordRotation rotation) {
    HttpRouter.Access access = HttpRouter.Access.ADMIN_KEY;
    router.addRoute(
        HttpMethod.POST,
        VERIFY_PATH,
        access,
        request -> {
          checkProof(request.parseBody(List.of("proof")));
          return ApiResponse.ofJson(Map.of()).toFuture();
        });
    router.addRoute(HttpMethod.POST, ADD_PATH, access, request -> addPasswords(request, rotation));
    router.addRoute(
        HttpMethod.POST, OLD_HASH_PATH, access, request -> readOldHash(request, rotation));
    router.addRoute(
        HttpMethod.POST,
        DISCARD_PATH,
        access,
        request -> {
          checkProof(request.parseBody(List.of("proof")));
          return submitChange(
              () -> rotation.discardOldPasswords(credentials.toMysqlAccounts()),
              "Discarded the old MySQL passwords");
        });
  }

  private CompletableFuture<ApiResponse> addPasswords(
      ApiRequest request, PasswordRotation rotation) {
    JsonBody body = request.parseBody(List.of("proof", "node_password", "application_password"));
    checkProof(body);
    MysqlAccounts accounts =
        new MysqlAccounts(
            body.getString("node_password"),
            credentials.applicationUser(),
            body.getString("application_password"));
    ApiRequest.parseValue("body", accounts::getCreationStatements);
    UUID rotationId = computeRotationId(accounts);
    return submitChange(
        () -> rotation.addPasswords(accounts, rotationId), "Added new MySQL passwords");
  }

  /** The rotation's id is the proof here, because this node may still use the old passwords. */
  private CompletableFuture<ApiResponse> readOldHash(
      ApiRequest request, PasswordRotation rotation) {
    String idText = request.parseBody(List.of("rotation_id")).getString("rotation_id");
    UUID rotationId = ApiRequest.parseValue("rotation_id", () -> UUID.fromString(idText));
    return submitRequest(
        () ->
            rotation
                .readOldPasswordHash(credentials.toMysqlAccounts(), rotationId)
                .map(hash -> Map.of("hash", HexFormat.of().formatHex(hash)))
                .orElse(Map.of()));
  }

  void checkProof(JsonBody body) {
    if (!MessageDigest.isEqual(
        body.getString("proof").getBytes(StandardCharsets.UTF_8),
        createProof(credentials).getBytes(StandardCharsets.UTF_8))) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED,
          "the node has started with another node_password or feed_password");
    }
  }

  private CompletableFuture<ApiResponse> submitChange(AccountChange change, String auditMessage) {
    return submitRequest(
        () -> {
          change.run();
          LOGGER.info(auditMessage);
          return Map.of();
        });
  }

  CompletableFuture<ApiResponse> submitRequest(AccountRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return ApiResponse.ofJson(request.call());
          } catch (SQLException e) {
            throw TidemarkException.of(
                ErrorCode.UNAVAILABLE, "MySQL did not confirm the request: " + e.getMessage(), e);
          }
        },
        executor);
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
