// The outside check's `redirectsLeadToLife` finds this when a router's fault and an edge's overlap.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel, ask } from "../end_to_end/support/edge.mjs";
import { knownIssue } from "../end_to_end/support/known_issue.mjs";
import { until } from "../end_to_end/support/process.mjs";

knownIssue("cut-off-router-guesses", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"] });
  const [dead, other] = cluster.edges;
  await RandomChannel.start(cluster);
  const sendsToDead = async () => {
    const { headers } = await ask(cluster.masterUrl("match", cluster.routers[0]));
    return `${headers.location}`.startsWith(dead.url);
  };
  await until("a redirect to the first edge", sendsToDead);

  // To the router, a paused node is like one behind a cut link.
  const unreachable = [cluster.shields[0], other];
  unreachable.forEach((node) => node.pause());
  await dead.kill();
  await sleep(3000);
  const misled = await Promise.all(Array.from({ length: 10 }, sendsToDead));
  unreachable.forEach((node) => node.resume());
  assert.ok(!misled.includes(true), "a newcomer is sent to an edge that died 3 s ago");
});
