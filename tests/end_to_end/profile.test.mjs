// The scripts that say where a rehearsal's time goes.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Cluster } from "./support/cluster.mjs";

async function script(name, ...args) {
  const path = fileURLToPath(new URL(`../../tools/profile/${name}.mjs`, import.meta.url));
  return (await promisify(execFile)(process.execPath, [path, ...args], { maxBuffer: 1 << 28 })).stdout;
}

test("the samples have each node's readiness, times and metrics", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 1 });
  const lines = (await script("sample", cluster.config, "4")).trim().split("\n");
  const records = lines.map((line) => JSON.parse(line));
  const ready = new Set(records.map((record) => record.ready));
  for (const name of ["origin-0", "shield-0", "edge-0"]) assert.ok(ready.has(name), name);
  const { processes } = records.findLast((record) => record.processes);
  assert.ok(processes.some(([name, , , , , busiest]) => name === "edge-0" && busiest > 0));
  assert.ok(
    records.some(({ node, metrics }) => node === "edge-0" && "edge_gate_wait_seconds_sum" in metrics),
  );
});

test("the summary gives the half, the 90% and the last, and each share of the time", async (t) => {
  const results = await mkdtemp(join(tmpdir(), "profile-"));
  t.after(() => rm(results, { recursive: true }));
  const samples = [
    { at: 1000, cpu: [0, 0, 0, 0, 0, 0, 0, 0], processes: [["edge-0", 7, 0, 0, 0, 0]] },
    { at: 1001.5, ready: "edge-0", started: 1001 },
    { at: 1010, cpu: [20, 0, 10, 50, 5, 0, 5, 10], processes: [["edge-0", 7, 2000, 1000, 500, 2500]] },
  ];
  await writeFile(join(results, "a.samples"), samples.map((one) => `${JSON.stringify(one)}\n`).join(""));
  const waits = { start_up: [], playlist_wait: [], segment_wait: [], lateness: [], recovery: [] };
  const delay = [
    [100_000, 5],
    [200_000, 4],
    [900_000, 1],
  ];
  const tally = { format: 1, seconds: [waits], spreads: [{ channel: "match", number: 1, sent: 0, delay }] };
  await writeFile(join(results, "audience-a.record"), `\x01\x02${JSON.stringify(tally)}`);

  const summary = await script("summarize", results, "1000", "0-10");
  for (const row of [
    "| 1 edges start, until ready | 500 | 500 | 500 |",
    "| The same, at worst | 100 | 200 | 900 |",
    "| 1 of edges | 20% | 10% | 5.0% | 5.0% | 10% | 50% | 50% |",
    "| 1 × edge | 0.200 | 0.100 | 0.050 | 0.250 | 0.250 |",
  ])
    assert.ok(summary.includes(row), `${row} is not in\n${summary}`);
});
