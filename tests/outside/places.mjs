// How many of an edge's places were taken at a time, as far as clients can tell: at least, and at most.
// From that follows how long it may tell the refused to wait.
import { countBefore, eventOf, groupBy } from "./history.mjs";

/** @import { Get, Span } from "./types.js" */

/** A place is free 7 s after its last request at the latest. The edge gets a second to notice. */
const HELD_MS = 8000;
const SURELY_HELD_MS = 6000;

/**
 * @param {Get[]} gets @param {(gets: Get[]) => Span[]} spansOf One session's times on one edge, in order.
 * @returns {(edge: string) => { starts: Float64Array, ends: Float64Array }}
 */
function stays(gets, spansOf) {
  const edges = new Map();
  for (const [edge, its] of groupBy(gets, (get) => get.edge)) {
    /** @type {Span[]} */
    const all = [];
    for (const own of groupBy(its, (get) => get.session).values()) {
      let last = { t: -Infinity, end: -Infinity };
      for (const span of spansOf(own.sort((a, b) => a.t - b.t))) {
        if (span.t <= last.end) last.end = Math.max(last.end, span.end);
        else all.push((last = span));
      }
    }
    const starts = Float64Array.from(all, ({ t }) => t).sort();
    edges.set(edge, { starts, ends: Float64Array.from(all, ({ end }) => end).sort() });
  }
  return (edge) => edges.get(edge) ?? { starts: new Float64Array(), ends: new Float64Array() };
}

/** The sessions that surely held a place throughout a request: they were served before it and after it. @param {Get[]} gets */
export function leastTaken(gets) {
  const served = gets.filter(
    ({ who, what, status }) => /viewer|newcomer|hopper/.test(who) && what !== "playlist" && status === 200,
  );
  const on = stays(served, (own) =>
    own
      .slice(1)
      .flatMap((get, i) => (get.end - own[i].t < SURELY_HELD_MS ? [{ t: own[i].end, end: get.t }] : [])),
  );
  return (/** @type {Get} */ { edge, t, end }) =>
    countBefore(on(edge).starts, t) - countBefore(on(edge).ends, end);
}

/**
 * The sessions that an edge had just admitted and that had not left when it answered a request, that request's own too.
 * A request that fails closes its connection, and so may free the place.
 * @param {Get[]} gets
 */
export function justAdmitted(gets) {
  const on = stays(gets, (own) => {
    const failed = Math.min(...own.filter(({ status }) => !status).map(({ end }) => end));
    const [master, last] = [own[0], own[own.length - 1]];
    const end = Math.min(master.t + SURELY_HELD_MS, last.t, failed - 1);
    const admitted = master.what === "master" && master.status === 200;
    return admitted && end > master.end ? [{ t: master.end, end }] : [];
  });
  return (/** @type {Get} */ { edge, end }) =>
    countBefore(on(edge).starts, end + 0.001) - countBefore(on(edge).ends, end);
}

/** The sessions that may have held a place during a request. @param {Get[]} gets */
export function mostTaken(gets) {
  // A rewinder borrows the URLs of the probe that follows an event.
  const probes = new Map(gets.filter(({ who }) => who === "probe").map((get) => [eventOf(get), get.session]));
  const asked = gets
    .filter(({ what, status }) => what !== "master" || status < 400)
    .map((get) => (get.who === "rewinder" ? { ...get, session: probes.get(eventOf(get)) ?? NaN } : get));
  // A reload may keep a place, but takes none.
  const on = stays(asked, (own) =>
    own.some(({ what }) => what !== "playlist") ? own.map(({ t, end }) => ({ t, end: end + HELD_MS })) : [],
  );
  return (/** @type {Get} */ { edge, t, end }) =>
    countBefore(on(edge).starts, end) - countBefore(on(edge).ends, t);
}

/**
 * The longest `Retry-After` that each refusal may have, in seconds. Refusals beyond 20 a second, and beyond 3% of the
 * viewers, add up to 10 s' worth, and the limit is six times that sum. The edge gets a second's worth for timing.
 * @param {import("./history.mjs").History} history
 */
export function longestRetries(history) {
  const taken = leastTaken(history.direct);
  const limits = new Map();
  // A request that its client gave up may have been refused too, and much later if the edge was faulty.
  const refused = history.run.get.filter(
    ({ what, status }) => what === "master" && [0, 503].includes(status),
  );
  for (const [edge, gets] of groupBy(refused, (get) => get.edge)) {
    const faults = history.faulty.filter(({ node }) => node === edge);
    const timeOf = (/** @type {Get} */ get) => (get.status ? get.end : get.t);
    let [sum, last] = [0, 0];
    for (const get of gets.sort((a, b) => timeOf(a) - timeOf(b))) {
      const t = timeOf(get);
      const known = history.covered(get.t - 5000, t) && history.sound(edge, get.t - 8000, t);
      const rate = Math.max(20, known ? 0.03 * taken(get) : 0);
      // A faulty edge may refuse at once all that came during its fault.
      const lost = faults.reduce(
        (ms, one) => ms + Math.max(0, Math.min(one.end, t) - Math.max(one.t, last)),
        0,
      );
      sum = Math.min(10, Math.max(0, sum - Math.max(0, t - last - lost) / 1000) + 1 / rate);
      last = t;
      limits.set(get, Math.min(60, Math.max(15, 6 * (sum + 1))));
    }
  }
  return limits;
}
