// The file gives a running node a port that waits for its restart.
import assert from "node:assert/strict";
import { once } from "node:events";
import { renameSync, writeFileSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel } from "./support/edge.mjs";
import { Fleet } from "./support/fleet.mjs";
import { printed } from "./support/operator.mjs";
import { Workspace } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

test("an edge that gets SIGHUP keeps its shield, before and after that moves to its new port", async (t) => {
  let calls = 0;
  const deadEnd = createServer((connection) => {
    ++calls;
    connection.destroy();
  });
  await once(deadEnd.listen(0, "127.0.0.1"), "listening");
  t.after(() => deadEnd.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (deadEnd.address());
  const cluster = await Cluster.start(t, { shields: 1 });
  const [edge] = cluster.edges;
  const channel = await RandomChannel.start(cluster);
  const session = await Session.join(cluster.masterUrl("match"));
  await session.watchMore(3);
  async function streamGoesOn() {
    await channel.publish();
    await session.watchMore(1);
    assert.ok(await edge.isReady());
  }

  const text = await readFile(cluster.config, "utf8");
  await writeFile(cluster.config, text.replace(/(name = "shield-0"[^]*?\nport = )\d+/, `$1${port}`));
  for (const reloads of [/reloaded/, /reloaded[^]*reloaded/]) {
    edge.child?.process.kill("SIGHUP");
    await printed(edge.child, reloads);
    await sleep(2000);
    await streamGoesOn();
  }
  assert.ok(calls > 0);

  await once(deadEnd.close(), "close");
  await cluster.shields[0].restart();
  await streamGoesOn();
});

test("on many machines, a node whose control port was edited does not count as stopped", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  const text = await readFile(fleet.config, "utf8");
  const moved = Number((await fleet.node("edge-0")).control_port) + 20;
  await writeFile(fleet.config, text.replace(/(name = "edge-0"[^]*?control_port = )\d+/, `$1${moved}`));
  await fleet.run("export");
  await fleet.copyOut();
  assert.match(await fleet.run("reload", 1), /edge-0/);
  await fleet.running.get("edge-0")?.stop();
  await fleet.run("reload");
});

test("a shield starts while its file is being replaced", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const text = await readFile(cluster.config, "utf8");
  let edits = 0;
  const editing = setInterval(() => {
    writeFileSync(`${cluster.config}.new`, text.replace("\n[channels]", `$&\nmax_sites = ${++edits % 1000}`));
    renameSync(`${cluster.config}.new`, cluster.config);
  }, 5);
  try {
    for (let i = 0; i < 3; i++) {
      await cluster.shields[0].restart();
      await cluster.shields[0].ready();
    }
  } finally {
    clearInterval(editing);
  }
});
