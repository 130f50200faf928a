import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask } from "./support/edge.mjs";
import { Packager } from "./support/packager.mjs";
import { until } from "./support/process.mjs";

test("an end marker shows within 4 s", async (t) => {
  const cluster = await Cluster.start(t);
  const { playlist } = await (await RandomChannel.start(cluster, "match", 1)).join();
  const ending = new Packager((file, body) => cluster.put(`match/${file}`, `${body}#EXT-X-ENDLIST\n`));
  await ending.putPlaylist("low", 0);
  const began = performance.now();
  await until("the end", async () => (await ask(playlist)).text.includes("#EXT-X-ENDLIST"));
  assert.ok(performance.now() - began < 4000, "the end marker took over 4 s");
});
