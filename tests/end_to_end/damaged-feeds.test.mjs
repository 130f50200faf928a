// Feeds lose packets, leap and lose their sound before real packagers, and push's uplink is cut.
// tests/long runs the same check on many more seeds.
import { test } from "node:test";

import { checkDamagedFeeds } from "./damage/check.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";

const FIRST_SEEDS = Array.from({ length: 12 }, (_, index) => index + 1);
/** MPEG-TS with a hole of 8 s, which ends a second before a key frame. */
const LONG_HOLE = 32;
/** Shaka Packager, with two holes in one silence. */
const HOLES_IN_A_SILENCE = 1029;
/** Shaka Packager, with two leaps in one segment. It goes wrong only in some runs. */
const TWO_LEAPS = 12;

/** @type {Record<"wanted" | "today", (seeds: number[]) => boolean>} */
const BOUNDS = {
  wanted: (seeds) => seeds.length === 0,
  today: (seeds) => !seeds.some((each) => FIRST_SEEDS.includes(each) && each !== TWO_LEAPS),
};

test("viewers of damaged feeds get right answers", { concurrency: true }, async (t) => {
  const shown = await checkDamagedFeeds(t, [...FIRST_SEEDS, LONG_HOLE, HOLES_IN_A_SILENCE]);
  expectKnownIssue(t, "clip-beside-a-hole", shown["clip-beside-a-hole"] ?? [], BOUNDS);
  expectKnownIssue(t, "sound-between-two-holes", shown["sound-between-two-holes"] ?? [], BOUNDS);
});
