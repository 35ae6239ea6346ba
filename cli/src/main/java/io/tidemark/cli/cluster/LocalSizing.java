package io.tidemark.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.server.config.ShardSpec;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Divides this machine's memory and cores among the nodes of a local cluster. Immutable. */
record LocalSizing(int nodeCount, int coreCount, long memoryMib) {
  private static final int MANY_NODES = 24;

  static LocalSizing forThisMachine(int nodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new LocalSizing(
        nodeCount, Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  /** The heaps get a quarter of the memory. Cores are oversubscribed twice, as loads are uneven. */
  List<String> getJavaOptions() {
    return List.of(
        "-Xmx" + clamp(memoryMib / 4 / nodeCount, 256, 2048) + "m",
        "-XX:ActiveProcessorCount=" + clamp(2L * coreCount / nodeCount, 2, coreCount),
        // With many more nodes than cores, the optimizing compilers alone occupy several cores.
        "-XX:TieredStopAtLevel=" + (nodeCount > Math.max(MANY_NODES, 2 * coreCount) ? 1 : 4));
  }

  Map<String, String> getMysqlOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    options.put(
        "innodb_buffer_pool_size",
        clamp(Long.highestOneBit(memoryMib / 16 / nodeCount), 32, 1024) + "M");
    // The servers would exhaust fs.aio-max-nr, which the whole machine shares.
    options.put("innodb_use_native_aio", "OFF");
    // The default is 4 on a machine with many cores, as if one server had them all.
    options.put("innodb_purge_threads", "1");
    if (nodeCount > ShardSpec.NODES_PER_SHARD) {
      options.put("innodb_redo_log_capacity", nodeCount > MANY_NODES ? "32M" : "128M");
    }
    return options;
  }

  private static long clamp(long value, long minimum, long maximum) {
    return Math.max(minimum, Math.min(maximum, value));
  }
}
