// Plots this node's request rate and latency over the last minute.

import { createBadge, createElement, createSvgElement, setContent } from "./dom.js";
import { parseCounts, parseHistograms, summarizeInterval } from "./metrics.js";

const WINDOW_SECONDS = 60;
const COLOR_BY_SERIES = { recalls: "primary", writes: "secondary", errors: "failure" };
const MAX_INTERVAL_SECONDS = 4;
const NO_VALUES = { rate: null, p99Ms: null };
const AREA = { left: 52, right: 496, top: 10, bottom: 130 };

let previousReading = null;
let samples = [];

export function updateCharts(metricsText) {
  const seconds = performance.now() / 1000;
  const reading = { seconds, ...parseHistograms(metricsText), counts: parseCounts(metricsText) };
  const isContiguous = previousReading !== null && seconds - previousReading.seconds <= MAX_INTERVAL_SECONDS;
  samples = samples.filter((sample) => seconds - sample.seconds <= WINDOW_SECONDS);
  samples.push({ seconds, ...(isContiguous ? summarizeReadings(previousReading, reading) : {}) });
  previousReading = reading;
  renderChart("rate-chart", "rate", ["recalls", "writes", "errors"]);
  renderChart("latency-chart", "p99Ms", ["recalls", "writes"]);
}

/** Leaves a gap before the next reading. */
export function interruptCharts() {
  previousReading = null;
}

function summarizeReadings(earlier, later) {
  const seconds = later.seconds - earlier.seconds;
  const computeRate = (name) => {
    const count = later.counts[name] - earlier.counts[name];
    return count < 0 ? null : count / seconds;
  };
  return {
    recalls: { ...summarizeInterval(earlier.recalls, later.recalls, seconds), rate: computeRate("recalls") },
    writes: { ...summarizeInterval(earlier.writes, later.writes, seconds), rate: computeRate("writes") },
    errors: { rate: computeRate("errors") },
  };
}

function renderChart(id, measure, seriesNames) {
  const allSeries = seriesNames.map((name) => ({
    name,
    color: COLOR_BY_SERIES[name],
    points: samples.map((sample) => ({
      ageSeconds: previousReading.seconds - sample.seconds,
      value: (sample[name] ?? NO_VALUES)[measure],
    })),
  }));
  const maximum = roundUpAxisLimit(
    Math.max(1, ...allSeries.flatMap(({ points }) => points.map(({ value }) => value ?? 0))),
  );
  const badges = allSeries.map(({ name, color, points }) =>
    createBadge(`${name} ${formatValue(points.at(-1)?.value)}`, color),
  );
  const paths = allSeries.map(({ color, points }) =>
    createSvgElement("path", { "data-color": color, d: formatPath(points, maximum) }),
  );
  setContent(
    id,
    createElement("p", { class: "legend" }, ...badges),
    createSvgElement("svg", { viewBox: "0 0 500 150", "aria-hidden": "true" }, ...createAxes(maximum), ...paths),
  );
}

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= value);
}

function computeY(fraction) {
  return AREA.bottom - fraction * (AREA.bottom - AREA.top);
}

function createAxes(maximum) {
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  return [
    ...[0, 0.5, 1].flatMap((fraction) => [
      createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: computeY(fraction), y2: computeY(fraction) }),
      createLabel(AREA.left - 6, computeY(fraction) + 4, "end", formatValue(fraction * maximum)),
    ]),
    createLabel(AREA.left, AREA.bottom + 16, "start", `${WINDOW_SECONDS} s ago`),
    createLabel(AREA.right, AREA.bottom + 16, "end", "now"),
  ];
}

/** A point without a value interrupts the line. The segment of length 0 makes an isolated point visible. */
function formatPath(points, maximum) {
  return points
    .map(({ ageSeconds, value }, index) => {
      if (value === null) {
        return "";
      }
      const position = `${AREA.right - (ageSeconds / WINDOW_SECONDS) * (AREA.right - AREA.left)},${computeY(value / maximum)}`;
      return index === 0 || points[index - 1].value === null ? `M${position}h0` : `L${position}`;
    })
    .join("");
}

function formatValue(value) {
  return value?.toLocaleString("en-US", { maximumSignificantDigits: 3 }) ?? "-";
}
