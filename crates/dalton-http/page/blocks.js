// The latest blocks, each with its signed timestamps around its median.

import {
  computeAxisPosition, createElement, createOffsetAxis, createOffsetPlot, createSvg, formatCount, formatOffset,
  formatTimeOfDay, getElement, STALE_AFTER_MS, trackFreshness,
} from "./support.js";
import { describeValidator } from "./validators.js";

const ROW_COUNT = 15;
/** Votes are spread over this height, because many have the same timestamp. */
const DOT_RANGE_PX = 18;

let stream = null;
let headers = [];
/** When the stream last opened or delivered a block. */
let streamActivityMs = 0;
let hasStreamDelivered = false;
const confirmBlocks = trackFreshness("recent-blocks");
const pauseButton = getElement("pause");
const isPaused = () => pauseButton.ariaPressed === "true";

getElement("block-axis").append(createOffsetAxis());
pauseButton.addEventListener("click", () => {
  pauseButton.ariaPressed = !isPaused();
  pauseButton.textContent = isPaused() ? "Resume" : "Pause";
});
// A hidden page does not hold one of the node's streams.
document.addEventListener("visibilitychange", () => document.hidden && closeStream());

function closeStream() {
  stream?.close();
  [stream, hasStreamDelivered] = [null, false];
}

export const isStreamLive = () => hasStreamDelivered;

function createRow({ block: { header }, time_votes: { votes } }) {
  const createDot = ({ reading }, index) => {
    const offsetMs = Number(BigInt(reading.timestamp_ms) - BigInt(header.time_ms));
    const { name, regionClass } = describeValidator(reading.validator);
    const cy = 5 + (DOT_RANGE_PX * (index + 0.5)) / votes.length;
    const attributes = { class: `dot ${regionClass}`, cx: computeAxisPosition(offsetMs), cy, r: votes.length > 20 ? 2 : 3 };
    return createSvg("circle", attributes, createSvg("title", {}, `${name}: ${formatOffset(offsetMs)}`));
  };
  return createElement("tr", {},
    createElement("td", {}, createElement("a", { href: `#${header.height}` }, formatCount(header.height))),
    createElement("td", {}, formatTimeOfDay(header.time_ms)),
    createElement("td", { class: "number" }, formatCount(header.transaction_count)),
    createOffsetPlot(votes.map(createDot)));
}

function handleBlock(event) {
  const answer = JSON.parse(event.data);
  headers = [...headers.slice(1 - ROW_COUNT), answer.block.header];
  [streamActivityMs, hasStreamDelivered] = [Date.now(), true];
  if (isPaused()) return;
  const rows = getElement("blocks");
  rows.prepend(createRow(answer));
  rows.children[ROW_COUNT]?.remove();
}

/** Opens the stream unless it is open. After an outage it starts at the tip, not at the backlog. */
export function followBlocks(status) {
  // A proxy can hold a stream open and deliver nothing.
  const isBehind = Number(headers.at(-1)?.height ?? 0) + 1 < Number(status.committed_height);
  if (isBehind && Date.now() - streamActivityMs > STALE_AFTER_MS) closeStream();
  if (!status.is_current) return;
  if (isStreamLive()) confirmBlocks();
  if (stream) return;
  streamActivityMs = Date.now();
  const firstHeight = Math.max(1, Number(status.committed_height) - ROW_COUNT + 1, Number(headers.at(-1)?.height ?? 0) + 1);
  stream = new EventSource(`v1/stream?first_height=${firstHeight}`);
  stream.addEventListener("block", handleBlock);
  stream.addEventListener("error", closeStream);
}

export function getTransactionRate() {
  if (headers.length < 2) return 0;
  const count = headers.slice(1).reduce((sum, header) => sum + header.transaction_count, 0);
  return (1000 * count) / (Number(headers.at(-1).time_ms) - Number(headers[0].time_ms));
}
