// Sign-in, polling and the selection of a shard.

import {
  ApiError,
  describeError,
  fetchJson,
  hasApiKey,
  setApiKey,
  waitMilliseconds,
} from "./api.js";
import { getElement, getInput } from "./dom.js";
import { createShardSamples } from "./model.js";
import { EventTail } from "./tail.js";
import { renderGroups, renderShard, renderShardGrid, renderSummary } from "./views.js";

/** @typedef {{sequence: number, nodes: import("./model.js").NodeOverview[]}} ClusterOverview */

const POLL_INTERVAL_MS = 1000;
const MAX_SAMPLE_COUNT = 300;

/** @type {import("./model.js").ShardSample[][]} indexed by time, then by shard */
let samples = [];
/** @type {ClusterOverview | undefined} */
let previousOverview;
/** @type {EventTail | undefined} */
let eventTail;

/** @returns {number} */
function getSelectedShard() {
  const shard = Number(/^#shard=(\d+)$/.exec(location.hash)?.[1] ?? 0);
  return shard < (samples[0]?.length ?? 0) ? shard : 0;
}

/** @returns {void} */
function renderPage() {
  const latest = samples.at(-1);
  getElement("sign-in").hidden = hasApiKey();
  getElement("sign-out").hidden = !hasApiKey();
  getElement("dashboard").hidden = !hasApiKey() || latest === undefined;
  if (latest !== undefined) {
    const selectedShard = getSelectedShard();
    renderSummary(latest);
    renderShardGrid(latest, selectedShard, (shard) => location.replace(`#shard=${shard}`));
    renderShard(
      selectedShard,
      samples.map((shards) => shards[selectedShard]),
    );
  }
}

/** @returns {Promise<void>} */
async function refreshOverview() {
  let errorMessage = "";
  try {
    /** @type {ClusterOverview} */
    const overview = await fetchJson("/v1/console/cluster");
    if (overview.sequence !== previousOverview?.sequence) {
      const shards = createShardSamples(overview.nodes, previousOverview?.nodes ?? [], Date.now());
      samples = [...samples.slice(1 - MAX_SAMPLE_COUNT), shards];
      previousOverview = overview;
    }
  } catch (error) {
    errorMessage = describeError(error);
    if (error instanceof ApiError && error.code === "UNAUTHENTICATED") {
      signOut();
    }
  }
  getElement("error").textContent = errorMessage;
  getElement("dashboard").classList.toggle("stale", errorMessage !== "");
  renderPage();
}

/** @returns {Promise<void>} */
async function refreshGroups() {
  const shard = getSelectedShard();
  /** @type {import("./views.js").GroupList | string} */
  const list = await fetchJson(`/v1/groups?shard=${shard}`).catch(describeError);
  if (shard === getSelectedShard()) {
    renderGroups(list);
  }
}

/**
 * @param {() => Promise<void>} refresh
 * @returns {Promise<never>}
 */
async function runPeriodically(refresh) {
  while (true) {
    await Promise.all([hasApiKey() && refresh(), waitMilliseconds(POLL_INTERVAL_MS)]);
  }
}

/** @returns {void} */
function signOut() {
  setApiKey("");
  eventTail?.stop();
  eventTail = undefined;
  getElement("events").replaceChildren();
  renderPage();
}

/** @returns {void} */
function startTail() {
  eventTail?.stop();
  eventTail = new EventTail(getSelectedShard(), getInput("tail-table").value.trim());
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getInput("api-key").value.trim());
  getInput("api-key").value = "";
  void refreshOverview();
});
getElement("sign-out").addEventListener("click", signOut);
getElement("tail-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (eventTail?.isRunning()) {
    eventTail.stop();
  } else {
    startTail();
  }
});
window.addEventListener("hashchange", () => {
  renderPage();
  void refreshGroups();
  if (eventTail?.isRunning()) {
    startTail();
  }
});

renderPage();
await Promise.all([refreshOverview, refreshGroups].map(runPeriodically));
