// Renders each consumer group's lag over all shards.

import { createElement, createTable, formatNumber, getElement, updateChildren } from "./dom.js";
import { computeSum, findMaximum } from "./model.js";

/**
 * @typedef {object} GroupStatus
 * @property {string} group
 * @property {number} shard
 * @property {string | null} owner
 * @property {number} member_count
 * @property {number | null} lag_transactions
 * @property {number | null} lag_ms
 */

/**
 * @typedef {object} GroupList
 * @property {GroupStatus[]} groups
 * @property {number[]} unavailable_shards
 * @property {{shard: number, message: string}[]} [failed_shards]
 */

/**
 * @param {GroupList} list
 * @param {number} selectedShard
 * @returns {void}
 */
export function renderGroups(list, selectedShard) {
  /** @type {Map<string, GroupStatus[]>} */
  const statusesByGroup = new Map();
  for (const status of list.groups) {
    const statuses = statusesByGroup.get(status.group) ?? [];
    statuses.push(status);
    statusesByGroup.set(status.group, statuses);
  }
  const rows = [...statusesByGroup.values()]
    .sort((first, second) => (computeLag(second) ?? 0) - (computeLag(first) ?? 0))
    .map((statuses) => formatGroup(statuses, selectedShard));
  const errors = (list.failed_shards ?? []).map(
    ({ shard, message }) => `Shard ${shard}: ${message}`,
  );
  if (list.unavailable_shards.length > 0) {
    errors.push(
      `Shards that did not respond and are not included: ${list.unavailable_shards.join(", ")}`,
    );
  }
  const headers = [
    "Group",
    "Total lag",
    "Largest lag in time",
    "Members",
    "Shards with an owner",
    `Lag on shard ${selectedShard}`,
    `Owner of shard ${selectedShard}`,
  ];
  updateChildren(
    getElement("groups"),
    createElement("div", "error", ...errors.map((error) => createElement("p", "", error))),
    rows.length === 0 ? createElement("p", "muted", "None.") : createTable(headers, rows),
  );
}

/**
 * @param {GroupStatus[]} statuses
 * @returns {number | null}
 */
function computeLag(statuses) {
  return computeSum(statuses.map((status) => status.lag_transactions));
}

/**
 * @param {GroupStatus[]} statuses one group's status on each shard
 * @param {number} selectedShard
 * @returns {string[]}
 */
function formatGroup(statuses, selectedShard) {
  const lagMs = findMaximum(statuses.map((status) => status.lag_ms));
  const slowestShard = statuses.find((status) => status.lag_ms === lagMs)?.shard;
  // A shard stores its last owner until another member replaces it.
  const ownedStatuses = statuses.filter((status) => status.owner && status.member_count > 0);
  /** @type {(status: GroupStatus) => boolean} */
  const isSelected = (status) => status.shard === selectedShard;
  return [
    statuses[0].group,
    formatNumber(computeLag(statuses), " tx"),
    lagMs ? formatNumber(lagMs / 1000, ` s on shard ${slowestShard}`) : formatNumber(lagMs, " s"),
    formatNumber(findMaximum(statuses.map((status) => status.member_count))),
    `${ownedStatuses.length} of ${statuses.length}`,
    formatNumber(computeLag(statuses.filter(isSelected)), " tx"),
    ownedStatuses.find(isSelected)?.owner ?? "none",
  ];
}
