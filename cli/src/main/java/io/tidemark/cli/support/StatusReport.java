package io.tidemark.cli.support;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.GatewayStatus;
import io.tidemark.server.gateway.ShardRanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Summarizes and formats the statuses of a cluster's nodes. Thread-safe. */
public final class StatusReport {
  record ShardStatus(int shard, List<NodeStatus> nodes) {}

  private StatusReport() {}

  /** Returns {@code {"shards": [{"shard": 0, "nodes": [...]}], "gateways": [...]}}. */
  public static String formatJson(List<NodeStatus> statuses, List<GatewayStatus> gateways)
      throws JsonProcessingException {
    return formatJson(statuses, gateways, Map.of());
  }

  /** Like {@link #formatJson(List, List)}, with {@code otherFields} at the top level. */
  public static String formatJson(
      List<NodeStatus> statuses, List<GatewayStatus> gateways, Map<String, ?> otherFields)
      throws JsonProcessingException {
    List<ShardStatus> shards = new ArrayList<>();
    statuses.stream()
        .collect(Collectors.groupingBy(NodeStatus::shard, TreeMap::new, Collectors.toList()))
        .forEach((shard, nodes) -> shards.add(new ShardStatus(shard, nodes)));
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("shards", shards);
    report.put("gateways", gateways);
    report.putAll(otherFields);
    return Json.MAPPER.writeValueAsString(report);
  }

  public static Set<Integer> findShardsWithoutPrimary(List<NodeStatus> statuses) {
    Set<Integer> shards =
        statuses.stream().map(NodeStatus::shard).collect(Collectors.toCollection(TreeSet::new));
    statuses.stream()
        .filter(status -> status.role() == NodeRole.PRIMARY)
        .forEach(primary -> shards.remove(primary.shard()));
    return shards;
  }

  /** Returns whether each shard in {@code statuses} has one primary, and otherwise replicas. */
  public static boolean isHealthy(List<NodeStatus> statuses) {
    long replicaCount =
        statuses.stream().filter(status -> status.role() == NodeRole.REPLICA).count();
    return findShardsWithoutPrimary(statuses).isEmpty()
        && replicaCount
            == statuses.size() - statuses.stream().map(NodeStatus::shard).distinct().count();
  }

  /** Returns the table of the nodes, and one of the gateways if there are any. */
  public static String formatTables(List<NodeStatus> statuses, List<GatewayStatus> gateways) {
    TextTable table =
        new TextTable("GATEWAY", "ZONE", "SHARDS", "STATE", "CONSUMERS", "ADDRESS", "DETAIL");
    for (GatewayStatus gateway : gateways) {
      table.addRow(
          gateway.id(),
          gateway.zone(),
          ShardRanges.format(gateway.shards()),
          gateway.state(),
          gateway.consumerCount(),
          gateway.address(),
          gateway.detail());
    }
    return formatTable(statuses) + (gateways.isEmpty() ? "" : "\n\n" + table);
  }

  public static String formatTable(List<NodeStatus> statuses) {
    TextTable table =
        new TextTable(
            "SHARD",
            "NODE",
            "ROLE",
            "DURABLE",
            "PRIMARY_VISIBLE",
            "VISIBLE",
            "MYSQL",
            "HTTP",
            "VERSION",
            "MYSQL_VERSION",
            "DETAIL");
    for (NodeStatus status : statuses) {
      table.addRow(
          status.shard(),
          status.id(),
          status.role() + (status.isVoter() ? "" : " (observer)"),
          status.durablePosition(),
          status.primaryVisiblePosition(),
          status.visiblePosition(),
          status.mysqlAddress(),
          status.httpUrl(),
          status.version(),
          status.mysqlVersion(),
          status.detail());
    }
    return table.toString();
  }
}
