package io.tidemark.server.group;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The gauges of each group on a shard's leader. Thread-safe. */
final class GroupMetrics {
  private final GroupStore store;
  private final OffsetResolver offsets;
  private final MultiGauge lagTransactions;
  private final MultiGauge lagSeconds;
  private final MultiGauge memberCounts;
  private final Map<String, Double> lagSecondsByGroup = new ConcurrentHashMap<>();
  private volatile @Nullable GroupCoordinator coordinator;

  GroupMetrics(GroupStore store, OffsetResolver offsets, MeterRegistry registry) {
    this.store = store;
    this.offsets = offsets;
    lagTransactions =
        MultiGauge.builder("tidemark.group.lag.transactions")
            .description("Committed transactions after a consumer group's offset; leader only")
            .register(registry);
    lagSeconds =
        MultiGauge.builder("tidemark.group.lag.seconds")
            .description("Age of the first transaction after a group's offset; leader only")
            .register(registry);
    memberCounts =
        MultiGauge.builder("tidemark.group.members")
            .description("Members of a consumer group with a live session; leader only")
            .register(registry);
  }

  /** Registers the gauges of the current groups, or none if {@code leader} is null. */
  void registerGauges(@Nullable GroupCoordinator leader) {
    coordinator = leader;
    List<String> groups =
        leader == null ? List.of() : store.listGroups().stream().map(GroupRecord::group).toList();
    registerRows(
        lagTransactions, groups, name -> offsets.computeLagTransactions(store.getGroup(name)));
    registerRows(lagSeconds, groups, lagSecondsByGroup::get);
    registerRows(memberCounts, groups, this::countMembers);
  }

  /** Measures each group's lag in seconds, which can read from disk. */
  void measureLagSeconds() {
    List<GroupRecord> groups = coordinator == null ? List.of() : store.listGroups();
    lagSecondsByGroup
        .keySet()
        .retainAll(Set.copyOf(groups.stream().map(GroupRecord::group).toList()));
    for (GroupRecord group : groups) {
      Long lagMs = offsets.computeLagMs(group);
      lagSecondsByGroup.put(group.group(), lagMs == null ? Double.NaN : lagMs / 1000.0);
    }
  }

  private @Nullable Integer countMembers(String group) {
    GroupCoordinator leader = coordinator;
    return leader == null ? null : leader.countMembers(group);
  }

  private static void registerRows(
      MultiGauge gauge, List<String> groups, Function<String, @Nullable Number> getValue) {
    gauge.register(
        groups.stream()
            .<MultiGauge.Row<?>>map(
                name ->
                    MultiGauge.Row.of(
                        Tags.of("group", name),
                        () -> Objects.requireNonNullElse(getValue.apply(name), Double.NaN)))
            .toList());
  }
}
