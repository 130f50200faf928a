// An edge that is told to stop closes its port at once, and exits when its replies are done.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel, ask, listed } from "../end_to_end/support/edge.mjs";
import { knownIssue } from "../end_to_end/support/known_issue.mjs";
import { until } from "../end_to_end/support/process.mjs";

knownIssue("dead-edge-counts-too-long", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"] });
  await RandomChannel.start(cluster);
  const edge = cluster.edges[1];
  const leadsThere = async () =>
    (await ask(`${cluster.routers[0].url}/live/match/master.m3u8`)).headers.location?.startsWith(edge.url);
  await until("a redirect to that edge", leadsThere);

  const [playlist] = await listed(`${edge.url}/live/match/master.m3u8?stay`);
  const { text } = await ask(playlist);
  const next = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]) + text.split("#EXTINF").length;
  const held = ask(`${playlist}?_HLS_msn=${next}`).catch(() => {});
  await sleep(1000);

  const stopped = edge.kill("SIGTERM");
  await sleep(1300);
  const answers = [];
  for (; answers.length < 20; await sleep(20)) answers.push(await leadsThere());
  await Promise.all([held, stopped]);
  assert.equal(answers.filter(Boolean).length, 0, "newcomers were sent to a closed port");
});
