// Draws a rehearsal's result, which the page carries as JSON. All text enters the page as text.

/**
 * @typedef {{name: string, state: string, measured: string, limit: string, examples: string[]}} Check
 * @typedef {{text: string, from_s: number, to_s: number, stalls: number, wait_p999_ms: ?number,
 *   publish_max_ms: ?number}} Step
 * @typedef {{title: string, lines: {name: string, values: (number | null)[]}[]}} Plot
 * @typedef {{title: string, setting: string, outcome: string, summary: string, promises: Check[],
 *   guards: Check[], steps: Step[], plots: Plot[], figures: Record<string, number>}} Result
 */

const AREA = { left: 46, right: 552, top: 18, bottom: 168 };
/** @type {Record<string, string>} */
const MARKS = { held: "✓ held", broken: "✗ broken", unjudged: "not judged" };
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 2 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 2 });

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {Element} element
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @typedef {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => Element} Maker */
/** @type {Maker} */
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
/** @type {Maker} */
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string[]} cells */
const row = (...cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));

/**
 * @param {Check} check
 * @param {Record<string, string>} marks By its state.
 */
function checkRow(check, marks) {
  const examples = check.examples.map((example) => html("small", {}, example));
  return html(
    "tr",
    {},
    html("td", { class: `mark ${check.state}` }, marks[check.state]),
    html("td", {}, check.name),
    html("td", {}, check.measured, ...examples),
    html("td", { class: "limit" }, check.limit),
  );
}

/**
 * Round values from zero to the first that is at least `most`.
 * @param {number} most
 * @param {number} count About how many.
 */
function ticks(most, count) {
  const rough = (most || 1) / count;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  return Array.from({ length: Math.ceil((most || 1) / step) + 1 }, (_, index) => index * step);
}

/**
 * A line through the values, with a break wherever more than one in a row is missing.
 * @param {(number | null)[]} values
 * @param {(second: number) => number} x
 * @param {(value: number) => number} y
 */
function linePath(values, x, y) {
  let last = -Infinity;
  return values
    .map((value, second) => {
      if (value === null) return "";
      const point = `${x(second + 0.5).toFixed(1)} ${y(value).toFixed(1)}`;
      const joined = second - last <= 2;
      last = second;
      return joined ? `L${point}` : `M${point}h0`;
    })
    .join("");
}

/**
 * @param {Plot} plot
 * @param {Step[]} steps
 */
function figure(plot, steps) {
  const seconds = Math.max(1, ...plot.lines.map((line) => line.values.length));
  const levels = ticks(Math.max(0, ...plot.lines.flatMap((line) => line.values.map(Number))), 4);
  const height = AREA.bottom - AREA.top;
  /** @param {number} second */
  const x = (second) => AREA.left + ((AREA.right - AREA.left) * Math.min(second, seconds)) / seconds;
  /** @param {number} value */
  const y = (value) => AREA.bottom - (height * value) / levels[levels.length - 1];

  const drawing = svg("svg", { viewBox: "0 0 570 190", role: "img", "aria-label": plot.title });
  steps.forEach((step, index) => {
    const left = x(step.from_s);
    const band = { class: "fault", x: left, y: AREA.top, width: Math.max(2, x(step.to_s) - left), height };
    const together = steps.slice(0, index).filter((other) => other.from_s === step.from_s).length;
    drawing.append(
      svg("rect", band, svg("title", {}, step.text)),
      svg("text", { class: "fault-number", x: left + 10 * together, y: AREA.top - 5 }, String(index + 1)),
    );
  });
  for (const level of levels) {
    drawing.append(
      svg("line", { class: "grid", x1: AREA.left, x2: AREA.right, y1: y(level), y2: y(level) }),
      svg("text", { x: AREA.left - 6, y: y(level) + 4, "text-anchor": "end" }, compact.format(level)),
    );
  }
  for (const second of ticks(seconds, 10).filter((tick) => tick <= seconds)) {
    drawing.append(
      svg("text", { x: x(second), y: AREA.bottom + 16, "text-anchor": "middle" }, `${second} s`),
    );
  }

  const caption = html("figcaption", {}, html("b", {}, plot.title));
  const lines = drawing.appendChild(svg("g", {}));
  plot.lines.forEach((line, index) => {
    const colour = `var(--series-${index})`;
    lines.prepend(svg("path", { d: linePath(line.values, x, y), style: `stroke: ${colour}` }));
    caption.append(html("span", { style: `color: ${colour}` }, `━ ${line.name}`), " ");
  });
  return html("figure", {}, caption, drawing);
}

/**
 * @param {Step} step
 * @param {number} index
 */
function stepRow(step, index) {
  const times = [step.wait_p999_ms, step.publish_max_ms].map((time) =>
    time === null ? "not measured" : `${whole.format(time)} ms`,
  );
  const when = `${whole.format(step.from_s)}–${whole.format(step.to_s)} s`;
  return row(String(index + 1), when, step.text, whole.format(step.stalls), ...times);
}

/** @type {Result} */
const result = JSON.parse(byId("result").textContent ?? "");
document.title = `${result.title}: ${result.outcome}`;
byId("title").textContent = result.title;
byId("setting").textContent = result.setting;
// Refusing newcomers keeps the promises, but is nothing to show in green.
const refused = result.figures.refusals ?? 0;
const hasCaveat = refused > 0 || result.guards.some((guard) => guard.state === "broken");
fill(byId("outcome"), { class: result.outcome === "held" && hasCaveat ? "caveat" : result.outcome }, [
  result.summary,
  refused > 0 ? ` Refusals of newcomers: ${whole.format(refused)}, counting each repeated try.` : "",
]);
byId("promises").append(...result.promises.map((promise) => checkRow(promise, MARKS)));
byId("guards").append(...result.guards.map((guard) => checkRow(guard, { ...MARKS, broken: "✗ missed" })));
byId("steps").append(...result.steps.map(stepRow));
const measured = result.plots.filter((plot) => plot.lines.some((line) => line.values.length > 0));
byId("plots").append(...measured.map((plot) => figure(plot, result.steps)));
for (const [name, value] of Object.entries(result.figures)) {
  byId("figures").append(row(name.replaceAll("_", " "), whole.format(value)));
}
