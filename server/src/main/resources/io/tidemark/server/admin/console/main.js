// Sign-in, polling and the selection of a shard.

import {
  ApiError,
  describeError,
  fetchJson,
  hasApiKey,
  setApiKey,
  waitMilliseconds,
} from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { renderGateways } from "./gateways.js";
import { renderGroups } from "./groups.js";
import { createDownOverview, createShardSamples } from "./model.js";
import { EventTail } from "./tail.js";
import {
  renderFailovers,
  renderLostNode,
  renderShard,
  renderShardGrid,
  renderSummary,
} from "./views.js";

/** @typedef {{sequence: number, nodes: import("./model.js").NodeOverview[]}} ClusterOverview */

const POLL_INTERVAL_MS = 1000;
/** A list of groups queries every shard. */
const GROUP_POLL_INTERVAL_MS = 3000;
/** The interval and the timeout add up to the time in which a frozen node is detected. */
const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 2000;
const MAX_SAMPLE_COUNT = 300;

/** @type {import("./model.js").ShardSample[][]} indexed by time, then by shard */
let samples = [];
/** @type {ClusterOverview | undefined} */
let previousOverview;
/** @type {EventTail | undefined} */
let eventTail;
/** @type {import("./groups.js").GroupList | undefined} */
let groupList;
let servingNodeId = location.host;
let isServingNodeLost = false;

