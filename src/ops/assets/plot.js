// A small line plot over time.
import { html, svg } from "./dom.js";

/** @typedef {Record<string, number>} Point Has `time`, in seconds. A figure that is unknown is absent. */
/**
 * @typedef {object} Plot
 * @property {string} title
 * @property {Record<string, string>} series Each figure's label.
 * @property {(value: number) => string} format
 * @property {number} leastTop The axis reaches at least this high.
 */

const WIDTH = 440;
const LEFT = 48;
const TOP = 8;
const BOTTOM = 98;
const SHORTEST_SPAN_SECONDS = 60;

/** The first of 1, 2, 4, 6, 8 or 10 times a power of ten that is at least `value`. @param {number} value */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/** @param {number} seconds */
export function clockTime(seconds) {
  return new Date(seconds * 1000).toLocaleTimeString([], { hourCycle: "h23" });
}

/** Leaves a gap where the figure is unknown. @param {Point[]} points @param {string} name @param {(point: Point) => string} place */
function pathOf(points, name, place) {
  const steps = points.map((point, i) => {
    if (!(name in point)) return "";
    return i > 0 && name in points[i - 1] ? `L${place(point)}` : `M${place(point)}h0`;
  });
  return steps.join("");
}

/** @param {Plot} plot @param {Point[]} points At least one. */
export function drawPlot({ title, series, format, leastTop }, points) {
  const latest = points[points.length - 1];
  const names = Object.keys(series);
  const begin = Math.min(points[0].time, latest.time - SHORTEST_SPAN_SECONDS);
  const top = roundUp(
    Math.max(leastTop, ...points.flatMap((point) => names.map((name) => point[name] ?? 0))),
  );
  const x = (/** @type {number} */ time) =>
    LEFT + ((WIDTH - LEFT - 2) * (time - begin)) / (latest.time - begin);
  const y = (/** @type {number} */ value) => BOTTOM - ((BOTTOM - TOP) * value) / top;

  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const times = [
    svg("text", { x: LEFT, y: BOTTOM + 15 }, clockTime(begin)),
    svg("text", { x: WIDTH, y: BOTTOM + 15, "text-anchor": "end" }, clockTime(latest.time)),
  ];
  const lines = names.map((name, i) => {
    const d = pathOf(points, name, (point) => `${x(point.time).toFixed(1)} ${y(point[name]).toFixed(1)}`);
    return svg("path", { class: `series-${i}`, "data-figure": name, d });
  });
  const legend = names.map((name, i) =>
    html("span", { class: `series-${i}` }, `${series[name]} ${name in latest ? format(latest[name]) : "–"}`),
  );
  return html(
    "div",
    { class: "card" },
    html("h2", {}, title, html("span", { class: "legend" }, ...legend)),
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${BOTTOM + 18}`, role: "img", "aria-label": title },
      ...grid,
      ...times,
      ...lines,
    ),
  );
}
