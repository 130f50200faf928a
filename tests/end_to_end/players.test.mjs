// Real players watch one broadcast side by side, in MPEG-TS and in fMP4, through all that docs/reference/playback.md lists.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { configure, shareName, sharedName } from "./support/site.mjs";
import { FRAME_RATE, LOWEST, MIDDLE, SOUND, TOP, TestCard } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

/** @typedef {import("./support/players.mjs").Player} Player */
/** @typedef {Awaited<ReturnType<typeof openPlayers>>} Players */

const CHANNELS = ["ts", "fmp4"];
const IGNORE_DATES = { manifest: { hls: { ignoreManifestProgramDateTime: true } } };

/**
 * The players that can be told to switch and to rewind.
 * @param {Players} players
 * @param {string} url
 */
async function startControlled(players, url) {
  const [hlsJs, shaka] = await Promise.all([players.browser("hls.js", url), players.browser("Shaka", url)]);
  const gstreamer = [players.gstreamer("playbin3", url), players.gstreamer("playbin", url)];
  return { shaka, gstreamer, controlled: [hlsJs, shaka, ...gstreamer] };
}

/**
 * @param {Players} players
 * @param {string} url
 */
async function startAudience(players, url) {
  const { shaka, gstreamer, controlled } = await startControlled(players, url);
  const [chromium, ffmpeg] = [await players.browser("Chromium", url), players.ffmpeg(url)];
  return { shaka, gstreamer, controlled, chromium, ffmpeg, all: [...controlled, chromium, ffmpeg] };
}

/**
 * Two edges share a name. The third is reached by its address, and has the second as its backup.
 * @param {Cluster} cluster
 */
async function layOutEdges(cluster) {
  await shareName(cluster, cluster.edges.slice(0, 2));
  await configure(cluster, cluster.edges[2], { backup_url: cluster.edges[1].url });
}

