import { refreshAuctions, showAuctionError } from "./auctions.js";
import { followBlocks, getTransactionRate, isStreamLive } from "./blocks.js";
import { enableLookup, refreshLookup } from "./lookup.js";
import { createFields, fetchJson, formatCount, formatTimeOfDay, getElement, pollRepeatedly, trackFreshness } from "./support.js";
import { describeValidator, getTotalStake, refreshValidators, showValidatorError } from "./validators.js";

const ARCHIVE_INDEX = 65535;
const STALE_STATUS_MS = 2000;

const [confirmSummary, confirmClocks, confirmAuctions] = ["summary", "clocks", "auctions"].map(trackFreshness);
let isNodeCurrent = false;

function showConnection(text, colorClass) {
  Object.assign(getElement("connection"), { textContent: text, className: `badge ${colorClass}` });
}

async function refreshStatus() {
  const timer = setTimeout(() => showConnection("Node not answering", "warning"), STALE_STATUS_MS);
  const [status] = await Promise.all([fetchJson("status"), refreshValidators().then(confirmClocks, showValidatorError)])
    .finally(() => clearTimeout(timer));
  followBlocks(status);
  if (status.validator === ARCHIVE_INDEX) showConnection("Archive: lookups only", "accent");
  else if (!status.is_current) showConnection("No recent commit", "warning");
  else showConnection(...(isStreamLive() ? ["Live", "good"] : ["No block stream", "warning"]));
  isNodeCurrent = status.is_current;
  confirmSummary();
  getElement("chain-name").textContent = status.chain_name;
  const totalStake = getTotalStake();
  getElement("summary").replaceChildren(...createFields({
    "Height": formatCount(status.committed_height),
    "Cluster time (UTC)": formatTimeOfDay(status.cluster_time_ms),
    "Transactions per second": formatCount(status.is_current ? Math.round(getTransactionRate()) : 0),
    "Connected stake": totalStake ? `${Math.floor((100 * Number(status.connected_stake)) / totalStake)}%` : "–",
    "Leader": status.leader === null ? "–" : describeValidator(status.leader).name,
    "This node": status.validator === ARCHIVE_INDEX ? "archive" : describeValidator(status.validator).name,
  }));
}

/** A node that is cut off still answers, from its last block. */
async function refreshCurrentAuctions() {
  await refreshAuctions();
  if (isNodeCurrent) confirmAuctions();
}

enableLookup();
pollRepeatedly(refreshLookup);
pollRepeatedly(refreshStatus, () => showConnection("Node unreachable", "bad"));
pollRepeatedly(refreshCurrentAuctions, showAuctionError);
