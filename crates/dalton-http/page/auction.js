// One auction's result, terms and demand curve.

import { createDemandChart } from "./demand.js";
import {
  createBadge, createElement, createFieldList, createNote, fetchJson, fetchPrivateJson, formatCents, formatCount,
  formatName, formatRate, formatTime, isDenial,
} from "./support.js";

const PHASE_CLASSES = { open: "accent", cutoff_held: "warning", closed: "warning", opening: "warning", settled: "good", voided: "bad" };
const CLOSE_CLASSES = { complete: "good", partial: "warning", observed: "accent", degraded: "warning", missed: "bad" };

export const getAction = ({ direction }) => (direction === "lowest_rate_first" ? "Borrow" : "Lend");

export const isOpen = ({ phase }) => phase.kind === "open";

/** Returns what the state of an open auction depends on: the time, and the cutoffs that a halt moves. */
export async function fetchMarket() {
  const [time, { statement }] = await Promise.all([fetchJson("time"), fetchJson("market/held-cutoffs")]);
  const holds = statement.state.answer.held_cutoffs.map((hold) => [hold.auction_id, hold]);
  return { timeMs: Number(time.cluster_time_ms), holds: new Map(holds) };
}

/** Returns when an open auction closes, or null while a halt holds its cutoff. */
export const findClosingTime = ({ summary: { id, cutoff_ms } }, { holds }) =>
  (holds.get(id)?.is_held ? holds.get(id).final_cutoff_ms : cutoff_ms);

/** Only an open auction needs `market`. */
export function getPhaseName(auction, market) {
  if (!isOpen(auction)) return auction.phase.kind;
  if (market.timeMs < Number(auction.terms.clearing.open_ms)) return "not_open_yet";
  return findClosingTime(auction, market) === null ? "cutoff_held" : "open";
}

export const createPhaseBadge = (name) => createBadge(formatName(name), PHASE_CLASSES[name]);

const formatOptional = (value, format) => (value === null || value === undefined ? "None" : format(value));
const formatSeconds = (durationMs) => `${(Number(durationMs) / 1000).toLocaleString("en-US")} s`;

function describeFinalCutoff({ final_cutoff_ms, is_held }) {
  if (final_cutoff_ms !== null) return formatTime(final_cutoff_ms);
  return is_held ? "After the market resumes" : "Later only if the halt lasts until about the cutoff";
}

function listStateFields({ summary, terms, phase, extension_count }, market) {
  const fields = {
    "Cutoff": formatTime(summary.cutoff_ms),
    "Bids, withdrawn ones included": formatCount(summary.bid_count),
  };
  const hold = market?.holds.get(summary.id);
  if (phase.kind === "open" && hold) fields["Final cutoff"] = describeFinalCutoff(hold);
  if (extension_count) fields["Extensions"] = formatCount(extension_count);
  if (phase.kind === "voided") fields["Voided"] = formatName(phase.reason);
  if (summary.closing) {
    // A close under rules version 1 has no status.
    const status = summary.close_status ?? (summary.is_cutoff_close_observed ? "observed" : "missed");
    fields["Cutoff close"] = createBadge(formatName(status), CLOSE_CLASSES[status]);
    if (summary.unconfirmed_validators) fields["Unconfirmed validators"] = summary.unconfirmed_validators.join(", ");
    if (summary.overloaded_validators) fields["Overloaded validators"] = summary.overloaded_validators.join(", ");
  }
  if (phase.kind === "settled") {
    const { stop_out_rate_ppm, total_awarded_cents, valid_bid_cents, bidder_count } = phase.result;
    fields["Stop-out rate"] = stop_out_rate_ppm === null ? "–" : formatRate(stop_out_rate_ppm);
    fields["Awarded"] = formatCents(total_awarded_cents);
    fields["Valid bids"] = formatCents(valid_bid_cents);
    fields["Bid to cover"] = (Number(valid_bid_cents) / Number(terms.clearing.offering_cents)).toFixed(2);
    fields["Bidders"] = formatCount(bidder_count);
  }
  return fields;
}

function describeOutageRule({ kind, extension_ms, max_extension_count, extends_degraded_close }) {
  if (!extension_ms) return formatName(kind);
  const extension = `Extend by ${formatSeconds(extension_ms)}${extends_degraded_close ? ", also if degraded" : ""}`;
  return kind === "extend" ? extension : `${extension}; close after extension ${max_extension_count}`;
}

function listTermFields({ summary, terms, terms: { clearing } }) {
  const fields = {
    "Offering": `${getAction(clearing)} ${formatCents(clearing.offering_cents)}`,
    "Pricing": formatName(clearing.pricing),
    "Reserve rate": formatOptional(clearing.reserve_rate_ppm, formatRate),
    "Lot": formatCents(clearing.lot_cents),
    "Rate tick": formatRate(clearing.rate_tick_ppm),
    "Proration": formatName(clearing.proration),
    "Award cap": formatOptional(clearing.award_cap_cents, formatCents),
    "Noncompetitive limit": formatOptional(clearing.noncompetitive_limit_cents, formatCents).replace("None", "Not accepted"),
    "Bids per bidder": formatCount(clearing.max_bids_per_bidder),
    "Eligible": terms.bidder_list === null ? "Every account" : `List ${terms.bidder_list}`,
    "Maturity": formatTime(terms.maturity_ms),
    "Day count": `Actual/${terms.day_count_basis}`,
    "After a missed close": describeOutageRule(terms.outage_rule),
    "Opening timeout": formatSeconds(terms.opening_timeout_ms),
  };
  if (Number(clearing.open_ms)) fields["Opens"] = formatTime(clearing.open_ms);
  if (clearing.noncompetitive_total_cents) fields["Noncompetitive total"] = formatCents(clearing.noncompetitive_total_cents);
  if (Number(terms.overallotment_limit_cents)) fields["Overallotment limit"] = formatCents(terms.overallotment_limit_cents);
  if (terms.reference) fields["Reference"] = terms.reference;
  if (terms.refinances) fields["Refinances"] = createElement("a", { class: "id", href: `#${terms.refinances}` }, terms.refinances);
  return { ...fields, "Auctioneer": createElement("span", { class: "id" }, summary.auctioneer) };
}

/** These are public. */
export const describeAuction = (auction, market, leadingFields) => [
  createFieldList({ ...leadingFields, ...listStateFields(auction, market) }),
  createElement("h3", {}, "Terms"),
  createFieldList(listTermFields(auction)),
  createElement("h3", {}, "Demand"),
];

/** Returns the curve for a container of `widthPx` or else a note, and whether its request must be repeated. */
export async function createDemand(auction, widthPx) {
  if (auction.phase.kind === "voided") return [createNote("A voided auction has no demand curve."), false];
  if (auction.phase.kind !== "settled") {
    return [createNote("Bids are sealed, so the demand curve appears only after the auction has settled."), false];
  }
  try {
    const { levels } = await fetchPrivateJson(`auctions/${auction.summary.id}/demand`);
    return [levels.length ? createDemandChart(auction, levels, widthPx) : createNote("No bid was valid."), false];
  } catch (error) {
    const text = ["key_required", "forbidden"].includes(error.cause)
      ? "The demand curve is private, and needs a key of the auctioneer or an auditor. Enter its read token at the top of the page."
      : `The demand curve is unavailable: ${error.message}`;
    return [createNote(text), !isDenial(error)];
  }
}
