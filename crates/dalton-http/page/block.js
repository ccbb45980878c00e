// One block's header, ledger events and transactions.

import {
  createBadge, createElement, createFieldList, createNote, fetchJson, fetchPrivateJson, formatCents, formatCount,
  formatName, formatTime, isDenial,
} from "./support.js";

const SUCCESSFUL_RESULTS = ["applied", "bid_in_time", "withdrawal_applied"];
const MAX_ITEM_COUNT = 200;

export const createResultBadge = (result) => createBadge(formatName(result), SUCCESSFUL_RESULTS.includes(result) ? "good" : "bad");

export const createBlockLink = (height) => createElement("a", { href: `#${height}` }, formatCount(height));

const createIdLink = (id) => createElement("a", { class: "id", href: `#${id}` }, id);

function describeEvent({ event }) {
  const id = event.loan?.id ?? event.auction?.summary.id ?? (event.settlement ?? event.revocation ?? event).auction_id;
  const cents = event.paid_cents ?? event.amount_cents;
  return [createBadge(formatName(event.kind)), cents ? formatCents(cents) : "", id ? createIdLink(id) : ""];
}

function createList(items, describeItem) {
  if (!items.length) return [createNote("None.")];
  const rows = items.slice(0, MAX_ITEM_COUNT).map((item) => createElement("li", {}, ...describeItem(item)));
  const omission = items.length > MAX_ITEM_COUNT ? [createNote(`The first ${MAX_ITEM_COUNT} of ${formatCount(items.length)}.`)] : [];
  return [createElement("ul", { class: "items tall" }, ...rows), ...omission];
}

/** Returns the block's elements, and whether they are final for this token. */
export async function describeBlock(height) {
  const path = `blocks/${height}?include_entries=true&include_events=true`;
  const { block: { header, proof }, time_votes, entries, events, error } =
    await fetchPrivateJson(path).catch(async (error) => ({ ...await fetchJson(path), error }));
  const hiddenCount = (events[0]?.commitment.event_count ?? 0) - events.length;
  // The hash of a block with events starts with the word "events".
  const hasHiddenEvents = hiddenCount > 0 || (!events.length && header.state_changes_hash.startsWith("6576656e7473"));
  const isIncomplete = error && hasHiddenEvents;
  return [[
    createFieldList({
      "Time": formatTime(header.time_ms),
      "Transactions": formatCount(header.transaction_count),
      "Signed timestamps": formatCount(time_votes.votes.length),
      "Certificate": createElement("a", { href: `v1/blocks/${height}`, target: "_blank" }, `${proof.votes.signers.length} commit votes`),
      "Epoch": formatCount(header.epoch),
      "Previous": height > 1n ? createBlockLink(height - 1n) : "Genesis",
      "Next": createBlockLink(height + 1n),
    }),
    createElement("h3", {}, "Ledger events"),
    ...(events.length || !hasHiddenEvents ? createList(events, describeEvent) : []),
    ...(hasHiddenEvents ? [createNote("The block can have private events, each of which needs a key of its account or an auditor.")] : []),
    ...(isIncomplete ? [createNote(`Private events are unavailable: ${error.message}.`)] : []),
    createElement("h3", {}, "Transactions"),
    ...createList(entries ?? [], ({ id, result }) => [createResultBadge(result), createIdLink(id)]),
  ], !isIncomplete || isDenial(error)];
}
