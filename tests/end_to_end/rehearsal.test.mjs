// The rehearsal itself: that each verdict can fail, that its parts work apart, and that it cleans up.
import assert from "node:assert/strict";
import { copyFile, readFile, readdir, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { openPage, tooWide } from "./support/browser.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { brokenPromises, rehearse, startRehearsal } from "./support/rehearse.mjs";

const HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];

/**
 * Its test.toml is a short scenario with these steps.
 * @param {import("node:test").TestContext} t
 * @param {object[]} steps
 */
async function workspaceWith(t, ...steps) {
  const head = [
    'length = "20s"',
    "[fleet]",
    "shields = 2",
    "edges = 2",
    "[audience]",
    'curve = [["0s", 0], ["2s", 42]]',
  ];
  const tables = steps.map((step) => [
    "[[step]]",
    ...Object.entries(step).map(([key, value]) => `${key} = "${value}"`),
  ]);
  const workspace = await Workspace.open(t);
  await writeFile(workspace.path("test.toml"), [head, ...tables].flat().join("\n"));
  return workspace;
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
      { at: "3s", do: "pause-stream" },
      { at: "4s", do: "kill", on: "all origins", disk: "old", age: "4s", for: "1s" },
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
 * Whether no process is left of a cluster in this workspace.
 * @param {Workspace} workspace
 */
async function nothingRunsIn(workspace) {
  const pids = (await readdir("/proc")).filter((name) => /^\d+$/.test(name));
  const commands = await Promise.all(
    pids.map((pid) => readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => "")),
  );
  return !commands.some((command) => command.includes(workspace.folder));
}

/**
 * @param {import("node:test").TestContext} t
 * @param {(typeof PLANTED)[number]} planted
 */
async function checkPlanted(t, { against, steps, promises }) {
  const workspace = await workspaceWith(t, ...steps);
  const { code, output, result } = await rehearse(workspace, ["test.toml", "--against", against]);
  for (const promise of promises) assert.ok(brokenPromises(result).includes(promise), output);
  const inProgressLines = [...output.matchAll(/(\d+) turned away +(\d+) stalls/g)];
  const sum = (column) => inProgressLines.reduce((all, line) => all + Number(line[column]), 0);
  assert.equal(sum(2), result.figures.stalls, output);
  assert.equal(sum(1), Number(/(\d+) newcomers turned away/.exec(output)?.[1]), output);
  assert.ok(code === 1 || result.summary.includes("the audience ran late"), output);
  assert.ok(await nothingRunsIn(workspace));
}

/**
 * @param {import("node:test").TestContext} t
 * @param {NodeJS.Signals} signal
 */
async function checkInterrupted(t, signal) {
  const workspace = await workspaceWith(t, { at: "1s", do: "pause", on: "edge-0" });
  const child = startRehearsal(workspace, ["test.toml"]);
  await until("the pause", () => child.output.includes("pause edge-0"));
  assert.equal(await child.stop(signal), signal === "SIGINT" ? 2 : null, child.output);
  await until("the nodes to be gone", () => nothingRunsIn(workspace));
}

/**
 * Three machines, each with only its own secrets and the admin token.
 * @param {Workspace} workspace
 */
async function makeFleet(workspace) {
  const machines = HOSTS.map((host) => `[[hosts]]\nnames = "${host}"\norigins = 1\nshields = 1\nedges = 2\n`);
  await writeFile(workspace.path("hosts.toml"), ["base_port = 8100\n", ...machines].join(""));
  await workspace.start([TIDEWAVE, "init", "--dir", "fleet", "--hosts", "hosts.toml"]).finished();
  for (const host of HOSTS) {
    const [from, to] = ["fleet", `fleet/hosts/${host}`].map((folder) =>
      workspace.path(`${folder}/secrets/admin.token`),
    );
    await copyFile(from, to);
  }
}

/**
 * @param {import("node:test").TestContext} t
 * @param {string} file
 */
async function checkReportPage(t, file) {
  const page = await openPage(t);
  await page.route(/^https?:/, (route) => route.abort());
  await page.goto(`file://${file}`);
  assert.deepEqual(await page.locator("#promises .mark").allTextContents(), Array(5).fill("✓ held"));
  assert.match(await page.locator("#steps").innerText(), /kill leading origin \(origin-\d\)/);
  assert.equal(await page.locator("figure .fault").count(), 10);
  await page.setViewportSize({ width: 390, height: 720 });
  assert.deepEqual(await tooWide(page), []);
  await writeFile(file, (await readFile(file, "utf8")).replace(/"refusals":[\d.]+/, '"refusals":500'));
  await page.reload();
  assert.match(await page.locator("#outcome.caveat").innerText(), /Refusals of newcomers: 500/);
}

/** @param {import("node:test").TestContext} t */
async function checkManyMachines(t) {
  const workspace = await workspaceWith(t, { at: "5s", do: "kill", on: "leading origin", for: "5s" });
  await makeFleet(workspace);
  const same = ["test.toml", "--start", String(Math.round(Date.now() / 1000) + 15)];
  const operator = [...same, "--config", "fleet/cluster.toml"];
  const parts = HOSTS.map((host) => {
    const machine = [...same, "--config", `fleet/hosts/${host}/cluster.toml`, "--host", host];
    startRehearsal(workspace, ["nodes", ...machine]);
    return startRehearsal(workspace, ["audience", ...machine]);
  });
  await Promise.all(
    [...parts, startRehearsal(workspace, ["packager", ...operator])].map((part) => part.finished()),
  );

  const { output, result } = await rehearse(workspace, ["judge", ...operator]);
  assert.deepEqual(brokenPromises(result), [], output);
  assert.doesNotMatch(result.summary, /missing|no node/);
  assert.equal(result.figures.peak_viewers, 42);
  assert.ok(result.figures.origin_fetches_max >= 1, output);
  await checkReportPage(t, workspace.path("report.html"));
}

/** @param {import("node:test").TestContext} t */
async function checkMistake(t) {
  const child = startRehearsal(await workspaceWith(t, { at: "1s", do: "kil", on: "edge-0" }), ["test.toml"]);
  assert.equal(await child.ended, 2);
  assert.match(child.output, /test\.toml:9: `do` must be one of kill, /);
}

/** @param {import("node:test").TestContext} t */
async function checkOneOriginCutOff(t) {
  const workspace = await workspaceWith(t, {
    at: "5s",
    do: "drop",
    on: "all shields",
    with: "leading origin",
    for: "10s",
  });
  const { output, result } = await rehearse(workspace, ["test.toml"]);
  assert.deepEqual(brokenPromises(result), [], output);
}

test("tidewave rehearse", { concurrency: true }, async (t) => {
  await Promise.all([
    ...PLANTED.map((planted) => t.test(planted.name, (subtest) => checkPlanted(subtest, planted))),
    t.test("leaves nothing running after Ctrl-C", (subtest) => checkInterrupted(subtest, "SIGINT")),
    t.test("leaves nothing running when it is killed", (subtest) => checkInterrupted(subtest, "SIGKILL")),
    t.test("merges the parts of three machines into one page", checkManyMachines),
    t.test("cuts only one origin off when `with` names the leading one", checkOneOriginCutOff),
    t.test("gives no verdict on a scenario with a mistake", checkMistake),
  ]);
});
