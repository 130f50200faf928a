// What reaches the origins, whatever viewers ask of the edges.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

const SEGMENTS = 3;

test("no kind of request adds an origin fetch", async (t) => {
  // Both shields keep every segment.
  const cluster = await Cluster.start(t, { shields: 2, edges: 4 });
  const channel = await RandomChannel.start(cluster, "match", SEGMENTS);
  const { segment, bytes } = await channel.join();
  const originFetches = () => cluster.metric("tidewave_origin_segment_fetches_total");
  const onEdge = (/** @type {number} */ index) => cluster.edges[index].url + new URL(segment).pathname;
  await until("both shields to hold every segment", async () => {
    const held = await Promise.all(cluster.shields.map((shield) => shield.metric("tidewave_cache_bytes")));
    return held.every((size) => size >= SEGMENTS * bytes.length);
  });
  const before = await originFetches();

  await t.test("query strings, no-cache and ranges, from a herd", async () => {
    const headers = [{ "Cache-Control": "no-cache", Pragma: "no-cache" }, { Range: "bytes=0-" }];
    const herd = Array.from({ length: 120 }, (_, n) =>
      ask(`${onEdge(n % 3)}?n=${n}`, { headers: headers[n % 2] }),
    );
    for (const reply of await Promise.all(herd)) assert.deepEqual(reply.body, bytes);
    assert.equal(await originFetches(), before);
  });

  await t.test("names that do not exist", async () => {
    const fills = await cluster.edges[3].metric("tidewave_cache_fills_total");
    for (const name of ["0-2-0123456789abcdef.ts", "0-999-0123456789abcdef.ts", "9-x-0123456789abcdef.mp4"]) {
      assert.equal((await ask(new URL(name, onEdge(3)).href)).status, 404);
    }
    assert.equal(await cluster.edges[3].metric("tidewave_cache_fills_total"), fills);
    assert.equal(await originFetches(), before);
  });

  await t.test("a cold edge while a shield is dead", async () => {
    await cluster.shields[0].kill();
    await cluster.edges[0].restart();
    assert.deepEqual((await ask(onEdge(0))).body, bytes);
    assert.equal(await originFetches(), before);
  });
});
