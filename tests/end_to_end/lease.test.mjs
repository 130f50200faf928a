// What plays without a quorum of origins, and what an operator learns of edges that may have missed an order.
import assert from "node:assert/strict";
import { appendFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { FFMPEG, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";

test("ffmpeg plays an ended event from cold caches while two origins are dead", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"] });
  const encode = words(
    "-f lavfi -i testsrc2=s=64x36:r=10:d=8 -c:v libx264 -g 20 -f hls -hls_list_size 0 -method PUT -http_persistent 1",
  );
  await cluster.workspace.start([...FFMPEG, ...encode, `${cluster.ingestUrl("film")}/out.m3u8`]).finished();
  await until("the end", async () =>
    (await ask((await listed(cluster.masterUrl("film")))[0])).text.includes("ENDLIST"),
  );
  await until(
    "three copies",
    async () => JSON.parse(await cluster.command("status", "--json")).tiers.origin.copies_missing === 0,
  );
  await Promise.all(cluster.origins.slice(0, 2).map((origin) => origin.kill()));
  await until("the edges to be stale", async () => !(await cluster.edges[0].isReady()));

  const url = cluster.masterUrl("film", cluster.routers[0]);
  const frames = await cluster.workspace
    .start([...FFMPEG, "-rw_timeout", "20000000", "-i", url, "-f", "framecrc", "-"])
    .finished();
  assert.equal(frames.match(/^0,/gm)?.length, 80);
});

test("take-down and revoke name the edges that have not confirmed", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 3 });
  await RandomChannel.start(cluster);
  assert.match(
    await cluster.command("revoke", "match", "--session", "tv-1"),
    /Every running edge has confirmed/,
  );
  await cluster.edges[2].kill();
  assert.match(await cluster.command("revoke", "match", "--session", "tv-2"), /by edge-2\.[^]*firewall/);
  cluster.edges[1].pause();
  // The paused edge keeps the 30 minutes.
  await appendFile(cluster.config, '\n[channels.match]\nlease = "10s"\n');
  await cluster.command("reload", "origin");
  const before = Date.now();
  const [, ends] =
    /Not confirmed by edge-1, edge-2\..* by (.*) UTC/.exec(await cluster.command("take-down", "match")) ??
    assert.fail();
  const began = Date.parse(`${ends}Z`) - 30 * 60_000;
  assert.ok(before <= began && began <= Date.now() + 1000, ends);
});
