// Content Steering takes stock players, with no client library, away from an edge or a site that is lost.
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, newRun } from "./support/cluster.mjs";
import { openPlayers, timeFreezes } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { testCardCommand } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

// Twice what a player has buffered.
const WATCHED_MS = 12_000;

/**
 * Starts a player at the first edge of two sites, which have two edges each.
 * @param {import("node:test").TestContext} t
 * @param {"hls.js" | "dash.js"} library
 * @param {string} file
 */
async function startPlaying(t, library, file) {
  const cluster = await Cluster.start(t, { shields: 1, edges: 4, init: ["--sites", "2"] });
  cluster.workspace.start(testCardCommand("fmp4", cluster.ingestUrl(newRun("fmp4"))));
  const open = await openPlayers(t, cluster.workspace, []);
  const session = await until("the channel", () => Session.join(cluster.masterUrl("fmp4")));
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const [own] = cluster.edges;
  const player = await open.browser(library, `${own.url}/live/fmp4/${file}`);
  const freezes = timeFreezes(t, { [library]: player });
  await player.until("play for a while", () => player.pictures.length > 40);
  freezes();
  const site = cluster.edges.slice(0, 2);
  return { own, site, freezes };
}

test("stock hls.js leaves a silent edge of a site that lives", async (t) => {
  const { own, freezes } = await startPlaying(t, "hls.js", "master.m3u8");
  own.pause();
  await sleep(WATCHED_MS);
  t.diagnostic(freezes(() => 2000));
});

test("stock dash.js plays on when its site is killed", async (t) => {
  const { site, freezes } = await startPlaying(t, "dash.js", "manifest.mpd");
  await Promise.all(site.map((edge) => edge.kill()));
  await sleep(WATCHED_MS);
  t.diagnostic(freezes(() => 2000));
});
