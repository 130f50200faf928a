// Players whose site dies follow `backup_url` to another, whose ceiling must then lower them.
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";
import { LOWEST, TestCard } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

// When a host fails, Shaka Player bans all of its ports.
const byName = (/** @type {{url: string}} */ edge) => edge.url.replace("127.0.0.1", "localhost");

test("a backup site lowers the players of a site that has died, and raises them again", async (t) => {
  const cluster = await Cluster.start(t, {
    ...{ shields: 1, edges: 2, init: ["--sites", "2"] },
    prepare: async (made) => {
      await configure(made, made.edges[1], { public_url: byName(made.edges[1]) });
      await configure(made, made.edges[0], { backup_url: byName(made.edges[1]) });
    },
  });
  const [home, backup] = cluster.edges;
  new TestCard(cluster, await LossyUplink.open(t, cluster));
  const url = cluster.masterUrl("ts", home);
  const session = await until("the channel", () => Session.join(url));
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const players = await openPlayers(t, cluster.workspace, []);
  const both = [await players.browser("hls.js", url), await players.browser("Shaka", url)];
  /** @param {string} what @param {(rendition: number) => boolean} holds */
  const show = (what, holds) =>
    each(both, (player) => player.shows(what, ({ rendition }) => holds(rendition)));

  await show("climb", (rendition) => rendition > LOWEST);
  await home.kill();
  await each(both, (player) => player.until("move to the backup", () => player.source === byName(backup)));
  await cluster.command("ceiling", "site-1", "200k");
  await show("be lowered", (rendition) => rendition === LOWEST);
  await cluster.command("ceiling", "site-1", "0");
  await show("rise", (rendition) => rendition > LOWEST);
});
