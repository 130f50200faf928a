// Feeds lose packets, leap and lose their sound before real packagers, and push's uplink is cut.
// tests/long runs the same check on many more seeds.
import assert from "node:assert/strict";
import { test } from "node:test";

import { checkDamagedFeeds } from "./damage/check.mjs";

const FIRST_SEEDS = Array.from({ length: 12 }, (_, index) => index + 1);
/** MPEG-TS with a hole of 8 s, which ends a second before a key frame. */
const LONG_HOLE = 32;
/** Shaka Packager, with two holes in one silence. */
const HOLES_IN_A_SILENCE = 1029;

test("viewers of damaged feeds get right answers", { concurrency: true }, async (t) => {
  const shown = await checkDamagedFeeds(t, [...FIRST_SEEDS, LONG_HOLE, HOLES_IN_A_SILENCE]);
  assert.deepEqual(shown, {});
});
