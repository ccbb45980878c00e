// Clock offsets and penalties, by region.

import {
  computeAxisPosition, createBadge, createElement, createOffsetAxis, createOffsetPlot, createSvg, fetchJson,
  formatCents, formatCount, formatName, formatOffset, getElement,
} from "./support.js";

const REGION_COLOR_COUNT = 8;
const STANDING_CLASSES = { normal: "good", suspected: "warning", penalized: "bad" };

let validators = [];
let regions = [];

getElement("clock-axis").append(createOffsetAxis());

const getRegion = (validator) => validator?.region ?? "No region";
const getRegionClass = (region) => `region-${Math.max(0, regions.indexOf(region)) % REGION_COLOR_COUNT}`;
const convertToMs = (durationNs) => Number(durationNs) / 1e6;
const formatQuantity = (count, singular, plural) => `${formatCount(count)} ${count === 1 ? singular : plural}`;

export const getTotalStake = () => validators.reduce((sum, { stake }) => sum + Number(stake), 0);

export function describeValidator(index) {
  const validator = validators.find((candidate) => candidate.index === index);
  return { name: validator?.name ?? `validator ${index}`, regionClass: getRegionClass(getRegion(validator)) };
}

function createClockMarks(clock, regionClass) {
  const [corrected, source, x1, x2] = [clock.offset_ns, clock.source_offset_ns, clock.min_offset_ns, clock.max_offset_ns]
    .map((offsetNs) => computeAxisPosition(convertToMs(offsetNs)));
  const title = `Source clock ${formatOffset(convertToMs(clock.source_offset_ns), 1)}, ` +
    `round trip ${convertToMs(clock.round_trip_ns).toFixed(1)} ms`;
  return [createSvg("g", { class: regionClass }, createSvg("title", {}, title),
    createSvg("line", { class: "bounds", x1, x2, y1: "50%", y2: "50%" }),
    createSvg("circle", { class: "ring", cx: source, cy: "50%", r: 5.5 }),
    createSvg("circle", { class: "dot", cx: corrected, cy: "50%", r: 3.5 }))];
}

function createRows({ index, clock, standing }) {
  const { name, regionClass } = describeValidator(index);
  const row = createElement("tr", {},
    createElement("td", {}, name),
    createElement("td", { class: "number" }, clock ? formatOffset(convertToMs(clock.offset_ns), 1) : "no reply"),
    createOffsetPlot(clock ? createClockMarks(clock, regionClass) : []),
    createElement("td", {}, clock ? createBadge(formatName(standing.state), STANDING_CLASSES[standing.state]) : createBadge("Unreachable", "bad")));
  const penalty = standing.last_penalty;
  if (!penalty) return [row];
  const text = `${formatName(penalty.offence.kind)} at height ${formatCount(penalty.height)}: ` +
    `${formatCents(penalty.deduction_cents)} deducted, bond now ${formatCents(standing.bond_cents)}`;
  return [row, createElement("tr", { class: "penalty" }, createElement("td", { colspan: 4 }, text))];
}

function createRegionBody(region) {
  const members = validators.filter((validator) => getRegion(validator) === region);
  const penaltyCount = members.reduce((sum, { standing }) => sum + Number(standing.penalty_count), 0);
  const totals = `${formatQuantity(members.length, "validator", "validators")}, ${formatQuantity(penaltyCount, "penalty", "penalties")}`;
  const heading = createElement("th", { colspan: 4, scope: "rowgroup", class: getRegionClass(region) },
    region, createElement("span", {}, totals));
  return createElement("tbody", {}, createElement("tr", {}, heading), ...members.flatMap(createRows));
}

export async function refreshValidators() {
  ({ validators } = await fetchJson("validators"));
  regions = [...new Set(validators.map(getRegion))];
  const table = getElement("validators");
  table.replaceChildren(table.tHead, ...regions.map(createRegionBody));
  getElement("legend").replaceChildren(
    ...regions.map((region) => createElement("span", { class: getRegionClass(region) }, `● ${region}`)));
}

export function showValidatorError(error) {
  const [table, cell] = [getElement("validators"), createElement("td", { colspan: 4 }, `The clocks are unavailable: ${error.message}`)];
  table.replaceChildren(table.tHead, createElement("tbody", {}, createElement("tr", {}, cell)));
}
