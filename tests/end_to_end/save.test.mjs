// How `save` reaches the edges and the disk. replay.test.mjs checks what it writes.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";

/** Gives the arguments that save it. */
async function broadcast(cluster) {
  const start = Math.floor(Date.now() / 1000) - 6;
  const tags = (_, number) => [
    `#EXT-X-PROGRAM-DATE-TIME:${new Date((start + 2 * number) * 1000).toISOString()}`,
  ];
  const packager = cluster.packager("match", { tags });
  await packager.putMaster({ low: 400_000 });
  for (const number of [0, 1, 2]) await packager.publish("low", number, `segment ${number}`);
  await cluster.command("end", "match");
  const range = ["--start", `${start}`, "--end", `${start + 60}`];
  await until("the range to be saved", () =>
    cluster.command("save", "match", ...range, "--out", cluster.workspace.path("first")),
  );
  return ["save", "match", ...range, "--config", cluster.config];
}

test("`save` asks by HTTPS where an edge has it, and trusts the cluster's authority", async (t) => {
  const cluster = await Cluster.start(t, { init: ["--tls"] });
  await broadcast(cluster);
  await until("a handshake", async () => (await cluster.metric("tidewave_edge_tls_handshakes_total")) > 0);
});

test("`save` writes no master until the disk has confirmed the segments", async (t) => {
  const cluster = await Cluster.start(t);
  const { workspace } = cluster;
  const [source, library, out] = ["failing.c", "failing.so", "saved"].map((name) => workspace.path(name));
  await writeFile(source, "#include <errno.h>\nint syncfs(int file) { errno = EIO; return -1; }\n");
  await workspace.start(["cc", "-shared", "-fPIC", "-o", library, source]).finished();
  const command = [TIDEWAVE, ...(await broadcast(cluster)), "--out", out];
  await assert.rejects(workspace.start(command, { LD_PRELOAD: library }).finished(), /cannot be synced/);
  assert.ok(!existsSync(`${out}/master.m3u8`));
  await workspace.start(command).finished();
  assert.ok(existsSync(`${out}/master.m3u8`));
});
