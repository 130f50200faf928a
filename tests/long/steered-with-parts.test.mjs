// Stock hls.js plays parts while Content Steering takes it from an edge that has died.
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { ask } from "../end_to_end/support/edge.mjs";
import { expectKnownIssue, playUntilShown } from "../end_to_end/support/known_issue.mjs";
import { each, openPlayers, timeFreezes } from "../end_to_end/support/players.mjs";
import { until } from "../end_to_end/support/process.mjs";
import { testCardCommand } from "../end_to_end/support/test-card.mjs";

/** Gives the longest freeze, in seconds. @param {import("node:test").TestContext} t */
async function loseTheEdge(t) {
  const toml = "[channels.match]\nlow_latency = true\n";
  const cluster = await Cluster.start(t, { shields: 1, edges: 3, init: ["--sites", "3"], toml });
  const [home] = cluster.edges;
  cluster.workspace.start(testCardCommand("chunked", cluster.ingestUrl("match@main.1")));
  const open = await openPlayers(t, cluster.workspace, []);
  const master = `${home.url}/live/match/low-latency.m3u8`;
  await until("the backups", async () => (await ask(master)).text.includes("backup2"));
  /** @type {Record<string, import("../end_to_end/support/players.mjs").Player>} */
  const players = {};
  // Each asks for steering at another point of a segment.
  for (const name of "abcdefgh")
    [players[name]] = await Promise.all([open.browser("hls.js", master), sleep(500)]);
  await each(Object.values(players), (player) => player.shows("start", () => true));
  await sleep(4000);
  const freezes = timeFreezes(t, players);
  await home.kill();
  await sleep(16_000);
  return Math.max(...(freezes().match(/\d+\.\d/g) ?? []).map(Number));
}

test("stock hls.js with low latency changes its pathway without a freeze", async (t) => {
  const longest = await playUntilShown(t, loseTheEdge, { shows: (seconds) => seconds > 2, atMost: 5 });
  expectKnownIssue(t, "stock-players", Math.max(...longest), {
    wanted: (seconds) => seconds <= 2,
    today: (seconds) => seconds < 20,
  });
});
