// Derives rates, gaps and percentiles from consecutive responses of /v1/console/cluster.

/** @typedef {"primary" | "replica" | "recovering" | "down"} Role */

/**
 * @typedef {object} NodeStatus
 * @property {string} id
 * @property {number} shard
 * @property {Role} role
 * @property {number | null} pid
 * @property {string} mysql_address
 * @property {string | null} [zone]
 * @property {string | null} [version]
 * @property {string | null} [mysql_version]
 * @property {number | null} term
 * @property {number | null} durable_position
 * @property {number | null} primary_visible_position
 * @property {number | null} visible_position
 * @property {string} detail
 * @property {string} http_url
 * @property {string[]} quarantined_tables
 * @property {{compared_at: string | null, undecided_tables: string[]} | null} comparison
 */

/**
 * Counts are cumulative since the node started.
 *
 * @typedef {object} NodeMetrics
 * @property {number} uptime_ms
 * @property {number} lag_ms
 * @property {number} read_count
 * @property {number} subscription_count
 * @property {number} latency_sample_count
 * @property {number} disk_free_bytes
 * @property {number} disk_total_bytes 0 from a node of commit e2265c8d
 * @property {number} retained_seconds
 * @property {{upper_bound_ms: number, count: number}[]} latency_buckets
 */

/** @typedef {{status: NodeStatus, metrics: NodeMetrics | null}} NodeOverview */

/**
 * @typedef {object} NodeSample
 * @property {NodeStatus} status
 * @property {boolean} isLagging whether it lacks transactions that were durable one poll ago
 * @property {number | null} gap
 * @property {number | null} lagSeconds a lower bound of the age of the oldest transaction that it lacks
 * @property {number | null} transactionRate
 * @property {number | null} readRate
 * @property {number | null} readP99Ms
 * @property {number | null} subscriptionCount
 * @property {number | null} diskUsePercent
 * @property {number | null} retainedHours
 */

/**
 * @typedef {object} ShardSample
 * @property {number} timeMs
 * @property {number | null} durablePosition
 * @property {"healthy" | "degraded" | "unavailable"} health
 * @property {number | null} transactionRate
 * @property {number | null} gap
 * @property {NodeSample[]} nodes
 */

/**
 * @param {(number | null)[]} values
 * @returns {number | null} null if no value is known
 */
export function findMaximum(values) {
  const knownValues = values.filter((value) => value !== null);
  return knownValues.length === 0 ? null : Math.max(...knownValues);
}

/**
 * @param {(number | null)[]} values
 * @returns {number | null} null if no value is known
 */
export function computeSum(values) {
  return values.reduce((sum, value) => (value === null ? sum : (sum ?? 0) + value), null);
}

/**
 * @param {NodeOverview[]} current
 * @param {NodeOverview[]} previous
 * @param {number} timeMs
 * @param {ShardSample[][]} history the earlier results, oldest first
 * @returns {ShardSample[]} indexed by shard
 */
export function createShardSamples(current, previous, timeMs, history) {
  const previousById = new Map(previous.map((node) => [node.status.id, node]));
  /** @type {NodeSample[][]} */
  const nodesByShard = [];
  for (const node of current) {
    const { id, shard } = node.status;
    const shardNodes = previous.filter((other) => other.status.shard === shard);
    const knownDurable = findMaximum(shardNodes.map((other) => other.status.durable_position));
    nodesByShard[shard] ??= [];
    const sample = createNodeSample(node, previousById.get(id), knownDurable);
    if (sample.isLagging) {
      // A partitioned node does not know its own lag.
      const firstAhead = history.find((shards) =>
        computeIncrease(node.status.visible_position, shards[shard]?.durablePosition ?? null),
      );
      const observedLagMs = timeMs - (firstAhead?.[shard].timeMs ?? timeMs);
      sample.lagSeconds = Math.round(Math.max(observedLagMs, node.metrics?.lag_ms ?? 0) / 1000);
    }
    nodesByShard[shard].push(sample);
  }
  return nodesByShard.map((nodes) => {
    const primary = nodes.find((node) => node.status.role === "primary");
    const replicaCount = nodes.filter(
      (node) => node.status.role === "replica" && findProblem(node) === null,
    ).length;
    const healthWithPrimary =
      primary && findProblem(primary) === null && replicaCount === nodes.length - 1
        ? "healthy"
        : "degraded";
    return {
      timeMs,
      durablePosition: findMaximum(nodes.map((node) => node.status.durable_position)),
      health: primary ? healthWithPrimary : "unavailable",
      transactionRate: primary ? primary.transactionRate : 0,
      gap: findMaximum(nodes.map((node) => node.gap)),
      nodes,
    };
  });
}

