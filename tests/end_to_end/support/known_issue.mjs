// Tests of bugs that are still open.
import assert from "node:assert/strict";
import { inspect } from "node:util";

/**
 * Pins an open bug between two bounds. The test fails once the value is as `wanted`, so that a fix also takes
 * the mark and the row away, and when it is not as `today`, so that the bug cannot grow unseen. If one run can
 * miss the bug, take the value from `playUntilShown`.
 * @template Value
 * @param {import("node:test").TestContext} t
 * @param {string} name That of its line in README.md or docs/limits.md.
 * @param {Value} value
 * @param {{ wanted: (value: Value) => boolean, today: (value: Value) => boolean }} bounds
 */
export function expectKnownIssue(t, name, value, { wanted, today }) {
  const seen = `Known issue ${name}: ${inspect(value, { breakLength: Infinity })}`;
  assert.ok(!wanted(value), `${seen} is as wanted. If it is fixed, remove its mark and its row.`);
  assert.ok(today(value), `${seen} is worse than the recorded ${today}`);
  t.diagnostic(seen);
}

/**
 * Plays `atLeast` runs, and then more until one has shown the bug. Choose `atMost` so that chance alone cannot
 * hide the bug in that many.
 * @template Value
 * @param {import("node:test").TestContext} t
 * @param {(run: import("node:test").TestContext) => Promise<Value>} play Gets a subtest, which ends its processes.
 * @param {{ shows: (value: Value) => boolean, atLeast?: number, atMost: number }} options
 */
export async function playUntilShown(t, play, { shows, atLeast = 1, atMost }) {
  /** @type {Value[]} */
  const values = [];
  for (let run = 1; run <= (values.some(shows) ? atLeast : atMost); run++) {
    await t.test(`run ${run}`, async (subtest) => void values.push(await play(subtest)));
    assert.equal(values.length, run, "a run broke");
  }
  return values;
}
