import { createBadge, createElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { MAX_DATA_AGE_MILLIS } from "./refresh.js";

const MAX_SPAN_MILLIS = 15 * 60_000;
const MIN_SPAN_MILLIS = 30_000;
const POINT_RADIUS = 3;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [1100, 230, 64, 10, 200];
/** @type {Tone[]} */
const SITE_TONES = ["good", "accent", "warning", "bad"];

/** @typedef {{time: number, namespace: string, lags: PeerLag[]}} LagSample */

/** @type {LagSample[]} */
let samples = [];

/**
 * @param {string} namespace
 * @param {number} time when the lags were measured
 * @param {PeerLag[]} lags empty if they are unknown
 */
export function recordLags(namespace, time, lags) {
  samples = samples.filter((sample) => time - sample.time < MAX_SPAN_MILLIS);
  samples.push({ time, namespace, lags });
}

/**
 * Splits the lags of `site` wherever a sample lacks it, or no sample was taken.
 *
 * @param {LagSample[]} shownSamples
 * @param {string} site
 */
function listSegments(shownSamples, site) {
  /** @type {{time: number, ageMillis: number}[][]} */
  const segments = [];
  let previousTime = -Infinity;
  for (const { time, lags } of shownSamples) {
    const lag = lags.find((entry) => entry.site === site);
    if (lag) {
      if (time - previousTime > MAX_DATA_AGE_MILLIS) {
        segments.push([]);
      }
      segments.at(-1)?.push({ time, ageMillis: Number(lag.ageMillis) });
    }
    previousTime = lag ? time : -Infinity;
  }
  return segments;
}

/**
 * @param {string} namespace
 * @param {string[]} sites
 */
export function createLagChart(namespace, sites) {
  const shown = samples.filter((sample) => sample.namespace === namespace);
  const now = Date.now();
  const span = Math.max(MIN_SPAN_MILLIS, now - (shown[0]?.time ?? now));
  const ages = shown.flatMap((sample) => sample.lags.map((lag) => Number(lag.ageMillis)));
  const limit = roundUp(Math.max(100, ...ages));
  const attributes = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" };
  const chart = createShape("svg", { ...attributes, "aria-label": "Replication lag over time" });
  const legend = createElement("div", { className: "toolbar" });
  chart.append(...createAxes(limit, span));
  sites.forEach((site, index) => {
    const tone = SITE_TONES[index % SITE_TONES.length] ?? "muted";
    const segments = listSegments(shown, site);
    // Later lines are dashed, so that sites with equal lag do not hide each other.
    const dashes = { "stroke-dasharray": `${legend.childElementCount * 6}` };
    for (const segment of segments) {
      const points = segment.map((sample) => [
        WIDTH - POINT_RADIUS - ((now - sample.time) / span) * (WIDTH - POINT_RADIUS - LEFT),
        BOTTOM - (sample.ageMillis / limit) * (BOTTOM - TOP),
      ]);
      const [cx = 0, cy = 0] = points.at(-1) ?? [];
      chart.append(
        createShape("polyline", { class: tone, points: points.join(" "), ...dashes }),
        createShape("circle", { class: tone, cx, cy, r: POINT_RADIUS, fill: "currentcolor" }),
      );
    }
    if (segments.length > 0) {
      legend.append(createBadge(site, tone));
    }
  });
  return createElement("div", { className: "card" }, legend, chart);
}

/**
 * @param {number} limit
 * @param {number} span
 */
function createAxes(limit, span) {
  const gridLines = [0, 0.5, 1].flatMap((fraction) => {
    const y = BOTTOM - fraction * (BOTTOM - TOP);
    const label = formatDuration(fraction * limit);
    return [
      createShape("line", { x1: LEFT, x2: WIDTH, y1: y, y2: y }),
      createShape("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, label),
    ];
  });
  return [
    ...gridLines,
    createShape("text", { x: LEFT, y: HEIGHT - 8 }, `${formatDuration(span)} ago`),
    createShape("text", { x: WIDTH, y: HEIGHT - 8, "text-anchor": "end" }, "now"),
  ];
}

/**
 * Rounds up to one significant digit.
 *
 * @param {number} value
 */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / magnitude) * magnitude;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, String(value));
  }
  shape.append(text);
  return shape;
}
