// A rehearsal on three machines whose clocks are minutes apart, which ends with the death of all nodes.
import assert from "node:assert/strict";
import { copyFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { TIDEWAVE, Workspace } from "./support/process.mjs";
import { brokenPromises, rehearse, startRehearsal } from "./support/rehearse.mjs";

const OFFSETS_S = { "127.0.0.5": -300, "127.0.0.6": 7, "127.0.0.7": -2 };
const SCENARIO = `length = "10s"
power_cut_after = "4s"
[audience]
curve = [["0s", 0], ["2s", 30]]`;

/**
 * The environment of a process whose wall clock is wrong. tools/shim/controls.h has the file's layout.
 * @param {string} file
 * @param {number} seconds
 */
async function shiftedClock(file, seconds) {
  const controls = new BigInt64Array(1 << 15);
  controls[1] = BigInt(seconds);
  await writeFile(file, controls);
  return {
    LD_PRELOAD: join(dirname(TIDEWAVE), "shim.so"),
    TIDEWAVE_SHIM_CONTROLS: file,
    ASAN_OPTIONS: "verify_asan_link_order=0",
  };
}

test("a rehearsal goes by the packager's clock, and outlives a power cut", async (t) => {
  const workspace = await Workspace.open(t);
  const machines = Object.keys(OFFSETS_S).map(
    (host) => `[[hosts]]\nnames = "${host}"\norigins = 1\nshields = 1\nedges = 1\n`,
  );
  await writeFile(workspace.path("hosts.toml"), ["base_port = 8100\n", ...machines].join(""));
  await writeFile(workspace.path("test.toml"), SCENARIO);
  await workspace.start([TIDEWAVE, "init", "--dir", "fleet", "--hosts", "hosts.toml"]).finished();

  const same = ["test.toml", "--start", String(Math.round(Date.now() / 1000) + 12), "--clock", "127.0.0.8"];
  const operator = [...same, "--config", "fleet/cluster.toml"];
  for (const [host, seconds] of Object.entries(OFFSETS_S)) {
    const folder = workspace.path(`fleet/hosts/${host}`);
    await copyFile(workspace.path("fleet/secrets/admin.token"), `${folder}/secrets/admin.token`);
    const environment = await shiftedClock(`${folder}/controls`, seconds);
    const own = ["--config", `${folder}/cluster.toml`, "--host", host, "--out", workspace.folder];
    for (const part of ["nodes", "audience"])
      workspace.start([TIDEWAVE, "rehearse", part, ...same, ...own], environment);
  }
  await startRehearsal(workspace, ["packager", ...operator]).finished();

  const { output, result } = await rehearse(workspace, ["judge", ...operator]);
  assert.deepEqual(brokenPromises(result), [], output);
  assert.doesNotMatch(result.summary, /missing|clock|power cut/);
  assert.ok(Math.abs(result.figures.clock_offset_max_ms - 300_000) < 250, output);
  // Nine numbers of six renditions are due before the end, and two more before the cut.
  const [, swept] = result.promises[1].measured.match(/afterwards (\d+) of \1 came.*in mid-stream/) ?? [];
  assert.ok(Number(swept) >= 66, output);
});
