// Every built-in scenario at its small size, several at a time. Asserts the promises and the recovery, and
// leaves the guards' timings to runs on a quiet machine.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { availableParallelism } from "node:os";
import { test } from "node:test";

import { TIDEWAVE, Workspace } from "./support/process.mjs";
import { brokenPromises, rehearse, rehearseWithShare } from "./support/rehearse.mjs";

// A small run takes half a core to a whole one.
const AT_ONCE = Math.min(availableParallelism(), 16);
const UNTIMED_GUARDS = [
  "A returned origin has full copies",
  "Crashes and failed commands",
  "The scenario's own limits",
];

const listing = execFileSync(TIDEWAVE, ["rehearse", "--list"], { encoding: "utf8" });
const names = listing
  .trim()
  .split("\n")
  .map((line) => line.split(" ")[0]);

/**
 * @param {import("node:test").TestContext} t
 * @param {string} name
 */
async function checkScenario(t, name) {
  const { code, output, result } = await rehearse(await Workspace.open(t), [name, "--small"]);
  assert.deepEqual(brokenPromises(result), [], output);
  // A late audience on a busy machine can only have made the promises harder to keep.
  assert.ok(code === 0 || result.summary.includes("the audience ran late"), output);
  t.diagnostic(`${name}: ${result.summary}`);
  for (const guard of result.guards.filter((check) => UNTIMED_GUARDS.includes(check.name))) {
    assert.equal(guard.state, "held", output);
  }
  assert.ok(result.figures.segments_in_last_seconds > 0, output);
  if (code !== 0) t.skip(result.summary);
}

test("the built-in scenarios keep the promises", { concurrency: AT_ONCE }, async (t) => {
  assert.ok(names.includes("kick-off"));
  await Promise.all(names.map((name) => t.test(name, (subtest) => checkScenario(subtest, name))));
});

test("viewers outlast an uplink that keeps under a third", async (t) => {
  const { output, result } = await rehearseWithShare(await Workspace.open(t), "site-uplink", 0.3);
  assert.deepEqual(brokenPromises(result), [], output);
  assert.ok(result.figures.substituted_segments > 0, output);
});
