// What may explain a guard that a small rehearsal has missed: a known issue, or the test's own machine.
import { LONG_LAG_MS } from "../../outside/lags.mjs";

/** @import { Check } from "./rehearse.mjs" */

export const PUBLISH = "Publish to listed and fetched";
export const UPLOAD = "Upload to acknowledgement";
export const WAIT = "Segment wait";
const LIBRARY_WAIT = "Segment wait with the library";
const START_UP = "Start-up";
const ADMITTED = "Viewers admitted";
const BITRATE = "Bitrate delivered";
/** A scenario of overload leaves these unjudged. */
export const NOT_UNDER_OVERLOAD = [ADMITTED, BITRATE, START_UP, WAIT, LIBRARY_WAIT];

/**
 * Scenarios that miss a timed guard in some runs or in all, or come close to that, with the most that each may
 * measure, in ms. The machine's lag in that run is added. See journal/expected-failures.md.
 * @type {{issue: string, guard: string, atMost: Record<string, number>}[]}
 */
const KNOWN_MISSES = [
  {
    issue: "slow-when-full",
    guard: PUBLISH,
    atMost: {
      "halve-edge-link": 1400,
      "halve-edge-processor": 1500,
      "halve-site-link": 1800,
      "halve-site-processor": 2300,
      lowering: 2300,
      "overload-core": 1500,
      "overload-link": 2300,
      "overload-link-tls": 1400,
      "overload-processor": 1400,
      "overload-processor-routers": 1200,
      "share-greedy": 1400,
      "shield-links": 3000,
      "shield-processors": 1900,
      "site-uplink": 2500,
    },
  },
  { issue: "slow-when-full", guard: WAIT, atMost: { "share-greedy": 2200 } },
  { issue: "slow-when-full", guard: START_UP, atMost: { "share-greedy": 2700 } },
  { issue: "slow-start", guard: WAIT, atMost: { "home-links": 900, "home-links-direct": 900 } },
  { issue: "slow-start", guard: PUBLISH, atMost: { "home-links": 1400 } },
  ...[UPLOAD, PUBLISH].map((guard) => ({
    issue: "packager-moves-late",
    guard,
    atMost: { "origin-stalls": 1200, "slow-both": 1400, "slow-origin": 1300 },
  })),
];

/**
 * The name of the known issue, if this miss is one.
 * @param {string} scenario @param {Check} guard @param {number} lag Of the machine, in ms.
 */
export function knownMiss(scenario, guard, lag) {
  if (lagToMiss(guard) === Infinity) return undefined;
  return KNOWN_MISSES.find(
    (known) => known.guard === guard.name && measuredMs(guard) <= known.atMost[scenario] + lag,
  )?.issue;
}

/** @param {Check} guard A timed one. */
export const measuredMs = ({ measured }) => longestIn(measured.split(";")[0]);

/** @param {string} text */
const longestIn = (text) =>
  Math.max(
    ...[...text.matchAll(/([\d.]+) (m?s)\b/g)].map(([, n, unit]) => Number(n) * (unit === "s" ? 1000 : 1)),
  );

/**
 * How long the machine must have held things up to cause this miss.
 * @param {Check} guard
 */
export function lagToMiss(guard) {
  const { name, measured, limit } = guard;
  switch (name) {
    case START_UP:
    case WAIT:
    case LIBRARY_WAIT:
    case PUBLISH:
    case UPLOAD:
    case "Upload while a second origin restarts":
      return /too late/.test(measured) ? Infinity : measuredMs(guard) - longestIn(limit);
    // They have 2.6 s to spare, of which a fault may take 0.5 s.
    case "Low-latency viewers":
      return Math.max(2600, longestIn(measured)) - 500;
    // A node that is held up counts as faulty: it is hedged, or takes itself for full.
    case "Origin fetches per segment":
    case "Places in use at the first refusal":
      return LONG_LAG_MS;
    // It soon recovers, so that explains no loss of most viewers or bits.
    case ADMITTED:
    case BITRATE:
      return parseFloat(measured) >= 50 ? LONG_LAG_MS : Infinity;
    default:
      return Infinity;
  }
}
