// The faults that are known issues, and the damage that each needs. In any other feed they fail the check.
import { BESIDE_A_HOLE } from "./judge.mjs";

/** Two segments. */
const NEAR_SECONDS = 4;

/** Whether the input is damaged again before its packager has recovered. @param {import("./feed.mjs").Damage[]} damage In order. */
function comesTwice(damage) {
  const input = damage.filter(({ kind }) => kind !== "cut");
  return input.some(({ kind, at, seconds }, index) => {
    const until = at + (kind === "leap" ? 0 : seconds) + NEAR_SECONDS;
    return index + 1 < input.length && input[index + 1].at < until;
  });
}

/** @param {string} fault @param {import("./feed.mjs").Plan} plan */
export function knownIssueOf(fault, { damage }) {
  const isOfSound = /^lengths: entry \d+ of playlist [1-9]/.test(fault);
  return (fault.startsWith(BESIDE_A_HOLE) || isOfSound) && comesTwice(damage)
    ? "holes-close-together"
    : undefined;
}
