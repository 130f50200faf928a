// hls.js and Shaka Player play low-latency.m3u8 from ffmpeg, through all that docs/reference/low-latency.md lists.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { urlsIn } from "./support/edge.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";
import { shareName, sharedName } from "./support/site.mjs";
import { FRAME_RATE, LOWEST, TOP, testCardCommand } from "./support/test-card.mjs";

const MASTER = "/live/match/low-latency.m3u8";
const LONGEST_FREEZE_MS = 1150;

/** @param {string} url */
const textOf = async (url) => (await fetch(url)).text();

test("players keep low latency through lowering, and the death of an origin, a shield and each edge", async (t) => {
  const cluster = await Cluster.start(t, {
    edges: 2,
    init: ["--tls"],
    toml: "[channels.match]\nlow_latency = true",
    prepare: (made) => shareName(made, made.edges),
  });
  const site = sharedName(cluster);
  const players = await openPlayers(t, cluster.workspace, site.prefix);
  const began = Date.now();
  const liveFrame = () => Math.ceil(((Date.now() - began) / 1000) * FRAME_RATE);
  const encoder = testCardCommand("chunked", "{url}");
  cluster.workspace.start([TIDEWAVE, "push", "match@main", "--config", cluster.config, "--", ...encoder]);

  const master = cluster.edges[0].url + MASTER;
  await until("the channel", async () => (await fetch(master)).ok);
  const [playlist] = urlsIn(await textOf(master), master);
  await until("a part that is listed a second before its segment", async () => {
    const text = await textOf(playlist);
    const listed = Date.now();
    if (!text.split("#EXTINF").at(-1)?.includes("#EXT-X-PART:")) return false;
    const first = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]);
    await textOf(`${playlist}?_HLS_msn=${first + text.split("#EXTINF").length - 1}`);
    return Date.now() - listed > 1000;
  });

  const both = await Promise.all([
    players.browser("hls.js", site.url + MASTER),
    players.browser("Shaka", site.url + MASTER),
  ]);
  const freezes = timeFreezes(t, { "hls.js": both[0], Shaka: both[1] });
  await each(both, (player) => player.shows("start", () => true));

  /** What is encoded from now on cannot have been in any buffer. @param {string} what */
  async function playOn(what) {
    const goal = liveFrame();
    await each(both, async (player) => {
      await player.shows(`play on after ${what}`, ({ frame }) => frame > goal - FRAME_RATE / 2);
      await player.page.waitForResponse((reply) => reply.ok() && /\/p\d+-\d+\.\d+\.m4s/.test(reply.url()));
    });
    const delays = both.map(({ pictures }) => (liveFrame() - Number(pictures.at(-1)?.frame)) / FRAME_RATE);
    t.diagnostic(
      `after ${what}: ${delays.join(" and ")} s behind ffmpeg's start; longest freezes: ${freezes(() => LONGEST_FREEZE_MS)}`,
    );
  }

  await each(both, (player) => player.choose(TOP));
  await each(both, (player) => player.shows("rise", ({ rendition }) => rendition === TOP));
  await cluster.command("ceiling", "site-0", "200k");
  await each(both, (player) => player.shows("be lowered", ({ rendition }) => rendition === LOWEST));
  await cluster.command("ceiling", "site-0", "0");
  await each(both, (player) => player.shows("be raised", ({ rendition }) => rendition === TOP));
  await playOn("lowering");

  const { nodes } = JSON.parse(await cluster.command("status", "--json"));
  await cluster.node(nodes.find((/** @type {any} */ node) => node.figures.leader === 1).name).kill();
  await playOn("the leader's death");
  await cluster.node("shield-0").kill();
  await playOn("a shield's death");
  // Whichever address a player chose, it loses its edge at least once.
  const [first, second] = cluster.edges;
  await first.kill();
  await playOn("one edge's death");
  await first.restart();
  await second.kill();
  await playOn("the other edge's death");
  // hls.js forgets the choice after a failed request. A session that stayed lowered would not get what it chooses.
  await each(both, (player) => player.choose(TOP));
  await each(both, (player) => player.shows("end on the top", ({ rendition }) => rendition === TOP));

  for (const { name, pictures } of both) {
    const back = pictures.findIndex(({ frame }, index) => frame < pictures[index - 1]?.frame);
    assert.equal(back, -1, `${name} went backwards`);
  }

  const { page } = both[0];
  await page.goto(`${site.url}/watch/match?low-latency`);
  await page.locator("#delay", { hasText: /^[\d.]+ s, low latency$/ }).waitFor();
  t.diagnostic(`the watch page says ${await page.textContent("#delay")}`);
});
