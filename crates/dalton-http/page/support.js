// Building elements, formatting values and calling the API. A string from the ledger only ever
// becomes a text node, and the content security policy forbids parsing one as HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const REQUEST_TIMEOUT_MS = 25_000;
const POLL_INTERVAL_MS = 1000;
/** Data that has not been confirmed for this long is marked as stale. */
export const STALE_AFTER_MS = 3000;
const AXIS_TICKS_MS = [-1000, -100, -10, 0, 10, 100, 1000];

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createSvg = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);

export const createBadge = (text, colorClass = "") => createElement("span", { class: `badge ${colorClass}` }, text);

export const createNote = (text) => createElement("p", { class: "note" }, text);

/** Returns the children of a description list, from an object of labels and values. */
export const createFields = (fields) =>
  Object.entries(fields).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));

export const createFieldList = (fields) => createElement("dl", { class: "fields" }, ...createFields(fields));

export const formatCount = (count) => BigInt(count).toLocaleString("en-US");

/** Exact for any decimal string. */
export const formatCents = (cents) =>
  `${formatCount(BigInt(cents) / 100n)}.${String(BigInt(cents) % 100n).padStart(2, "0")}`;

export const formatRate = (ratePpm) => `${(ratePpm / 10_000).toFixed(4).replace(/0{1,2}$/, "")}%`;

export const formatOffset = (offsetMs, digitCount = 0) =>
  `${offsetMs.toLocaleString("en-US", {
    signDisplay: "exceptZero", minimumFractionDigits: digitCount, maximumFractionDigits: digitCount,
  })} ms`;

export function formatTime(timeMs) {
  const date = new Date(Number(timeMs));
  return Number.isNaN(date.getTime()) ? `${timeMs} ms` : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

export const formatTimeOfDay = (timeMs) => formatTime(timeMs).slice(11, 23);

export const formatName = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");

/**
 * Maps an offset to a position on an axis that is linear near zero and logarithmic beyond, so
 * that one fixed axis shows both honest and lying clocks. Offsets past its ends are clamped.
 */
export function computeAxisPosition(offsetMs) {
  const fraction = Math.asinh(offsetMs / 2) / Math.asinh(AXIS_TICKS_MS.at(-1) / 2);
  return `${50 + 50 * Math.max(-1, Math.min(1, fraction))}%`;
}

export function createOffsetAxis() {
  const createLabel = (tickMs) => createSvg("text", { x: computeAxisPosition(tickMs), y: 19 },
    Math.abs(tickMs) === 1000 ? `${tickMs / 1000} s` : `${tickMs}${tickMs ? "" : " ms"}`);
  return createSvg("svg", {}, ...AXIS_TICKS_MS.map(createLabel));
}

export function createOffsetPlot(marks) {
  const lines = AXIS_TICKS_MS.map((tickMs) => {
    const x = computeAxisPosition(tickMs);
    return createSvg("line", { class: tickMs ? "grid" : "median", x1: x, x2: x, y1: 0, y2: "100%" });
  });
  return createElement("td", { class: "plot" }, createSvg("svg", {}, ...lines, ...marks));
}

/** Throws the API's error message, with its code as `cause`. */
export async function fetchJson(path, headers = {}) {
  const response = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  // A proxy's error page has another format.
  const body = await response.json().catch(() => null);
  const { code, message = `the node or a proxy answered with HTTP status ${response.status}` } = body?.error ?? {};
  const keyMessage = "it is private and needs a key. Enter a read token at the top of the page";
  throw new Error(code === "key_required" ? keyMessage : message, { cause: code });
}

/** Only private data gets the token, so that an expired one leaves the rest of the page working. */
export function fetchPrivateJson(path) {
  const token = getElement("token").value.trim();
  return fetchJson(path, token ? { "Dalton-Token": encodeURIComponent(token) } : {});
}

/** Only another token changes such an error, so its request is not repeated. */
export const isDenial = (error) => ["key_required", "forbidden", "invalid_token"].includes(error.cause);

/** Saves `answer` as a file. A link to the API could not send the token, and leaving the page would lose it. */
export function createCertificateButton(name, answer) {
  const attributes = { class: "secondary", title: "Save the certificate" };
  const button = createElement("button", attributes, `Save ${answer.certificate.block.proof.votes.signers.length} commit votes`);
  button.addEventListener("click", () => {
    const href = URL.createObjectURL(new Blob([JSON.stringify(answer)], { type: "application/json" }));
    createElement("a", { href, download: `${name}.json` }).click();
    setTimeout(() => URL.revokeObjectURL(href), REQUEST_TIMEOUT_MS);
  });
  return button;
}

/**
 * Returns a function to call whenever the element `id` is known to be current. Without a recent
 * call, the element has the class `stale`.
 */
export function trackFreshness(id) {
  let confirmedAtMs = Date.now();
  const updateClass = () =>
    getElement(id).classList.toggle("stale", Math.abs(Date.now() - confirmedAtMs) > STALE_AFTER_MS);
  // Timers stop while the device sleeps or the page is hidden, so this compares wall times.
  setInterval(updateClass, POLL_INTERVAL_MS / 4);
  document.addEventListener("visibilitychange", updateClass);
  return () => {
    confirmedAtMs = Date.now();
    updateClass();
  };
}

/** Calls `refresh` now and a second after each call ends, while the page is visible. */
export async function pollRepeatedly(refresh, handleError) {
  for (;;) {
    if (!document.hidden) await refresh().catch(handleError);
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