/**
 * @param {NodeOverview} current
 * @param {NodeOverview | undefined} previous
 * @param {number | null} knownDurable the shard's durable position in the previous response. It
 *   reveals the gap of a partitioned node, whose own durable position has stopped.
 * @returns {NodeSample}
 */
function createNodeSample({ status, metrics }, previous, knownDurable) {
  const durable = findMaximum([status.durable_position, knownDurable]);
  /** @type {NodeSample} */
  const sample = {
    status,
    isLagging: Boolean(computeIncrease(status.visible_position, knownDurable)),
    gap: computeIncrease(status.visible_position, durable),
    lagSeconds: status.visible_position === null ? null : 0,
    transactionRate: null,
    readRate: null,
    readP99Ms: null,
    subscriptionCount: metrics?.subscription_count ?? null,
    diskUsePercent: null,
    retainedHours: null,
  };
  if (metrics?.disk_total_bytes) {
    sample.diskUsePercent = 100 * (1 - metrics.disk_free_bytes / metrics.disk_total_bytes);
    sample.retainedHours = metrics.retained_seconds / 3600;
  }
  if (metrics && previous?.metrics && metrics.uptime_ms > previous.metrics.uptime_ms) {
    const seconds = (metrics.uptime_ms - previous.metrics.uptime_ms) / 1000;
    const transactionCount = computeIncrease(
      previous.status.durable_position,
      status.durable_position,
    );
    sample.transactionRate = transactionCount === null ? null : transactionCount / seconds;
    sample.readRate = Math.max(0, metrics.read_count - previous.metrics.read_count) / seconds;
    sample.readP99Ms = computeP99Ms(metrics, previous.metrics);
  }
  return sample;
}

/**
 * @param {number | null} start
 * @param {number | null} end
 * @returns {number | null}
 */
function computeIncrease(start, end) {
  return start === null || end === null ? null : Math.max(0, end - start);
}

/**
 * @param {NodeMetrics} current
 * @param {NodeMetrics} previous
 * @returns {number | null} the upper bound of the bucket that holds the interval's p99
 */
function computeP99Ms(current, previous) {
  const sampleCount = current.latency_sample_count - previous.latency_sample_count;
  if (sampleCount <= 0) {
    return null;
  }
  const bucket = current.latency_buckets.find(
    ({ count }, index) =>
      count - (previous.latency_buckets[index]?.count ?? 0) >= 0.99 * sampleCount,
  );
  return bucket?.upper_bound_ms ?? Number.POSITIVE_INFINITY;
}

/**
 * @param {NodeSample} node
 * @returns {string | null} null if the node is healthy
 */
export function findProblem({ status, isLagging }) {
  if (status.role === "down" || status.role === "recovering") {
    return status.role;
  }
  if (isLagging) {
    return "lagging";
  }
  if (status.quarantined_tables.length > 0) {
    return "quarantine";
  }
  return status.comparison?.undecided_tables.length ? "copies differ" : null;
}

/**
 * @param {NodeStatus} status the node's last known status
 * @returns {NodeOverview}
 */
export function createDownOverview(status) {
  return {
    status: {
      ...status,
      role: "down",
      term: null,
      durable_position: null,
      primary_visible_position: null,
      visible_position: null,
      comparison: null,
      detail: "no response to this browser",
    },
    metrics: null,
  };
}
