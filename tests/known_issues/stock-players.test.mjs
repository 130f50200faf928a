// Two of the faults that docs/reference/playback.md lists.
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { LossyUplink } from "../end_to_end/support/lossy-uplink.mjs";
import { each, openPlayers } from "../end_to_end/support/players.mjs";
import { LOWEST, SOUND, TOP, TestCard, WITHOUT_SILENCE } from "../end_to_end/support/test-card.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";

test("Shaka Player plays past six lost segments of sound that has no silence", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink, WITHOUT_SILENCE);
  const players = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("fmp4");
  await (await Session.join(url)).watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const shaka = await players.browser("Shaka", url);
  await shaka.shows("start", () => true);

  await uplink.loseSegment(SOUND, 6);
  const goal = card.liveFrame;
  const fate = await shaka
    .shows("play past the lost audio", ({ frame }) => frame > goal)
    .then(() => "played on", String);
  expectKnownIssue(t, "stock-players", fate, {
    wanted: (text) => text === "played on",
    // That is Shaka's SEGMENT_MISSING.
    today: (text) => text.includes(": 1011 "),
  });
});

test("Shaka Player ends if it changes rendition between the end and its next reload", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const players = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("fmp4");
  const session = await Session.join(url);
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const [steady, changing] = [await players.browser("Shaka", url), await players.browser("Shaka", url)];
  await each([steady, changing], async (shaka) => {
    await shaka.shows("start", () => true);
    await shaka.choose(TOP);
    await shaka.shows("show the top rendition", ({ rendition }) => rendition === TOP);
  });

  // Only a playlist's first request has no query, so this holds up the reloads.
  await changing.page.route(/\.m3u8\?/, () => {});
  await session.watchMore(2);
  await card.stop("SIGTERM");
  await session.watchToEnd();
  await changing.choose(LOWEST);
  await changing.until("see the end marker", () => changing.page.evaluate("!player.isLive()"));
  await steady.until("end", () => steady.ended);
  const duration = Number(await changing.page.evaluate('document.querySelector("video").duration'));
  expectKnownIssue(t, "stock-players", duration, {
    wanted: Number.isFinite,
    today: (seconds) => seconds === Infinity,
  });
});
