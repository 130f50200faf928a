// What may explain a guard that a small rehearsal has missed: a known issue, or the test's own machine.
import { LONG_LAG_MS } from "../../outside/lags.mjs";

/** @import { Check } from "./rehearse.mjs" */

export const PUBLISH = "Publish to listed and fetched";
export const UPLOAD = "Upload to acknowledgement";
export const WAIT = "Segment wait";
const START_UP = "Start-up";
const ADMITTED = "Viewers admitted";
const BITRATE = "Bitrate delivered";
/** A scenario of overload leaves these unjudged. */
export const NOT_UNDER_OVERLOAD = [ADMITTED, BITRATE, START_UP, WAIT];

/** Scenarios that miss a timed guard in some runs or in all, or come close to that. */
const KNOWN_MISSES = [
  {
    issue: "slow-when-full",
    guards: [PUBLISH],
    scenarios:
      /^(halve-.*-(link|processor)|lowering|overload-(core|link|processor).*|shield-(links|processors)|site-uplink)$/,
  },
  { issue: "slow-when-full", guards: [PUBLISH, WAIT, START_UP], scenarios: /^share-greedy$/ },
  { issue: "slow-start", guards: [WAIT, PUBLISH], scenarios: /^home-links$/ },
  {
    issue: "late-release",
    guards: [PUBLISH],
    scenarios: /^(slow-(shield|everything)|storm|faulty-relay)$/,
    byAtMostMs: 150,
  },
  {
    issue: "packager-moves-late",
    guards: [UPLOAD, PUBLISH],
    scenarios: /^(origin-(links|stalls)|slow-(both|origin))$/,
  },
];

/** The name of the known issue, if this miss is one. @param {string} scenario @param {Check} guard */
export function knownMiss(scenario, guard) {
  if (lagToMiss(guard) === Infinity) return undefined;
  return KNOWN_MISSES.find(
    ({ guards, scenarios, byAtMostMs = Infinity }) =>
      guards.includes(guard.name) && scenarios.test(scenario) && lagToMiss(guard) <= byAtMostMs,
  )?.issue;
}

/** @param {string} text */
const longestIn = (text) =>
  Math.max(
    ...[...text.matchAll(/([\d.]+) (m?s)\b/g)].map(([, n, unit]) => Number(n) * (unit === "s" ? 1000 : 1)),
  );

/**
 * How long the machine must have held things up to cause this miss.
 * @param {Check} guard
 */
export function lagToMiss({ name, measured, limit }) {
  switch (name) {
    case START_UP:
    case WAIT:
    case PUBLISH:
    case UPLOAD:
      return /too late/.test(measured) ? Infinity : longestIn(measured.split(";")[0]) - longestIn(limit);
    // A node that is held up counts as faulty: it is hedged, or takes itself for full.
    case "Origin fetches per segment":
    case ADMITTED:
    case BITRATE:
    case "Places in use at the first refusal":
      return LONG_LAG_MS;
    default:
      return Infinity;
  }
}
