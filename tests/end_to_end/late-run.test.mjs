import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { Packager } from "./support/packager.mjs";
import { until } from "./support/process.mjs";

test("a run that only fell behind has no discontinuity", async (t) => {
  const cluster = await Cluster.start(t, {});
  await RandomChannel.start(cluster, "match", 1);
  // A restart whose first segment was lost would have got as far by now.
  await sleep(7000);
  await new Packager((file, body) => cluster.put(`match/${file}`, body)).publish("low", 1, "second");

  const [playlist] = await listed(cluster.masterUrl("match"));
  await until("the second segment", async () => (await listed(playlist)).length > 1);
  const { text } = await ask(playlist);
  assert.doesNotMatch(text, /#EXT-X-DISCONTINUITY\n/);
});
