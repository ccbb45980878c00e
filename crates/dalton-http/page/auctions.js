// The sealed auctions with the latest cutoffs, and the details of the selected one.

import { createDemandChart } from "./demand.js";
import {
  createBadge, createElement, createFields, createNote, fetchJson, formatCents, formatCount, formatName, formatRate,
  formatTime, getElement,
} from "./support.js";

const PHASE_CLASSES = { open: "accent", closed: "warning", opening: "warning", settled: "good", voided: "bad" };
const CLOSE_CLASSES = { complete: "good", partial: "warning", observed: "accent", degraded: "warning", missed: "bad" };

let auctions = [];
let selectedId = null;
/** The JSON of what is shown. Unchanged elements stay, and keep their focus and selection. */
let shownList = null;
let shownDetails = null;

const getSelected = () => auctions.find(({ summary }) => summary.id === selectedId) ?? auctions[0];
const getAction = ({ direction }) => (direction === "lowest_rate_first" ? "Borrow" : "Lend");

function createListItem(auction) {
  const { summary, terms: { clearing }, phase } = auction;
  const button = createElement("button", { "aria-pressed": auction === getSelected() },
    `${getAction(clearing)} ${formatCents(clearing.offering_cents)}`,
    createBadge(formatName(phase.kind), PHASE_CLASSES[phase.kind]),
    createElement("span", { class: "note" }, `Cutoff ${formatTime(summary.cutoff_ms)}`));
  button.addEventListener("click", () => {
    selectedId = summary.id;
    showAuctions().catch(showAuctionError);
  });
  return button;
}

function listFields({ summary, terms, phase }) {
  const fields = {
    "Cutoff": formatTime(summary.cutoff_ms),
    "Pricing": formatName(terms.clearing.pricing),
    "Bids": formatCount(summary.bid_count),
    "Maturity": formatTime(terms.maturity_ms),
  };
  if (phase.kind === "open") fields["Closes in"] = createElement("span", { id: "countdown" });
  if (phase.kind === "voided") fields["Voided"] = formatName(phase.reason);
  if (summary.closing) {
    // A close under rules version 1 has no status.
    const status = summary.close_status ?? (summary.is_cutoff_close_observed ? "observed" : "missed");
    fields["Cutoff close"] = createBadge(formatName(status), CLOSE_CLASSES[status]);
    if (summary.unconfirmed_validators) fields["Unconfirmed validators"] = summary.unconfirmed_validators.join(", ");
  }
  if (phase.kind === "settled") {
    const { stop_out_rate_ppm, total_awarded_cents, valid_bid_cents } = phase.result;
    fields["Stop-out rate"] = stop_out_rate_ppm === null ? "–" : formatRate(stop_out_rate_ppm);
    fields["Awarded"] = formatCents(total_awarded_cents);
    fields["Bid to cover"] = (Number(valid_bid_cents) / Number(terms.clearing.offering_cents)).toFixed(2);
  }
  return fields;
}

async function createDemand(auction) {
  if (auction.phase.kind === "voided") return createNote("A voided auction has no demand curve.");
  if (auction.phase.kind !== "settled") {
    return createNote("Bids are sealed, so the demand curve appears only after the auction has settled.");
  }
  const { levels } = await fetchJson(`auctions/${auction.summary.id}/demand`);
  return levels.length ? createDemandChart(auction, levels) : createNote("No bid was valid.");
}

async function showAuctions() {
  const auction = getSelected();
  const [list, details] = [[selectedId, auctions.map(({ summary, phase }) => [summary.id, summary.cutoff_ms, phase])], auction ?? 0]
    .map((value) => JSON.stringify(value));
  if (list !== shownList) {
    shownList = list;
    getElement("auction-list").replaceChildren(
      ...(auction ? auctions.map(createListItem) : [createNote("The ledger holds no sealed auction.")]));
  }
  if (details === shownDetails) return;
  shownDetails = details;
  const children = !auction ? [] : [
    createElement("code", {}, auction.summary.id),
    createElement("dl", { class: "fields" }, ...createFields(listFields(auction))),
    await createDemand(auction).catch((error) => createNote(`The demand curve is unavailable: ${error.message}`)),
  ];
  if (details === shownDetails) getElement("auction").replaceChildren(...children);
}

export async function refreshAuctions() {
  const [{ statement }, time] = await Promise.all([fetchJson("auctions"), fetchJson("time")]);
  auctions = statement.state.answer.sealed_auctions;
  await showAuctions();
  const seconds = Math.max(0, Math.ceil((Number(getSelected()?.summary.cutoff_ms) - Number(time.cluster_time_ms)) / 1000));
  const parts = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  getElement("countdown")?.replaceChildren(parts.map((part) => String(part).padStart(2, "0")).join(":"));
}

export function showAuctionError(error) {
  shownList = shownDetails = null;
  getElement("auction-list").replaceChildren(createNote(`Auctions are unavailable: ${error.message}`));
  getElement("auction").replaceChildren();
}
