// The rehearsal itself: that each verdict can fail, that its parts work apart, and that it cleans up.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TIDEWAVE, brokenPromises, rehearse, startRehearsal, workFolder } from "./support/rehearse.mjs";

/** @param {Record<string, string>[]} steps */
function scenario(...steps) {
  const tables = steps.map((step) => ["[[step]]", ...Object.entries(step).map(([key, value]) => `${key} = "${value}"`)]);
  const head = ['length = "20s"', "[fleet]", "shields = 2", "edges = 2", "[audience]", 'curve = [["0s", 0], ["2s", 40]]'];
  return [head, ...tables].flat().join("\n");
}

// Tidewave cannot be made to break the first and the third, so those are planted in nginx.
const PLANTED = [
  {
    name: "bytes flipped on the origins' disks break promise 1",
    against: "nginx",
    steps: [{ at: "5s", do: "flip-bytes", on: "all origins" }],
    promises: [1],
  },
  {
    name: "three emptied disks break promise 2",
    against: "tidewave",
    steps: [{ at: "5s", do: "kill", on: "all origins", disk: "empty", for: "1s" }],
    promises: [2],
  },
  {
    name: "old disks behind a paused packager break promise 3",
    against: "nginx",
    steps: [
      { at: "9s", do: "pause-stream", for: "8s" },
      { at: "10s", do: "kill", on: "all origins", disk: "old", age: "8s", for: "1s" },
    ],
    promises: [3],
  },
  {
    name: "pausing every shield breaks promises 4 and 5",
    against: "tidewave",
    steps: [{ at: "4s", do: "pause", on: "all shields", for: "9s" }],
    promises: [4, 5],
  },
];

/**
 * The command lines of the processes that were started from `folder`.
 * @param {string} folder
 */
async function processesIn(folder) {
  const pids = (await readdir("/proc")).filter((name) => /^\d+$/.test(name));
  const commands = await Promise.all(pids.map((pid) => readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => "")));
  return commands.filter((command) => command.includes(folder));
}

/**
 * @param {import("node:test").TestContext} t
 * @param {(typeof PLANTED)[number]} planted
 */
async function checkPlanted(t, { against, steps, promises }) {
  const folder = await workFolder(t, scenario(.../** @type {Record<string, string>[]} */ (steps)));
  const { code, output, result } = await rehearse(folder, ["test.toml", "--against", against]);
  for (const promise of promises) assert.ok(brokenPromises(result).includes(promise), output);
  assert.ok(code === 1 || result.summary.includes("the audience ran late"), output);
  assert.deepEqual(await processesIn(folder), []);
}

/**
 * @param {import("node:test").TestContext} t
 * @param {NodeJS.Signals} signal
 */
async function checkInterrupted(t, signal) {
  const folder = await workFolder(t, scenario({ at: "1s", do: "pause", on: "edge-0" }));
  const { child, ended } = startRehearsal(folder, ["test.toml"]);
  child.stdout.on("data", (text) => String(text).includes("pause edge-0") && child.kill(signal));
  const { code, output } = await ended;
  assert.equal(code, signal === "SIGINT" ? 2 : null, output);
  for (let tries = 0; tries < 100 && (await processesIn(folder)).length > 0; tries++) await sleep(100);
  assert.deepEqual(await processesIn(folder), []);
}

/** @param {import("node:test").TestContext} t */
async function checkParts(t) {
  const folder = await workFolder(t, scenario({ at: "5s", do: "kill", on: "leading origin", for: "5s" }));
  execFileSync(TIDEWAVE, ["init", "--dir", join(folder, "cluster"), "--shields", "2", "--edges", "2"]);
  const same = ["test.toml", "--config", "cluster/cluster.toml", "--start", String(Math.round(Date.now() / 1000) + 15)];
  const host = ["--host", "127.0.0.1"];

  const nodes = startRehearsal(folder, ["nodes", ...same, ...host]);
  t.after(() => nodes.child.kill());
  const others = [startRehearsal(folder, ["audience", ...same, ...host]), startRehearsal(folder, ["packager", ...same])];
  for (const { code, output } of await Promise.all(others.map((part) => part.ended))) assert.equal(code, 0, output);

  const { output, result } = await rehearse(folder, ["judge", ...same]);
  assert.deepEqual(brokenPromises(result), [], output);
  assert.doesNotMatch(result.summary, /missing|no node/);
  assert.equal(result.figures.peak_viewers, 40);
}

/** @param {import("node:test").TestContext} t */
async function checkMistake(t) {
  const folder = await workFolder(t, scenario({ at: "1s", do: "kil", on: "edge-0" }));
  const { code, output } = await startRehearsal(folder, ["test.toml"]).ended;
  assert.equal(code, 2);
  assert.match(output, /test\.toml:9: `do` must be one of kill, /);
}

test("tidewave rehearse", { concurrency: true }, async (t) => {
  await Promise.all([
    ...PLANTED.map((planted) => t.test(planted.name, (subtest) => checkPlanted(subtest, planted))),
    t.test("leaves nothing running after Ctrl-C", (subtest) => checkInterrupted(subtest, "SIGINT")),
    t.test("leaves nothing running when it is killed", (subtest) => checkInterrupted(subtest, "SIGKILL")),
    t.test("works as four separate commands", checkParts),
    t.test("gives no verdict on a scenario with a mistake", checkMistake),
  ]);
});
