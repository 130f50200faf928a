// dash.js and Shaka Player play manifest.mpd through all that docs/reference/playback.md lists.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, newRun } from "./support/cluster.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { FFMPEG, SHAKA_PACKAGER, words } from "./support/media.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { shareName, sharedName } from "./support/site.mjs";
import { FRAME_RATE, LOWEST, SOUND, TOP, testCardCommand } from "./support/test-card.mjs";

/** @typedef {import("node:test").TestContext} TestContext */
/** @typedef {Awaited<ReturnType<typeof openPlayers>>} Players */

const LIBRARIES = /** @type {const} */ (["dash.js", "Shaka"]);
const KEY_ID = "00112233445566778899aabbccddeeff";
const KEY = "0123456789abcdef0123456789abcdef";

/** @param {string} base @param {string} channel */
const mpdUrl = (base, channel) => `${base}/live/${channel}/manifest.mpd`;

/** @param {Players} players @param {string} url */
const startBoth = (players, url) => Promise.all(LIBRARIES.map((library) => players.browser(library, url)));

/** @param {string} url @param {RegExp} wanted */
function untilListed(url, wanted) {
  return until(`an MPD with ${wanted}`, async () => {
    const reply = await fetch(url);
    const text = await reply.text();
    url = reply.url;
    return wanted.test(text) && text;
  });
}

/** @param {Awaited<ReturnType<typeof startBoth>>} players @param {number} time */
const playUntil = (players, time) =>
  each(players, (player) =>
    player.until(`reach ${time}`, () =>
      player.page.evaluate(`document.querySelector("video").currentTime > ${time}`),
    ),
  );

/**
 * Puts a test card on the air, and both players in front of it.
 * @param {TestContext} t
 * @param {Cluster} cluster
 * @param {Players} players
 * @param {string} channel
 * @param {string} base Where the players ask.
 */
