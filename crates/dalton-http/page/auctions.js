// The sealed auctions, starting with those that close next, and the details of the selected one.

import { createDemandChart } from "./demand.js";
import {
  createBadge, createElement, createFields, createNote, fetchJson, fetchPrivateJson, formatCents, formatCount,
  formatName, formatRate, formatTime, getElement,
} from "./support.js";

const PHASE_CLASSES = { open: "accent", closed: "warning", opening: "warning", settled: "good", voided: "bad" };
const CLOSE_CLASSES = { complete: "good", partial: "warning", observed: "accent", degraded: "warning", missed: "bad" };
const PAGE_LENGTH = 64;

let auctions = [];
/** The least number of auctions with a past cutoff that are requested. */
let pastAuctionCount = 1;
let hasOlderAuctions = false;
let selected = null;
let clusterTimeMs = 0;
/** The JSON of what is shown. Unchanged elements stay, and keep their focus and selection. */
let shownList = null;
let shownDetails = null;

const isSelected = ({ summary }) => summary.id === selected?.summary.id;
const getPhaseName = ({ phase, terms }) =>
  (phase.kind === "open" && clusterTimeMs < Number(terms.clearing.open_ms) ? "not_open_yet" : phase.kind);
const isOpen = ({ phase }) => phase.kind === "open";
const countPastAuctions = (listed) => listed.filter((auction) => !isOpen(auction)).length;
const getAction = ({ direction }) => (direction === "lowest_rate_first" ? "Borrow" : "Lend");

function createListItem(auction) {
  const { summary, terms: { clearing } } = auction;
  const button = createElement("button", { "aria-pressed": isSelected(auction) },
    `${getAction(clearing)} ${formatCents(clearing.offering_cents)}`,
    createBadge(formatName(getPhaseName(auction)), PHASE_CLASSES[getPhaseName(auction)]),
    createElement("span", { class: "note" }, `Cutoff ${formatTime(summary.cutoff_ms)}`));
  button.addEventListener("click", () => {
    selected = auctions.find((listed) => listed.summary.id === summary.id) ?? auction;
    showAuctions().catch(showAuctionError);
  });
  return button;
}

function createOlderButton() {
  const button = createElement("button", {}, "Show older auctions");
  button.addEventListener("click", () => {
    pastAuctionCount = countPastAuctions(auctions) + 1;
    button.textContent = "Loading";
  });
  return button;
}

function listFields({ summary, terms, phase }) {
  const fields = {
    "Cutoff": formatTime(summary.cutoff_ms),
    "Pricing": formatName(terms.clearing.pricing),
    "Bids, withdrawn ones included": formatCount(summary.bid_count),
    "Maturity": formatTime(terms.maturity_ms),
  };
  if (phase.kind === "open") fields["Closes in"] = createElement("span", { id: "countdown" });
  if (phase.kind === "voided") fields["Voided"] = formatName(phase.reason);
  if (summary.closing) {
    // A close under rules version 1 has no status.
    const status = summary.close_status ?? (summary.is_cutoff_close_observed ? "observed" : "missed");
    fields["Cutoff close"] = createBadge(formatName(status), CLOSE_CLASSES[status]);
    if (summary.unconfirmed_validators) fields["Unconfirmed validators"] = summary.unconfirmed_validators.join(", ");
    if (summary.overloaded_validators) fields["Overloaded validators"] = summary.overloaded_validators.join(", ");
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
  const { levels } = await fetchPrivateJson(`auctions/${auction.summary.id}/demand`);
  return levels.length ? createDemandChart(auction, levels) : createNote("No bid was valid.");
}

async function showAuctions() {
  const list = JSON.stringify([hasOlderAuctions, auctions.map((auction) =>
    [auction.summary.id, auction.summary.cutoff_ms, getPhaseName(auction), isSelected(auction)])]);
  if (list !== shownList) {
    shownList = list;
    const items = auctions.length ? auctions.map(createListItem) : [createNote("The ledger holds no sealed auction.")];
    if (hasOlderAuctions) items.push(createOlderButton());
    getElement("auction-list").replaceChildren(...items);
  }
  const details = JSON.stringify(selected);
  if (details === shownDetails) return;
  shownDetails = details;
  const section = getElement("auction");
  if (!selected) return section.replaceChildren();
  // While a failed request is retried, its error stays.
  const demand = section.firstChild?.textContent === selected.summary.id ? section.lastChild.cloneNode(true) : createNote("");
  section.replaceChildren(createElement("code", {}, selected.summary.id),
    createElement("dl", { class: "fields" }, ...createFields(listFields(selected))), demand);
  demand.replaceWith(await createDemand(selected).catch((error) => {
    shownDetails = null;
    return createNote(`The demand curve is unavailable: ${error.message}`);
  }));
}

const fetchAuctions = async (path) => (await fetchJson(path)).statement.state.answer.sealed_auctions;

/** The API lists the latest cutoffs first, so every open auction precedes the first past one. */
async function listAuctions() {
  const listed = new Map();
  for (let query = ""; ;) {
    const page = await fetchAuctions(`auctions${query}`);
    for (const auction of page) listed.set(auction.summary.id, auction);
    const all = [...listed.values()];
    if (page.length < PAGE_LENGTH || countPastAuctions(all) >= pastAuctionCount) {
      return [[...all.filter(isOpen).reverse(), ...all.filter((auction) => !isOpen(auction))], page.length === PAGE_LENGTH];
    }
    const { cutoff_ms, id } = page.at(-1).summary;
    query = `?after_cutoff_ms=${cutoff_ms}&after_auction_id=${id}`;
  }
}

export async function refreshAuctions() {
  const [[listed, hasMore], time] = await Promise.all([listAuctions(), fetchJson("time")]);
  const previous = selected;
  const current = previous ? listed.find(isSelected) ?? (await fetchAuctions(`auctions/${previous.summary.id}`))[0] : listed[0];
  if (selected === previous) selected = current ?? previous;
  [auctions, hasOlderAuctions, clusterTimeMs] = [listed, hasMore, Number(time.cluster_time_ms)];
  await showAuctions();
  const seconds = Math.max(0, Math.ceil((Number(selected?.summary.cutoff_ms) - clusterTimeMs) / 1000));
  const parts = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  getElement("countdown")?.replaceChildren(parts.map((part) => String(part).padStart(2, "0")).join(":"));
}

export function showAuctionError(error) {
  shownList = shownDetails = null;
  getElement("auction-list").replaceChildren(createNote(`Auctions are unavailable: ${error.message}`));
  getElement("auction").replaceChildren();
}
