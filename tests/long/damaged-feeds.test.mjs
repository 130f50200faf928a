// The check of damaged feeds on fresh seeds. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose others, or repeat one.
import assert from "node:assert/strict";
import { test } from "node:test";

import { checkDamagedFeeds } from "../end_to_end/damage/check.mjs";

const AT_ONCE = 40;
const first = Number(process.env.TIDEWAVE_FIRST_SEED ?? Math.floor(Date.now() / 1000));
const end = first + Number(process.env.TIDEWAVE_SEEDS ?? 200);

for (let seed = first; seed < end; seed += AT_ONCE) {
  const count = Math.min(AT_ONCE, end - seed);
  test(`${count} damaged feeds from seed ${seed}`, { concurrency: true }, async (t) => {
    const shown = await checkDamagedFeeds(
      t,
      Array.from({ length: count }, (_, index) => seed + index),
    );
    t.diagnostic(`Seeds with known issues: ${JSON.stringify(shown)}`);
  });
}

test("ffmpeg closes a step in the sound, and leaves a shorter one in the pictures", async (t) => {
  await checkDamagedFeeds(t, [2005], (faults) => assert.deepEqual(faults, []));
});

test("a dated feed leaps, and later leaps again within a hole", async (t) => {
  await checkDamagedFeeds(t, [7057], (faults) => assert.deepEqual(faults, []));
});
