package io.tidemark.server.admin;

import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.PasswordRotation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a shard that was added or restored during a rotation accept the application's old password.
 * While its node is the primary, it asks each other shard's primary once for that password's hash.
 * Thread-safe.
 */
final class OldPasswordCopier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OldPasswordCopier.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Supplier<ClientConfig> configs;
  private final MysqlAccounts accounts;
  private final PasswordRotation rotation;
  private final BooleanSupplier isPrimary;
  private final ScheduledExecutorService timer = new GuardedScheduler("old-password-copier", 1);

  // The timer's thread owns the following fields.
  private final Set<Integer> answeredShards = new HashSet<>();
  private @Nullable AdminClient client;

  OldPasswordCopier(
      int localShard,
      Supplier<ClientConfig> configs,
      MysqlAccounts accounts,
      PasswordRotation rotation,
      BooleanSupplier isPrimary) {
    this.configs = configs;
    this.accounts = accounts;
    this.rotation = rotation;
    this.isPrimary = isPrimary;
    answeredShards.add(localShard);
    timer.scheduleWithFixedDelay(this::runRound, 0, 1, TimeUnit.SECONDS);
  }

  private void runRound() {
    ClientConfig config = configs.get();
    for (int shard = 0; shard < config.shards().size(); shard++) {
      if (answeredShards.contains(shard) || !isPrimary.getAsBoolean()) {
        continue;
      }
      client = client == null ? new AdminClient(config) : client.withConfig(config);
      try {
        copyOldPassword(client, shard);
        answeredShards.add(shard);
      } catch (IOException | SQLException | TidemarkException e) {
        LOGGER.debug("Cannot copy an old password from shard {}: {}", shard, e.toString());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private void copyOldPassword(AdminClient source, int shard)
      throws IOException, SQLException, InterruptedException {
    UUID rotationId = PasswordRoutes.computeRotationId(accounts);
    // A replica can still have a password that was discarded.
    String primaryId = source.getPrimary(shard).id();
    Map<String, String> body = Map.of("rotation_id", rotationId.toString());
    String hash =
        source
            .sendAdminRequest(primaryId, PasswordRoutes.OLD_HASH_PATH, body, REQUEST_TIMEOUT)
            .path("hash")
            .asText();
    if (!hash.isEmpty()
        && rotation.addOldPassword(accounts, rotationId, HexFormat.of().parseHex(hash))) {
      LOGGER.info("Copied the application's old MySQL password from shard {}", shard);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
