import { refreshAuctions, showAuctionError } from "./auctions.js";
import { followBlocks, getTransactionRate } from "./blocks.js";
import { enableLookup } from "./lookup.js";
import { createFields, fetchJson, formatCount, formatTimeOfDay, getElement, pollRepeatedly } from "./support.js";
import { describeValidator, getTotalStake, refreshValidators, showValidatorError } from "./validators.js";

const ARCHIVE_INDEX = 65535;
const STALE_STATUS_MS = 2000;

function showConnection(text, colorClass) {
  Object.assign(getElement("connection"), { textContent: text, className: `badge ${colorClass}` });
}

async function refreshStatus() {
  const timer = setTimeout(() => showConnection("Node not answering", "warning"), STALE_STATUS_MS);
  const [status] = await Promise.all([fetchJson("status"), refreshValidators().catch(showValidatorError)])
    .finally(() => clearTimeout(timer));
  if (status.validator === ARCHIVE_INDEX) showConnection("Archive: lookups only", "accent");
  else showConnection(...(status.is_current ? ["Live", "good"] : ["No recent commit", "warning"]));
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
  followBlocks(status);
}

enableLookup();
pollRepeatedly(1000, refreshStatus, () => showConnection("Node unreachable", "bad"));
pollRepeatedly(1000, refreshAuctions, showAuctionError);
