// Real players join the manual's two commands, and a broadcast that has just lost a segment.
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { documentedCommand } from "./support/media.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { FRAME_RATE, SOUND, TestCard, WITHOUT_SILENCE } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

const BROWSERS = ["hls.js", "Shaka", "Chromium"];

async function fourSegments(url) {
  const session = await Session.join(url);
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
}

for (const heading of ["ffmpeg, MPEG-TS", "ffmpeg, fMP4 to all three origins"]) {
  test(`each player plays the manual's command "${heading}"`, async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 1 });
    const hosts = cluster.origins.map((origin, index) => [`ORIGIN${index}`, new URL(origin.url).host]);
    cluster.workspace.start(await documentedCommand("docs/encoders.md", heading), {
      TOKEN: cluster.token,
      ...Object.fromEntries(hosts),
    });
    const players = await openPlayers(t, cluster.workspace, []);
    const url = cluster.masterUrl("match");
    await fourSegments(url);
    const format = heading.includes("fMP4") ? "fmp4" : "ts";
    const all = [
      players.gstreamer("playbin", url, format),
      players.gstreamer("playbin3", url),
      players.ffmpeg(url),
    ];
    for (const library of BROWSERS) all.push(await players.browser(library, url));
    // More than the three segments with which they start.
    await each(all, (player) => player.until("show 200 pictures", () => player.pictures.length >= 200));
  });
}

test("newcomers start just after a lost segment of sound, and under a ceiling below every variant", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 1 });
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink, WITHOUT_SILENCE);
  const players = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("fmp4");
  await fourSegments(url);
  await cluster.command("ceiling", "site-0", "1k");

  const master = await (await fetch(url)).text();
  const sound = new URL(/TYPE=AUDIO.*URI="(.*)"/.exec(master)[1], url);
  const gapBefore = (entries) => {
    const gap = new RegExp(`#EXT-X-GAP\\n(.*\\n){${3 * entries + 2}}`);
    return until(`${entries} entries after a gap`, async () => gap.test(await (await fetch(sound)).text()));
  };
  await Promise.race([uplink.loseSegment(SOUND), gapBefore(1)]);
  const all = [];
  for (const entries of [1, 2]) {
    await gapBefore(entries);
    all.push(players.gstreamer("playbin3", url));
    all.push(...(await Promise.all(BROWSERS.map((library) => players.browser(library, url)))));
  }
  const goal = card.liveFrame + 2 * FRAME_RATE;
  await each(all, (player) => player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
});

test("browsers play through six lost segments of sound, and newcomers start in its silence", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 1 });
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink);
  const players = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("fmp4");
  await fourSegments(url);
  const join = () => Promise.all(BROWSERS.map((library) => players.browser(library, url)));
  const early = await join();
  await each(early, (player) => player.shows("start", () => true));

  await uplink.loseSegment(SOUND, 6);
  const all = [...early, players.gstreamer("playbin3", url), ...(await join())];
  const goal = card.liveFrame + 2 * FRAME_RATE;
  await each(all, (player) => player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
});
