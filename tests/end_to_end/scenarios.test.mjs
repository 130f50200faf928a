// Every built-in scenario at its small size, several at a time. Asserts the promises, the guards and
// the recovery.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { NOT_UNDER_OVERLOAD, UPLOAD, WAIT, knownMiss, lagToMiss } from "./support/guards.mjs";
import { CorePool } from "./support/isolation.mjs";
import { watchDisk } from "./support/lags.mjs";
import { TIDEWAVE, Workspace } from "./support/process.mjs";
import { brokenPromises, rehearse, rehearseWithShare } from "./support/rehearse.mjs";

// A small run takes half a core to a whole one.
const cores = new CorePool(2);
// These have over 30 nodes with TLS, and take about two cores. So they play after the others, on four.
const LARGE = ["night-in-regions", "night-in-regions-library", "night-in-regions-short"];
const coresForLarge = new CorePool(4);

const listing = execFileSync(TIDEWAVE, ["rehearse", "--list"], { encoding: "utf8" });
const names = listing
  .trim()
  .split("\n")
  .map((line) => line.split(" ")[0]);

/**
 * @param {import("node:test").TestContext} t
 * @param {string} name
 * @param {(since: number) => number} diskLag
 */
async function checkScenario(t, name, diskLag) {
  const began = performance.now();
  const workspace = await Workspace.open(t);
  const pool = LARGE.includes(name) ? coresForLarge : cores;
  const { code, output, result, waitedForACore } = await pool.isolate((prefix) =>
    rehearse(workspace, [name, "--small"], prefix),
  );
  const lag = Math.round(diskLag(began) + waitedForACore);
  assert.deepEqual(brokenPromises(result), [], output);
  // A late audience on a busy machine can only have made the promises harder to keep.
  assert.ok(code === 0 || result.summary.includes("the audience ran late"), output);
  t.diagnostic(`${name}: ${result.summary} The machine lagged by ${lag} ms.`);
  const unshown = code === 0 ? [] : [result.summary];
  for (const guard of result.guards.filter(({ state }) => state !== "held")) {
    if (guard.state === "unjudged" && NOT_UNDER_OVERLOAD.includes(guard.name)) continue;
    assert.equal(guard.state, "broken", output);
    const miss = `${guard.name}: ${guard.measured}`;
    const issue = knownMiss(name, guard, lag);
    const isExplained = lagToMiss(guard) <= lag;
    if (issue) t.diagnostic(`known issue ${issue}: ${miss}`);
    else if (isExplained) unshown.push(`The machine's lags explain ${miss}.`);
    else assert.fail(`${miss}, with lags of ${lag} ms\n${output}`);
  }
  assert.ok(result.figures.segments_in_last_seconds > 0, output);
  // Players have more to spare, but that is for a silent edge.
  if (result.figures.parts_verified > 0) assert.ok(result.figures.part_delay_max_ms < 1150 + lag, output);
  if (unshown.length > 0) t.skip(unshown.join(" "));
}

/** @param {import("node:test").TestContext} t */
async function checkNarrowUplink(t) {
  const { output, result } = await cores.isolate(async (prefix) =>
    rehearseWithShare(await Workspace.open(t), "site-uplink", 0.3, prefix),
  );
  assert.deepEqual(brokenPromises(result), [], output);
  assert.ok(result.figures.substituted_segments > 0, output);
}

test("the built-in scenarios keep the promises and guards", { concurrency: cores.size }, async (t) => {
  assert.ok(names.includes("kick-off"));
  const diskLag = await watchDisk(t);
  /** @param {string} name */
  const play = (name) => t.test(name, (subtest) => checkScenario(subtest, name, diskLag));
  await Promise.all([
    ...names.filter((name) => !LARGE.includes(name)).map(play),
    t.test("viewers outlast an uplink that keeps under a third", checkNarrowUplink),
  ]);
  await Promise.all(LARGE.map(play));
});

test("a lag explains a miss that is no longer than itself, and no lost segment or crash", () => {
  /** @param {string} name @param {string} measured @param {string} limit */
  const guard = (name, measured, limit) => ({ name, state: "broken", measured, limit });
  const slow = guard(UPLOAD, "at most 1300 ms", "under 1 s");
  const lost = guard(UPLOAD, "at most 90 ms, and 1 segments were refused as too late", "under 1 s");
  const waits = "p99.9 40 ms, in the worst step 700 ms; 2 on stopped edges, at most 12.0 s";
  assert.equal(lagToMiss(slow), 300);
  assert.equal(lagToMiss(guard(WAIT, waits, "p99.9 under 500 ms")), 200);
  assert.equal(lagToMiss(lost), Infinity);
  assert.equal(lagToMiss(guard("Crashes and failed commands", "1", "0")), Infinity);
  assert.equal(knownMiss("kick-off", slow, 0), undefined);
  assert.equal(knownMiss("slow-origin", lost, 0), undefined);
  assert.equal(lagToMiss(guard("Viewers admitted", "0.00% of 35", "99.9%")), Infinity);
});

test("a known issue explains a miss only up to its figure", () => {
  /** @param {string} measured */
  const upload = (measured) => ({ name: UPLOAD, state: "broken", measured, limit: "under 1 s" });
  assert.equal(knownMiss("slow-origin", upload("at most 1100 ms"), 0), "packager-moves-late");
  assert.equal(knownMiss("slow-origin", upload("at most 1900 ms"), 100), undefined);
  assert.equal(knownMiss("slow-origin", upload("at most 60.0 s"), 1000), undefined);
});