/** @returns {number} */
function getSelectedShard() {
  const shard = Number(/^#shard=(\d+)$/.exec(location.hash)?.[1] ?? 0);
  return shard < (samples.at(-1)?.length ?? 0) ? shard : 0;
}

/** @returns {void} */
function renderPage() {
  const latest = samples.at(-1);
  getElement("sign-in").hidden = hasApiKey();
  getElement("sign-out").hidden = !hasApiKey();
  getElement("lost-node").hidden = !isServingNodeLost;
  getElement("error").hidden = isServingNodeLost;
  getElement("dashboard").hidden = latest === undefined;
  getElement("dashboard").classList.toggle(
    "stale",
    isServingNodeLost || getElement("error").textContent !== "",
  );
  if (isServingNodeLost) {
    renderLostNode(servingNodeId, latest?.flatMap((shard) => shard.nodes) ?? []);
  }
  if (latest !== undefined) {
    const selectedShard = getSelectedShard();
    renderSummary(latest);
    renderShardGrid(latest, selectedShard, (shard) => location.replace(`#shard=${shard}`));
    renderShard(
      selectedShard,
      samples.flatMap((shards) => shards[selectedShard] ?? []),
    );
  }
}

/**
 * @param {ClusterOverview} overview
 * @returns {void}
 */
function addOverview(overview) {
  if (overview.sequence !== previousOverview?.sequence) {
    const shards = createShardSamples(
      overview.nodes,
      previousOverview?.nodes ?? [],
      Date.now(),
      samples,
    );
    samples = [...samples.slice(1 - MAX_SAMPLE_COUNT), shards];
    previousOverview = overview;
  }
}

/** @returns {Promise<void>} */
function refreshOverview() {
  return fetchJson(
    "/v1/console/cluster",
    (/** @type {ClusterOverview} */ overview) => {
      addOverview(overview);
      isServingNodeLost = false;
      showError("");
    },
    (error) => {
      if (error instanceof ApiError && error.code === "UNAUTHENTICATED") {
        signOut();
      }
      showError(describeError(error));
    },
  );
}

/**
 * @param {string} message empty if there is no error
 * @returns {void}
 */
function showError(message) {
  getElement("error").textContent = message;
  renderPage();
}

/**
 * Unlike the overview, the status depends on no other node, so its timeout can be short.
 *
 * @returns {Promise<void>}
 */
function probeServingNode() {
  return fetchJson(
    "/v1/status",
    (/** @type {import("./model.js").NodeStatus} */ status) => {
      servingNodeId = status.id;
    },
    (error) => {
      isServingNodeLost = !(error instanceof ApiError);
      if (isServingNodeLost && previousOverview) {
        const nodes = previousOverview.nodes.map((node) =>
          node.status.id === servingNodeId ? createDownOverview(node.status) : node,
        );
        addOverview({ sequence: 0, nodes });
      }
      renderPage();
    },
    PROBE_TIMEOUT_MS,
  );
}

/**
 * @param {string} elementId
 * @param {unknown} error
 * @returns {void}
 */
function showPanelError(elementId, error) {
  getElement(elementId).replaceChildren(createElement("p", "error", describeError(error)));
}

/** @returns {Promise<void>} */
function refreshGroups() {
  return fetchJson(
    "/v1/groups",
    (/** @type {import("./groups.js").GroupList} */ list) => {
      groupList = list;
      renderGroups(list, getSelectedShard());
    },
    (error) => {
      groupList = undefined;
      showPanelError("groups", error);
    },
  );
}

/** @returns {Promise<void>} */
function refreshGateways() {
  return fetchJson(
    "/v1/topology",
    (/** @type {{gateways: import("./gateways.js").Gateway[]}} */ topology) =>
      renderGateways(topology.gateways),
    (error) => showPanelError("gateways", error),
  );
}

/** @returns {Promise<void>} */
function refreshFailovers() {
  const shard = getSelectedShard();
  return fetchJson(
    `/v1/console/failovers?shard=${shard}`,
    (/** @type {import("./views.js").PrimaryChange[]} */ changes) =>
      shard === getSelectedShard() && renderFailovers(changes),
    (error) => shard === getSelectedShard() && showPanelError("failovers", error),
  );
}

/**
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @param {() => boolean} isEnabled
 * @returns {Promise<never>}
 */
async function runPeriodically(refresh, intervalMs, isEnabled) {
  while (true) {
    await (isEnabled()
      ? Promise.all([refresh(), waitMilliseconds(intervalMs)])
      : waitMilliseconds(PROBE_INTERVAL_MS));
  }
}

/** @returns {boolean} whether the shard count, and so the selected shard, is known */
function hasSamples() {
  return samples.length > 0;
}

/**
 * @param {string} selector
 * @returns {void}
 */
function clearElements(selector) {
  for (const element of document.querySelectorAll(selector)) {
    element.replaceChildren();
  }
}

/** @returns {void} */
function clearShardData() {
  eventTail?.stop();
  eventTail = undefined;
  clearElements("#events, #tail-status, #failovers");
}

/** @returns {void} */
function signOut() {
  setApiKey("");
  clearShardData();
  samples = [];
  previousOverview = undefined;
  groupList = undefined;
  isServingNodeLost = false;
  getInput("tail-table").value = "";
  clearElements("#summary, #shards, #nodes, #comparison, #lost-node, figure > div");
  clearElements("#machines, #gateways, #groups");
  showError("");
}

/** @returns {void} */
function startTail() {
  eventTail?.stop();
  eventTail = new EventTail(getSelectedShard(), getInput("tail-table").value.trim());
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const apiKey = getInput("api-key")
    .value.trim()
    .replace(/^\p{Quotation_Mark}(.+)\p{Quotation_Mark},?$/u, "$1");
  getInput("api-key").value = "";
  if (!/^[ -~]+$/.test(apiKey)) {
    showError("An API key has only ASCII characters. Paste it without quotes or other text.");
    return;
  }
  setApiKey(apiKey);
  showError("");
  void probeServingNode();
  void refreshOverview();
});
getElement("sign-out").addEventListener("click", signOut);
getElement("tail-form").addEventListener("submit", (event) => {
  event.preventDefault();
  startTail();
});
getElement("tail-toggle").addEventListener("click", () =>
  eventTail?.isRunning() ? eventTail.stop() : startTail(),
);
window.addEventListener("hashchange", () => {
  const wasStreaming = eventTail?.isRunning();
  clearShardData();
  renderPage();
  if (groupList) {
    renderGroups(groupList, getSelectedShard());
  }
  if (wasStreaming) {
    startTail();
  }
});

renderPage();
await Promise.all([
  runPeriodically(probeServingNode, PROBE_INTERVAL_MS, hasApiKey),
  runPeriodically(refreshOverview, POLL_INTERVAL_MS, hasApiKey),
  runPeriodically(refreshFailovers, POLL_INTERVAL_MS, hasSamples),
  runPeriodically(refreshGateways, GROUP_POLL_INTERVAL_MS, hasSamples),
  runPeriodically(refreshGroups, GROUP_POLL_INTERVAL_MS, hasSamples),
]);
