// The sealed auctions, starting with those that close next, and the details of the selected one.

import {
  createDemand, createPhaseBadge, describeAuction, fetchMarket, findClosingTime, getAction, getPhaseName, isOpen,
} from "./auction.js";
import { createElement, createNote, fetchJson, formatCents, formatTime, getElement } from "./support.js";

const PAGE_LENGTH = 64;

let auctions = [];
/** The least number of auctions with a past cutoff that are requested. */
let pastAuctionCount = 1;
let hasOlderAuctions = false;
let selected = null;
let market = null;
/** The JSON of what is shown. Unchanged elements stay, and keep their focus and selection. */
let shownList = null;
let shownDetails = null;

const isSelected = ({ summary }) => summary.id === selected?.summary.id;
/** A cancelled auction has no closing, and can precede open ones in the API's list. */
const countPastAuctions = (listed) => listed.filter(({ summary }) => summary.closing).length;

function createListItem(auction) {
  const { summary, terms: { clearing } } = auction;
  const button = createElement("button", { "aria-pressed": isSelected(auction) },
    `${getAction(clearing)} ${formatCents(clearing.offering_cents)}`,
    createPhaseBadge(getPhaseName(auction, market)),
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

async function showAuctions() {
  const list = JSON.stringify([hasOlderAuctions, auctions.map((auction) =>
    [auction.summary.id, auction.summary.cutoff_ms, getPhaseName(auction, market), isSelected(auction)])]);
  if (list !== shownList) {
    shownList = list;
    const items = auctions.length ? auctions.map(createListItem) : [createNote("The ledger holds no sealed auction.")];
    if (hasOlderAuctions) items.push(createOlderButton());
    getElement("auction-list").replaceChildren(...items);
  }
  const closingMs = selected && findClosingTime(selected, market);
  const details = JSON.stringify([selected, selected && market.holds.get(selected.summary.id), innerWidth, getElement("token").value]);
  if (details === shownDetails) return;
  shownDetails = details;
  const section = getElement("auction");
  if (!selected) return section.replaceChildren();
  // While a failed request is retried, its error stays.
  const demand = section.firstChild?.textContent === selected.summary.id ? section.lastChild.cloneNode(true) : createNote("");
  const countdown = isOpen(selected) && closingMs ? { "Closes in": createElement("span", { id: "countdown" }) } : {};
  section.replaceChildren(createElement("code", {}, selected.summary.id), ...describeAuction(selected, market, countdown), demand);
  const [element, hasFailed] = await createDemand(selected, section.clientWidth);
  if (hasFailed) shownDetails = null;
  demand.replaceWith(element);
}

export const fetchAuctions = async (path) => (await fetchJson(path)).statement.state.answer.sealed_auctions;

/** The API lists the latest cutoffs first, so every open auction precedes the first past one. */
async function listAuctions() {
  const listed = new Map();
  for (let query = ""; ;) {
    const { height, answer: { sealed_auctions: page } } = (await fetchJson(`auctions${query}`)).statement.state;
    for (const auction of page) listed.set(auction.summary.id, auction);
    const all = [...listed.values()];
    if (page.length < PAGE_LENGTH || countPastAuctions(all) >= pastAuctionCount) {
      return [[...all.filter(isOpen).reverse(), ...all.filter((auction) => !isOpen(auction))], page.length === PAGE_LENGTH];
    }
    const { cutoff_ms, id } = page.at(-1).summary;
    query = `?after_cutoff_ms=${cutoff_ms}&after_auction_id=${id}`;
    // The cutoff of an open auction can move to an earlier page.
    if (!page.some((auction) => auction.summary.closing)) query += `&height=${height}`;
  }
}

export async function refreshAuctions() {
  const [[listed, hasMore], currentMarket] = await Promise.all([listAuctions(), fetchMarket()]);
  const previous = selected;
  const current = previous ? listed.find(isSelected) ?? (await fetchAuctions(`auctions/${previous.summary.id}`))[0] : listed[0];
  if (selected === previous) selected = current ?? previous;
  [auctions, hasOlderAuctions, market] = [listed, hasMore, currentMarket];
  await showAuctions();
  const seconds = Math.max(0, Math.ceil((Number(selected && findClosingTime(selected, market)) - market.timeMs) / 1000));
  const parts = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60, seconds % 60];
  getElement("countdown")?.replaceChildren(parts.map((part) => String(part).padStart(2, "0")).join(":"));
}

export function showAuctionError(error) {
  shownList = shownDetails = null;
  getElement("auction-list").replaceChildren(createNote(`Auctions are unavailable: ${error.message}`));
  getElement("auction").replaceChildren();
}
