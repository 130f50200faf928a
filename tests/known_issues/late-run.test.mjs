// The outside check's `lateRunsStayWhole` finds this now and then. Here it shows every time.
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel, ask, listed } from "../end_to_end/support/edge.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { Packager } from "../end_to_end/support/packager.mjs";
import { until } from "../end_to_end/support/process.mjs";

test("a run that only fell behind has no discontinuity", async (t) => {
  const cluster = await Cluster.start(t, {});
  await RandomChannel.start(cluster, "match", 1);
  // A restart whose first segment was lost would have got as far by now.
  await sleep(7000);
  await new Packager((file, body) => cluster.put(`match/${file}`, body)).publish("low", 1, "second");

  const [playlist] = await listed(cluster.masterUrl("match"));
  await until("the second segment", async () => (await listed(playlist)).length > 1);
  const { text } = await ask(playlist);
  expectKnownIssue(t, "pause-like-a-restart", text.split("#EXT-X-DISCONTINUITY\n").length - 1, {
    wanted: (count) => count === 0,
    today: (count) => count === 1,
  });
});
