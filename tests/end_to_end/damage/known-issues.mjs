// The faults that are known issues, and the damage that each needs. In any other feed they fail the check.
import { BESIDE_A_HOLE } from "./judge.mjs";

/** Two segments. */
const NEAR_SECONDS = 4;

/** @typedef {import("./feed.mjs").Damage} Damage */

/** Whether the input is damaged again before its packager has recovered. @param {Damage[]} damage In order. */
function comesTwice(damage) {
  const input = damage.filter(({ kind }) => kind !== "cut");
  return input.some(({ kind, at, seconds }, index) => {
    const until = at + (kind === "leap" ? 0 : seconds) + NEAR_SECONDS;
    return index + 1 < input.length && input[index + 1].at < until;
  });
}

/** Whether the sound has a period between two leaps that the video lacks. @param {Damage[]} damage In order. */
function leapsTwiceInASegment(damage) {
  const times = damage.filter(({ kind }) => kind === "leap").map(({ at }) => at);
  return times.some((at, index) => index > 0 && at - times[index - 1] < NEAR_SECONDS / 2);
}

/** @param {string} fault @param {import("./feed.mjs").Plan} plan */
export function knownIssueOf(fault, { packager, isDated, damage }) {
  // Only separate, undated sound shows where in a segment a hole lies, and only if it comes before the pictures.
  const hidesHoles =
    packager === "ffmpeg MPEG-TS" ||
    isDated ||
    comesTwice(damage) ||
    damage.some(({ kind }) => kind === "cut");
  if (fault.startsWith(BESIDE_A_HOLE) && hidesHoles) return "clip-beside-a-hole";
  const isOfSound = /^(lengths: entry \d+ of playlist [1-9]|period: the media at)/.test(fault);
  if (isOfSound && comesTwice(damage)) return "sound-between-two-holes";
  const isOutOfPlace = /^(lengths: |period: the media at)/.test(fault);
  if (isOutOfPlace && leapsTwiceInASegment(damage)) return "sound-between-two-holes";
  return undefined;
}
