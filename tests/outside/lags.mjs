// Decides whether the test's own machine can have caused a missed deadline.
import { groupBy, overlaps } from "./history.mjs";

/** @import { Miss, Run } from "./types.js" */

/** A node that is silent for 300 ms counts as faulty. Shorter lags do not pile up, so only the longest counts. */
export const LONG_LAG_MS = 250;

/**
 * Lags explain a miss if they fell into it, and were as long as the deadline was missed by. Nodes of one role lag side by
 * side, and the roles and the clients one after another.
 * @param {Run} run @param {Miss} miss
 */
export function explainedByLag({ lag, setup }, { t, end, by, of }) {
  const roles = new Map(setup[0].nodes.map(({ name, role }) => [name, role]));
  const during = lag.filter((one) => overlaps(one, t, end));
  /** @type {Map<string, number>} */
  const longest = new Map();
  for (const [what, lags] of groupBy(during, (one) => one.what)) {
    // The clients time the disk, so a lag of theirs shows as one of the disk too.
    const tier = roles.get(what) ?? "clients";
    if (of && !of.includes(tier)) continue;
    const lost = lags.map((one) => Math.min(one.ms, Math.min(one.end, end) - Math.max(one.t, t)));
    const piled = lost.reduce((sum, ms) => sum + (ms >= LONG_LAG_MS ? ms : 0), 0);
    longest.set(tier, Math.max(longest.get(tier) ?? 0, piled, ...lost));
  }
  return longest.size > 0 && [...longest.values()].reduce((sum, ms) => sum + ms) >= by;
}
