// The demand curve: each rate against the cumulative amount that is bid at it or better.

import { createElement, createNote, createSvg, formatCents, formatRate } from "./support.js";

const [MAX_WIDTH, HEIGHT, LEFT, RIGHT_MARGIN, TOP, BOTTOM] = [900, 290, 60, 24, 22, 262];
const AMOUNT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** Returns about five round values that enclose the range. */
function listTicks(minimum, maximum) {
  const roughStep = Math.max(1, (maximum - minimum) / 6);
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const [first, last] = [Math.floor(minimum / step), Math.ceil(maximum / step)];
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

const createScale = (ticks, start, end) => (value) =>
  start + ((end - start) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]);

export function createDemandChart({ terms: { clearing }, phase: { result } }, levels, availableWidth) {
  const width = Math.min(availableWidth, MAX_WIDTH);
  const right = width - RIGHT_MARGIN;
  const rates = levels.map((level) => level.rate_ppm).filter((rate) => rate !== null);
  const [firstRate, lastRate] = [rates[0] ?? 0, rates.at(-1) ?? 0];
  const margin = Math.max(clearing.rate_tick_ppm, Math.abs(lastRate - firstRate) / 10);
  const rateTicks = listTicks(Math.min(firstRate, lastRate) - margin, Math.max(firstRate, lastRate) + margin);
  const totalCents = levels.reduce((sum, level) => sum + Number(level.bid_cents), 0);
  const amountTicks = listTicks(0, Math.max(totalCents, Number(clearing.offering_cents)));
  const [scaleX, scaleY] = [createScale(amountTicks, LEFT, right), createScale(rateTicks, BOTTOM, TOP)];

  const chart = createSvg("svg", { class: "demand", width, viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": "Demand curve" });
  for (const rate of rateTicks) {
    const y = scaleY(rate);
    chart.append(createSvg("line", { class: "grid", x1: LEFT, x2: right, y1: y, y2: y }),
      createSvg("text", { class: "end", x: LEFT - 8, y: y + 4 }, formatRate(rate)));
  }
  for (const cents of amountTicks) {
    chart.append(createSvg("text", { x: scaleX(cents), y: BOTTOM + 18 }, AMOUNT_FORMAT.format(cents / 100)));
  }

  const points = [];
  let startCents = 0;
  for (const level of levels) {
    // A noncompetitive bid has no rate, and is filled before the best rate.
    const y = scaleY(level.rate_ppm ?? firstRate);
    const [x, awardedX, endX] = [0, level.awarded_cents, level.bid_cents].map((cents) => scaleX(startCents + Number(cents)));
    const title = `${level.rate_ppm === null ? "Noncompetitive" : formatRate(level.rate_ppm)}: ` +
      `${formatCents(level.bid_cents)} bid, ${formatCents(level.awarded_cents)} awarded`;
    chart.append(createSvg("g", { class: "level" }, createSvg("title", {}, title),
      createSvg("rect", { class: "awarded", x, y, width: awardedX - x, height: BOTTOM - y }),
      createSvg("rect", { class: "unfilled", x: awardedX, y, width: Math.max(0, endX - awardedX), height: BOTTOM - y })));
    if (level.rate_ppm !== null) points.push(`${x},${y} ${endX},${y}`);
    startCents += Number(level.bid_cents);
  }
  const offeringX = scaleX(Number(clearing.offering_cents));
  chart.append(createSvg("polyline", { class: "curve", points: points.join(" ") }),
    createSvg("line", { class: "marker", x1: offeringX, x2: offeringX, y1: TOP - 4, y2: BOTTOM }),
    createSvg("text", { class: "marker-label", x: offeringX, y: TOP - 9 }, "Offering"));
  if (result.stop_out_rate_ppm !== null) {
    const y = scaleY(result.stop_out_rate_ppm);
    chart.append(createSvg("line", { class: "marker", x1: LEFT, x2: right, y1: y, y2: y }),
      createSvg("text", { class: "marker-label start", x: LEFT + 6, y: y - 6 }, `Stop-out ${formatRate(result.stop_out_rate_ppm)}`));
  }
  return createElement("div", {}, chart,
    createNote("Rate against the cumulative amount of valid bids. The blue part was awarded."));
}
