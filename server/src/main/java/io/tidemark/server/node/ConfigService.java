package io.tidemark.server.node;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.mysql.control.MysqlOptionCheck;
import io.tidemark.mysql.control.MysqlOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.AdminServices;
import io.tidemark.server.admin.ConfigReport;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.ConfigOverride;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.config.ShardOverrides;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's side of {@code config set} and {@code config diff}. Thread-safe. */
final class ConfigService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigService.class);
  private static final long STORE_INTERVAL_SECONDS = 1;

  private final AdminServices admin;
  private final Map<String, String> runningValues;
  private final GuardedScheduler executor = new GuardedScheduler("config", 1);
  private ShardOverrides storedOverrides = ShardOverrides.NONE;
  private boolean hasStoredOverrides;

  ConfigService(AdminServices admin, NodeConfig runningConfig, NodeSettings runningSettings) {
    this.admin = admin;
    runningValues = listValues(runningConfig, runningSettings);
  }

  /** Returns {@code config}, with the overrides of the running nodes if its disk is new. */
  static NodeConfig fetchOverrides(NodeConfig config) throws IOException {
    if (Files.exists(config.self().dataDirectory().resolve("lock"))) {
      return config;
    }
    try {
      return new TopologyClient(new AdminClient(config.cluster().createClientConfig()))
          .fetchTopology()
          .map(topology -> config.withOverrides(topology.overrides()))
          .orElse(config);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while fetching the topology");
    }
  }

  /** Only a running node learns that an override which does not suit it has been corrected. */
  static NodeSettings bindSettings(NodeConfig config) {
    try {
      return config.bindSettings(NodeSettings.class);
    } catch (ConfigException e) {
      NodeSettings settings = config.withOverrides(List.of()).bindSettings(NodeSettings.class);
      LOGGER.error("Ignoring the settings of 'config set': {}", e.getMessage());
      return settings;
    }
  }

  void start(HttpRouter router) {
    executor.scheduleWithFixedDelay(
        this::storeOverrides, 0, STORE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    router.addRoute(
        HttpMethod.GET,
        ConfigReport.PATH,
        Access.ADMIN_KEY,
        request ->
            CompletableFuture.supplyAsync(() -> ApiResponse.ofJson(createReport()), executor));
    router.addRoute(
        HttpMethod.POST,
        ConfigReport.CHECK_PATH,
        Access.ADMIN_KEY,
        request -> {
          var proposal =
              ApiRequest.parseValue(
                  "body", () -> Json.fromBytes(request.getBody(), ConfigReport.Proposal.class));
          if (proposal == null
              || proposal.overrides() == null
              || proposal.overrides().stream().anyMatch(Objects::isNull)) {
            throw ApiRequest.createInvalidError("the body must have a list of overrides");
          }
          return CompletableFuture.supplyAsync(
              () -> checkOverrides(proposal.overrides()), executor);
        });
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  /** Returns whether the disk has the current overrides. Confined to the executor. */
  private boolean storeOverrides() {
    NodeConfig config = admin.getNodeConfig();
    if (!hasStoredOverrides || !storedOverrides.equals(config.overrides())) {
      try {
        config.overrides().save(config.self().dataDirectory());
      } catch (IOException e) {
        LOGGER.debug("Cannot store the overrides; retrying", e);
        return false;
      }
      storedOverrides = config.overrides();
      hasStoredOverrides = true;
    }
    return true;
  }

  private ConfigReport createReport() {
    // Read first, so that the overrides are at least as new.
    long version = admin.getClientTopology().notice().version().number();
    if (!storeOverrides()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "the node cannot write to its data directory");
    }
    NodeConfig config = admin.getNodeConfig();
    Map<String, String> values = listValues(config, bindValidSettings(config));
    return new ConfigReport(
        version,
        Stream.concat(runningValues.keySet().stream(), values.keySet().stream())
            .distinct()
            .filter(key -> !Objects.equals(runningValues.get(key), values.get(key)))
            .map(key -> new ConfigReport.Difference(key, runningValues.get(key), values.get(key)))
            .toList());
  }

  private ApiResponse checkOverrides(List<ConfigOverride> overrides) {
    NodeConfig current = admin.getNodeConfig();
    NodeConfig proposed = current.withOverrides(overrides);
    bindValidSettings(proposed);
    try {
      if (!proposed.getMysqlOptions().equals(current.getMysqlOptions())) {
        MysqlOptionCheck.checkOptions(
            MysqlConfigs.createServerConfig(proposed).installation(), proposed.getMysqlOptions());
      }
      return ApiResponse.ofJson(Map.of());
    } catch (IllegalArgumentException e) {
      throw ApiRequest.createInvalidError(String.valueOf(e.getMessage()));
    } catch (IOException | InterruptedException e) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "cannot run mysqld: " + e.getMessage(), e);
    }
  }

  private static NodeSettings bindValidSettings(NodeConfig config) {
    try {
      return config.bindSettings(NodeSettings.class);
    } catch (ConfigException e) {
      throw ApiRequest.createInvalidError(
          String.valueOf(e.getMessage()).replaceFirst("^configuration:\\d+: ", ""));
    }
  }

  private static Map<String, String> listValues(NodeConfig config, NodeSettings settings) {
    Map<String, String> values = new TreeMap<>();
    SettingsBinder.flatten(settings).forEach((key, value) -> values.put(key, value.toString()));
    config
        .getMysqlOptions()
        .forEach(
            (name, value) ->
                values.put(ConfigOverride.MYSQL_PREFIX + MysqlOptions.normalizeName(name), value));
    return values;
  }
}
