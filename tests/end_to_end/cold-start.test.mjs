// All three origins go back to a backup, with no shield or edge left to tell.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { cp, rm } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

/**
 * Gives a session's playlist URL from before the restore.
 * @param {import("node:test").TestContext} t
 * @param {string[][]} commands Given while all nodes are stopped.
 */
async function restore(t, commands) {
  const cluster = await Cluster.start(t, {});
  const [data, backup] = ["cluster/data", "backup"].map((name) => cluster.workspace.path(name));
  const stop = () => Promise.all(cluster.nodes.map((node) => node.kill()));
  const start = () => Promise.all(cluster.nodes.map((node) => node.restart()));
  const channel = await RandomChannel.start(cluster);
  await stop();
  await cp(data, backup, { recursive: true });
  await start();
  await channel.publish();
  const { playlist } = await channel.join();
  await listed(playlist);

  await stop();
  await rm(data, { recursive: true });
  await cp(backup, data, { recursive: true });
  for (const command of commands) await cluster.command(...command);
  await start();
  await cluster.packager("match").publish("low", 3, randomBytes(1000));
  const [fresh] = await listed(cluster.masterUrl("match"));
  await until("the other segment", async () => (await listed(fresh)).length > 3);
  return playlist;
}

test("folders that are put back by hand end the sessions that could see an entry change", async (t) => {
  assert.equal((await ask(await restore(t, []))).status, 403);
});

test("origins that begin on empty folders end the sessions of the history before", async (t) => {
  const cluster = await Cluster.start(t, {});
  const { playlist } = await (await RandomChannel.start(cluster)).join();
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  await rm(cluster.workspace.path("cluster/data"), { recursive: true });
  await Promise.all(cluster.nodes.map((node) => node.restart()));
  const fresh = await (await RandomChannel.start(cluster)).join();
  assert.equal((await ask(fresh.playlist)).status, 200);
  assert.equal((await ask(playlist)).status, 403);
});

test("the runbook's restore ends the sessions that could see an entry change", async (t) => {
  const playlist = await restore(t, [
    ["rotate", "session"],
    ["rotate", "session", "--retire"],
  ]);
  assert.equal((await ask(playlist)).status, 403);
});
