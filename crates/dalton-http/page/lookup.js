// The lookup of a transaction, a loan, an auction or a block. The id is in the URL's fragment, so a result can be linked to.

import { createDemand, createPhaseBadge, describeAuction, fetchMarket, getPhaseName, isOpen } from "./auction.js";
import { fetchAuctions } from "./auctions.js";
import { createBlockLink, createResultBadge, describeBlock } from "./block.js";
import {
  createBadge, createCertificateButton, createElement, createFieldList, createNote, fetchJson, fetchPrivateJson,
  formatCents, formatCount, formatName, formatTime, formatRate, getElement, isDenial, trackFreshness,
} from "./support.js";

const LOAN_CLASSES = { active: "accent", repaid: "good", defaulted: "bad" };
const MAX_VALUE_LENGTH = 400;

const confirmLookup = trackFreshness("lookup");
/** The id that is shown, and whether its result can no longer change. */
let lookup = null;

const createCode = (text) =>
  createElement("code", {}, text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH)}…` : text);

function decodeMemo(hex) {
  const bytes = Uint8Array.from(hex.match(/../g) ?? [], (digits) => parseInt(digits, 16));
  return new TextDecoder().decode(bytes) || "–";
}

function describeField([name, value]) {
  if (name === "memo") return ["Memo", decodeMemo(value)];
  if (value === null) return name === "principal_cents" ? ["Principal", "All"] : [formatName(name), "–"];
  if (name.endsWith("_cents")) return [formatName(name.replace("_cents", "")), formatCents(value)];
  if (name.endsWith("_ms")) return [formatName(name.replace("_ms", "")), formatTime(value)];
  return [formatName(name), createCode(typeof value === "string" ? value : JSON.stringify(value))];
}

function describeCommitted(id, answer) {
  const { certificate: { block, inclusion }, transaction: { body } } = answer;
  const { result } = inclusion.entry;
  const { kind, ...operation } = body.operation;
  const position = {
    "Operation": formatName(kind),
    "Result": createResultBadge(result),
    "Block time": formatTime(block.header.time_ms),
    "Position": createElement("span", {}, "Height ", createBlockLink(block.header.height), `, index ${formatCount(inclusion.index)}`),
    "Certificate": createCertificateButton(`transaction-${id}`, answer),
  };
  const content = Object.fromEntries(Object.entries({ sender: body.sender, ...operation }).map(describeField));
  return [position, content].map(createFieldList);
}

const describeFailure = (error, ...notes) =>
  ["Lookup failed", [createNote(formatName(error.message)), ...notes], isDenial(error)];

async function describeTransaction(id) {
  const answer = await fetchPrivateJson(`transactions/${id}`).catch((error) => ({ error }));
  if (answer.error) {
    return describeFailure(answer.error, createNote("The transaction may have committed or can still commit, so do not repeat it."));
  }
  if (answer.status === "committed") return ["Committed", describeCommitted(id, answer), true];
  // An id has no checksum, so the node answers a mistyped one as it does an uncommitted transaction.
  const [status, consequence] = answer.status === "expired"
    ? ["Not found", "its validity period is over, and no block will hold it"]
    : ["Not found yet", "the transaction can still commit, so do not repeat it"];
  return [status, [
    createNote("No block holds a transaction with this id. Compare it with the sender's record: a mistyped id gives the same answer, even if the payment succeeded."),
    createNote(`If the id is exact, ${consequence}.`),
  ]];
}

async function describeLoan(id) {
  const { statement } = await fetchPrivateJson(`loans/${id}`);
  const [loan] = statement.state.answer.loans;
  if (!loan) return ["Not found", [createNote("The ledger holds no loan with this id. It drops a repaid loan a day after its maturity.")]];
  const owedCents = loan.status === "repaid" ? 0n : BigInt(loan.principal_cents) + BigInt(loan.interest_cents);
  const fields = {
    "Status": createBadge(formatName(loan.status), LOAN_CLASSES[loan.status]),
    "Owed": formatCents(owedCents > 0n ? owedCents : 0n),
    "Borrowed": formatCents(loan.original_principal_cents),
    "Rate": formatRate(loan.rate_ppm),
    "Maturity": formatTime(loan.maturity_ms),
    "Lender": createCode(loan.lender),
    "Borrower": createCode(loan.borrower),
  };
  return ["Loan", [createFieldList(fields)]];
}

/** The ledger drops an old auction, and an archive holds only finished ones. */
async function findAuction(id) {
  const auctions = await fetchAuctions(`auctions/${id}`).catch((error) => (error.cause === "not_retained" ? [] : Promise.reject(error)));
  return auctions[0] ?? fetchJson(`auctions/${id}/result`).then(
    ({ certificate }) => certificate.event_proof.event.auction,
    (error) => (error.cause === "not_retained" ? null : Promise.reject(error)));
}

async function describeFoundAuction(id) {
  const auction = await findAuction(id);
  if (!auction) {
    return ["Not found", [createNote("This node holds no sealed auction with this id. Validators hold recent auctions, and archives hold finished ones.")]];
  }
  const { kind } = auction.phase;
  const [demand, hasFailed] = await createDemand(auction, getElement("lookup").firstChild.clientWidth);
  const market = isOpen(auction) ? await fetchMarket() : null;
  const details = describeAuction(auction, market, { "Phase": createPhaseBadge(getPhaseName(auction, market)) });
  return ["Auction", [...details, demand], ["settled", "voided"].includes(kind) && !hasFailed];
}

/** Returns a heading, the details, and whether they can no longer change. */
async function describeId(id) {
  if (/^[0-9a-f]{80}$/i.test(id)) return describeTransaction(id);
  if (/^[0-9a-f]{64}$/i.test(id)) return describeFoundAuction(id);
  if (/^[0-9a-f]{64}-\d+$/i.test(id)) return describeLoan(id);
  if (/^[1-9][\d,]{0,18}$/.test(id)) return ["Block", ...await describeBlock(BigInt(id.replaceAll(",", "")))];
  throw new Error("a transaction id is 80 hexadecimal digits, an auction id is 64, and a block height is a number from 1 on");
}

export async function refreshLookup() {
  const current = lookup;
  if (!current || current.isFinal) return confirmLookup();
  const { id } = current;
  const [status, details, isFinal = false] = await describeId(id).catch(describeFailure);
  if (lookup !== current || current.isFinal) return;
  current.isFinal = isFinal;
  confirmLookup();
  // Unchanged elements stay, and keep their selection.
  const [section, content] = [getElement("lookup"), createElement("div", {}, createCode(id), ...details)];
  if (!content.isEqualNode(section.lastChild)) section.replaceChildren(createElement("h2", {}, status), content);
}

function restartLookup() {
  const id = location.hash.slice(1);
  lookup = id ? { id, isFinal: false } : null;
  getElement("lookup").hidden = !id;
  getElement("lookup").replaceChildren(createElement("div", {}, createElement("progress", { "aria-label": "Looking up" })));
  refreshLookup();
}

function showLookup() {
  getElement("lookup-id").value = location.hash.slice(1);
  restartLookup();
}

export function enableLookup() {
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${getElement("lookup-id").value.trim()}`);
    showLookup();
  });
  addEventListener("hashchange", () => {
    showLookup();
    scrollTo(0, 0);
  });
  getElement("token").addEventListener("input", restartLookup);
  showLookup();
}
