// The timed guards that scenarios.test.mjs lets some scenarios miss. A marked test fails once its bug has gone.
import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";

import { UPLOAD, WAIT, knownMiss, measuredMs } from "../end_to_end/support/guards.mjs";
import { expectKnownIssue, playUntilShown } from "../end_to_end/support/known_issue.mjs";
import { watchDisk } from "../end_to_end/support/lags.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { rehearse } from "../end_to_end/support/rehearse.mjs";

/**
 * The arguments of `expectKnownIssue` for one guard's figure in a scenario.
 * @param {import("node:test").TestContext} t
 * @param {string} scenario
 * @param {string} guardName
 * @param {number} wantedMs
 * @param {number} atMost Runs, while none has missed that.
 */
async function measure(t, scenario, guardName, wantedMs, atMost) {
  const play = async (/** @type {import("node:test").TestContext} */ run) => {
    const diskLag = await watchDisk(run);
    const { result, waitedForACore } = await rehearse(await Workspace.open(run), [scenario, "--small"]);
    const [guard] = result.guards.filter(({ name }) => name === guardName);
    const lag = Math.round(diskLag(0) + waitedForACore);
    return { ms: measuredMs(guard), lag, isKnown: knownMiss(scenario, guard, lag) !== undefined };
  };
  const shows = ({ ms }) => ms >= wantedMs;
  const bounds = { wanted: (runs) => !runs.some(shows), today: (runs) => runs.every((run) => run.isKnown) };
  return [await playUntilShown(t, play, { shows, atMost }), bounds];
}

describe("guards", { concurrency: availableParallelism() }, () => {
  // Up to one run in eight stays just under it.
  test("a newcomer's segments take under 0.5 s on home links", async (t) =>
    expectKnownIssue(t, "slow-start", ...(await measure(t, "home-links", WAIT, 500, 8))));

  test("an upload that moves to another origin leaves a quarter of its second", async (t) => {
    const [runs] = await measure(t, "origin-links", UPLOAD, 750, 3);
    for (const { ms, lag } of runs)
      assert.ok(ms < 750 + lag, `it took ${ms} ms, and the machine lagged by ${lag}`);
  });
});