async function watchCard(t, cluster, players, channel, base) {
  const uplink = await LossyUplink.open(t, cluster);
  const began = Date.now();
  const liveFrame = () => Math.ceil(((Date.now() - began) / 1000) * FRAME_RATE);
  const encode = () =>
    cluster.workspace.start(testCardCommand("fmp4", `${uplink.url}/${newRun(channel)}`, liveFrame()));
  const encoder = encode();
  await untilListed(mpdUrl(cluster.edges[0].url, channel), / r="[2-9]"/);
  const both = await startBoth(players, mpdUrl(base, channel));
  const freezes = timeFreezes(t, { "dash.js": both[0], Shaka: both[1] });
  await each(both, (player) => player.shows("start", () => true));
  /** What is encoded from now on cannot have been in any buffer. */
  async function playOn(goal = liveFrame()) {
    await each(both, (player) => player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
    t.diagnostic(`longest freezes: ${freezes()}`);
    for (const { name, pictures } of both) {
      const back = pictures.findIndex(({ frame }, index) => frame < pictures[index - 1]?.frame);
      assert.equal(back, -1, `${name} went backwards`);
    }
  }
  return { uplink, encode, encoder, both, playOn };
}

/**
 * Puts video and two languages on the channel "paid".
 * @param {Cluster} cluster
 * @param {number} run
 */
function encrypt(cluster, run) {
  const input = `udp://127.0.0.1:${new URL(cluster.edges[0].url).port}`;
  const folder = cluster.ingestUrl(`paid@main.${run}`);
  const streams = ["video", "en", "fr"].map(
    (name, index) =>
      `in=${input},stream=${index},playlist_name=${name}.m3u8,init_segment=${folder}/${name}.mp4,` +
      `segment_template=${folder}/${name}-$Number$.m4s${index > 0 ? `,hls_name=<${name}>&,language=${name}` : ""}`,
  );
  const packager = cluster.workspace.start([
    SHAKA_PACKAGER,
    ...streams,
    ...words(`--segment_duration 2 --hls_playlist_type LIVE --hls_master_playlist_output ${folder}/master.m3u8
          --enable_raw_key_encryption --keys key_id=${KEY_ID}:key=${KEY} --protection_scheme cbcs --clear_lead 0`),
  ]);
  const encoder = cluster.workspace.start([
    ...FFMPEG,
    ...words(`-re -f lavfi -i testsrc=size=128x72:rate=${FRAME_RATE} -re -f lavfi -i sine -map 0 -map 1 -map 1
          -c:v libx264 -pix_fmt yuv420p -preset superfast -threads 1 -g ${2 * FRAME_RATE} -sc_threshold 0
          -c:a aac -aac_coder fast -b:a 32k -f mpegts -muxrate 1M ${input}?pkt_size=1316`),
  ]);
  return [packager, encoder];
}

test("DASH", { concurrency: true }, async (t) => {
  const [cluster, failing] = await Promise.all([
    Cluster.start(t, { shields: 1, init: ["--routers", "1"] }),
    Cluster.start(t, {
      shields: 1,
      edges: 2,
      init: ["--tls"],
      prepare: (made) => shareName(made, made.edges),
    }),
  ]);
  const site = sharedName(failing);
  const players = await openPlayers(t, failing.workspace, site.prefix);
  const edge = cluster.edges[0].url;

  await Promise.all([
    // Whichever address a player chose, it loses its edge at least once.
    t.test("they play through the death of each edge", async (t) => {
      const { playOn } = await watchCard(t, failing, players, "match", site.url);
      const [first, second] = failing.edges;
      await first.kill();
      await playOn();
      await first.restart();
      await second.kill();
      await playOn();
    }),

    t.test("they come through a router, and are lowered and raised again", async (t) => {
      const { both, playOn } = await watchCard(t, cluster, players, "lowered", cluster.routers[0].url);
      const rise = () => each(both, (player) => player.shows("rise", ({ rendition }) => rendition > LOWEST));
      await both[1].choose(TOP);
      await rise();
      await cluster.command("ceiling", "site-0", "200k");
      await untilListed(mpdUrl(edge, "lowered"), /<\/Period>\s*<Period[^]* r="1"/);
      await cluster.command("ceiling", "site-0", "0");
      await each(both, (player) => player.shows("fall", ({ rendition }) => rendition === LOWEST));
      await rise();
      await playOn(0);
    }),

    t.test(
      "they play through a restart of the encoder that leaves audio short, and to the end",
      async (t) => {
        const { uplink, encoder, encode, both, playOn } = await watchCard(
          t,
          cluster,
          players,
          "restart",
          edge,
        );
        await uplink.cutLeavingShort([SOUND]);
        await encoder.stop("SIGKILL");
        await uplink.mend();
        const next = encode();
        await playOn();
        await next.stop("SIGTERM");
        const duration = /mediaPresentationDuration="PT(.*)S"/;
        const ended = await untilListed(mpdUrl(edge, "restart"), duration);
        const end = Number(duration.exec(ended)?.[1]);
        const latecomers = await startBoth(players, mpdUrl(edge, "restart"));
        await each(latecomers, (player) => player.shows("start", () => true));
        // On any server dash.js can hang at a seek into a later period: see docs/reference/playback.md.
        const dashJs = latecomers[LIBRARIES.indexOf("dash.js")];
        await playUntil([dashJs], Number(/.* start="PT(.*?)S"/s.exec(ended)?.[1]) + 2);
        await each(latecomers, ({ page }) =>
          page.evaluate(`document.querySelector("video").currentTime = ${end - 3}`),
        );
        await playUntil([...both, ...latecomers], end - 0.5);
        await each([...both, ...latecomers], (player) => player.until("end", () => player.ended));
      },
    ),

    t.test("they decrypt cbcs with ClearKey through a restart, and offer the languages", async () => {
      const firstRun = encrypt(cluster, 1);
      const url = mpdUrl(edge, "paid");
      assert.match(await untilListed(url, / r="[2-9]"/), /mp4protection:2011" value="cbcs"/);

      const base64 = (/** @type {string} */ hex) => Buffer.from(hex, "hex").toString("base64url");
      const [dashJs, shaka] = await Promise.all([
        players.browser("dash.js", url, {
          "org.w3.clearkey": { clearkeys: { [base64(KEY_ID)]: base64(KEY) } },
        }),
        players.browser("Shaka", url, { drm: { clearKeys: { [KEY_ID]: KEY } } }),
      ]);
      await each([dashJs, shaka], (player) =>
        player.until("start", () => player.pictures.length > FRAME_RATE),
      );
      const offered = await Promise.all([
        dashJs.page.evaluate(
          `player.getTracksFor("audio").map((each) => each.lang + each.labels[0].text).sort()`,
        ),
        shaka.page.evaluate(`player.getAudioTracks().map((each) => each.language + each.label).sort()`),
      ]);
      for (const names of offered) assert.deepEqual(names, ["en<en>&", "fr<fr>&"]);

      await each(firstRun, (child) => child.stop("SIGKILL"));
      encrypt(cluster, 2);
      const later = /<\/Period>\s*<Period id="(\d+)" start="[^"]*">/;
      const start = Number(later.exec(await untilListed(url, later))?.[1]) / 1000;
      await playUntil([dashJs, shaka], start + 3);
      await each([dashJs, shaka], (player) =>
        player.until("play 8 s", () => player.pictures.length > 8 * FRAME_RATE),
      );
    }),
  ]);
});