test("real players", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 3, init: ["--tls"], prepare: layOutEdges });
  const [first, second, withBackup] = cluster.edges;
  const site = sharedName(cluster);
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink);
  const players = await openPlayers(t, cluster.workspace, site.prefix);
  await each(CHANNELS, async (channel) => {
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  });

  const ts = await startAudience(players, `${site.url}/live/ts/master.m3u8`);
  const fmp4 = await startAudience(players, `${site.url}/live/fmp4/master.m3u8`);
  const secure = await players.browser("Chromium", `${site.tlsUrl}/live/ts/master.m3u8`);
  const redundant = [
    await players.browser("hls.js", cluster.masterUrl("ts", withBackup)),
    await players.browser("Shaka", cluster.masterUrl("ts", withBackup)),
  ];
  let everyone = [...ts.all, ...fmp4.all, secure, ...redundant];
  // A player fails only the step in which it stopped.
  t.beforeEach(() => void (everyone = everyone.filter((player) => !player.isBlamed)));

  /** @param {Player[]} some */
  const allBut = (some) => everyone.filter((player) => !some.includes(player));

  /** @param {typeof everyone} leaving */
  async function dismiss(leaving) {
    everyone = allBut(leaving);
    await each(leaving, (player) => player.close());
  }

  /** What is encoded from now on cannot have been in any buffer. */
  function playOn(some = everyone) {
    const goal = card.liveFrame;
    return each(some, (player) => player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
  }

  /** @param {Player} player @param {number} wanted */
  const showsRendition = (player, wanted) =>
    player.shows(`show rendition ${wanted}`, ({ rendition }) => rendition === wanted);

  await t.test("start, Chromium over HTTPS too", () =>
    each(everyone, (player) => player.shows("start", () => true)),
  );

  /** @param {import("./support/cluster.mjs").Node} edge */
  const moveTo = (edge) =>
    each(redundant, (player) => player.until(`move to ${edge.name}`, () => player.source === edge.url));

  async function steerAwayAndBack() {
    await moveTo(withBackup);
    await Promise.all([cluster.command("drain", withBackup.name), moveTo(second)]);
    await cluster.command("undrain", withBackup.name);
    await moveTo(withBackup);
  }

  async function switchRendition() {
    await each([...ts.controlled, ...fmp4.controlled], async (player) => {
      for (const rendition of [MIDDLE, TOP]) {
        await player.choose(rendition);
        await showsRendition(player, rendition);
      }
    });
    // It has no way to choose: it begins with the first variant, and climbs.
    await each([ts.chromium, fmp4.chromium, secure], (player) =>
      player.shows("climb", ({ rendition }) => rendition > player.pictures[0].rendition),
    );
  }

  await t.test("switch rendition, and follow steering to the backup and back", () =>
    each([switchRendition, steerAwayAndBack], (step) => step()),
  );

  await t.test("are lowered, and raised again", async () => {
    const exempt = [fmp4.ffmpeg, ...fmp4.gstreamer];
    const lowered = allBut(exempt);
    const seen = exempt.map((player) => player.pictures.length);
    await cluster.command("ceiling", "site-0", "200k");
    await each(lowered, (player) => showsRendition(player, LOWEST));
    await cluster.command("ceiling", "site-0", "0");
    await each(lowered, (player) => player.shows("rise", ({ rendition }) => rendition > LOWEST));
    // Only then have they shown all that was listed under the ceiling.
    await playOn(exempt);
    await each([...exempt.entries()], ([index, { name, pictures }]) => {
      const wasSpared = pictures.slice(seen[index]).every(({ rendition }) => rendition === TOP);
      assert.ok(wasSpared, `${name} was lowered, though it may keep its old init segment`);
    });
  });

  // Whichever address a player chose, it loses its edge at least once.
  await t.test("play through the death of each edge", async () => {
    await Promise.all([first.kill(), withBackup.kill()]);
    await playOn();
    await Promise.all([first.restart(), dismiss(redundant)]);
    await second.kill();
    await playOn();
  });

  await t.test("rewind to before the live window", async () => {
    const isEarly = (/** @type {{frame: number}} */ { frame }) => frame < 10 * FRAME_RATE;
    for (const channel of CHANNELS) {
      const url = `${site.url}/live/${channel}/rewind.m3u8`;
      const { controlled } = await startControlled(players, url);
      const ffmpeg = players.ffmpeg(url, ["-live_start_index", "0"]);
      await each(controlled, async (player) => {
        await player.shows("start at the live end", (picture) => !isEarly(picture));
        await player.rewind();
        await player.shows("rewind", isEarly);
      });
      await ffmpeg.until("begin at the oldest segment", () => ffmpeg.pictures[0]?.frame < FRAME_RATE);
      await dismiss([...controlled, ffmpeg]);
    }
  });

  // After an outage of under a second, Shaka loses count of a longer one unless it ignores dates: see docs/reference/playback.md.
  const undated = await players.browser("Shaka", `${site.url}/live/fmp4/master.m3u8`, IGNORE_DATES);
  everyone.push(undated);

  await t.test("play past a lost segment of sound", async () => {
    await undated.shows("start", () => true);
    await uplink.loseSegment(SOUND);
    await playOn();
  });

  /**
   * On fMP4 the packager dies between its uploads of sound and of pictures.
   * @param {number[]} short
   * @param {Parameters<TestCard["start"]>[0]} timestamps
   */
  async function playThroughRestart(short, timestamps) {
    await uplink.cutLeavingShort(short);
    await card.stop("SIGKILL");
    await uplink.mend();
    card.start(timestamps);
    await playOn();
  }

  await t.test("play through a restart of the packager, whose timestamps go on", () =>
    playThroughRestart([SOUND], "by the clock"),
  );

  await t.test("play through a restart of the packager, whose timestamps begin again", async () => {
    // On fMP4 these wait until the new timestamps have passed the old ones.
    await dismiss(fmp4.gstreamer);
    await playThroughRestart([LOWEST, MIDDLE, TOP], "from zero");
  });

  await t.test("play to the end", async () => {
    await dismiss([fmp4.shaka]);
    const url = `${site.url}/live/fmp4/master.m3u8`;
    const shaka = await players.browser("Shaka", url);
    const latecomers = [shaka, players.gstreamer("playbin3", url), players.gstreamer("playbin", url)];
    await each(latecomers, (player) => player.shows("start", () => true));
    everyone.push(...latecomers);
    // A change of rendition just after the end makes it miss that on any server: see stock-players.test.mjs.
    await each([undated, shaka], ({ page }) => page.evaluate('player.configure("abr.enabled", false)'));

    // Just after a segment, so that the last one is under a second: Chromium is apt to fail on such an end.
    const session = await Session.join(cluster.masterUrl("ts"));
    await session.watchMore(1);
    await session.watchMore(1);
    await card.stop("SIGTERM");
    await each(everyone, (player) => player.until("end", () => player.ended));
    const last = (/** @type {Player} */ player) => player.pictures.at(-1)?.frame ?? 0;
    const lastOfAll = Math.max(...everyone.map(last));
    await each(everyone, (player) =>
      assert.ok(last(player) > lastOfAll - 2 * FRAME_RATE, `${player.name} ended early`),
    );
  });

  await t.test("never went back further than a segment that is listed twice", () =>
    each([...ts.all, ...fmp4.all, secure, undated], ({ name, pictures }) => {
      const at = pictures.findIndex(
        ({ frame }, index) => frame < pictures[index - 1]?.frame - 2 * FRAME_RATE,
      );
      assert.equal(at, -1, `${name} went from frame ${pictures[at - 1]?.frame} to ${pictures[at]?.frame}`);
    }),
  );
});

// It closes each jump in the dates, and loses count of them if dates and durations ever differ by a millisecond.
test("Shaka Player keeps its place through two dated outages", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const players = await openPlayers(t, cluster.workspace, []);
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink);
  const watches = await Promise.all(
    CHANNELS.map(async (channel) => {
      const url = cluster.masterUrl(channel);
      const session = await Session.join(url.replace("master", "rewind"));
      await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
      return { session, shaka: await players.browser("Shaka", url) };
    }),
  );
  await each(watches, ({ shaka }) => shaka.shows("start", () => true));
  // A rendition that it loads once an outage has slid out is off by that outage, on any server: see docs/reference/playback.md.
  await each(watches, ({ shaka }) => shaka.choose(TOP));

  for (const short of [[SOUND], [LOWEST, MIDDLE, TOP]]) {
    await uplink.cutLeavingShort(short);
    await card.stop("SIGKILL");
    await Promise.all([uplink.mend(), sleep(3000)]);
    card.start();
    const goal = card.liveFrame + 8 * FRAME_RATE;
    await each(watches, ({ shaka }) => shaka.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
  }
  await card.stop("SIGTERM");
  await each(watches, async ({ session, shaka }) => {
    await Promise.all([session.watchToEnd(), shaka.until("end", () => shaka.ended)]);
    const listed = session.all[0].entries.reduce((sum, { duration }) => sum + duration, 0);
    const played = Number(await shaka.page.evaluate('document.querySelector("video").currentTime'));
    assert.ok(Math.abs(played - listed) < 1, `${shaka.name} ended at ${played} s of ${listed} s`);
  });
});
