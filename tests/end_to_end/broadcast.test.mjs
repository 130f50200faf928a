// A whole sports broadcast: two sizes, two languages, subtitles, rotating keys, dates and an ad break, through a
// sliding window, a restart of the packager and a lowering of the viewers.
import assert from "node:assert/strict";
import { createCipheriv, createDecipheriv, createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { HlsJs, openBrowser, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { Packager } from "./support/packager.mjs";
import { SCRIPTS } from "./support/players.mjs";
import { ROOT, until } from "./support/process.mjs";
import { Session, download } from "./support/viewer.mjs";

const OWN_KEY = "the final's own ingest key";
const CONFIG = `[channels.final]
live_window = "4s"
ingest_key_sha256 = "${createHash("sha256").update(OWN_KEY).digest("hex")}"
`;
const MASTER = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="English",LANGUAGE="en",DEFAULT=YES,URI="en.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="Français",LANGUAGE="fr",URI="fr.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",DEFAULT=YES,URI="text.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=100000,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="sound",SUBTITLES="text"
lo.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=200000,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="sound",SUBTITLES="text"
hi.m3u8
`;
const RENDITIONS = ["lo", "hi", "en", "fr", "text"];
const KICK_OFF = Date.parse("2027-06-05T19:00:00Z");
// All in seconds from the kick-off, and so in viewers' numbers.
const [AD_BEGINS, RESTART, AD_ENDS, LOWERED, RAISED, END] = [2, 9, 8, 11, 14, 17];
const AD = `#EXT-X-DATERANGE:ID="break",START-DATE="${new Date(KICK_OFF + AD_BEGINS * 1000).toISOString()}",DURATION=${AD_ENDS - AD_BEGINS},SCTE35-OUT=0xFC30`;
const FIRST_NUMBER = 5000;

/** @type {(rendition: string, number: number) => string} */
const fileName = (rendition, number) => `${rendition}${number}.${rendition === "text" ? "vtt" : "ts"}`;

/** @param {number} second */
const dateTag = (second) => `#EXT-X-PROGRAM-DATE-TIME:${new Date(KICK_OFF + second * 1000).toISOString()}`;

/** One run of an encoder. It numbers from FIRST_NUMBER, changes its key every three segments and leaves IVs implicit. */
class Encoder {
  /**
   * @param {Cluster} cluster
   * @param {number} began The second of the match at which it starts.
   */
  constructor(cluster, began) {
    this.cluster = cluster;
    this.began = began;
    /** Its playlists have no line break at the end. @param {string} file @param {string | Buffer} body */
    const put = async (file, body) => {
      const sent = typeof body === "string" && file !== "master.m3u8" ? body.trimEnd() : body;
      const reply = await cluster.put(`final@main.${began}/${file}`, sent, cluster.origins[0], OWN_KEY);
      assert.deepEqual(reply, { status: 200, text: "" });
    };
    this.packager = new Packager(put, {
      duration: 1,
      target: 1,
      listed: 3,
      firstNumber: FIRST_NUMBER,
      file: fileName,
      tags: (rendition, number, isFirst) => this.tags(rendition, began + number - FIRST_NUMBER, isFirst),
    });
  }

  /** @param {number} second */
  keyAt(second) {
    const index = Math.floor((second - this.began) / 3);
    return { name: `${index}.key`, bytes: createHash("md5").update(`${this.began} ${index}`).digest() };
  }

  /**
   * @param {string} rendition
   * @param {number} second
   * @param {boolean} isFirst
   */
  tags(rendition, second, isFirst) {
    return [
      isFirst && dateTag(second),
      rendition !== "text" && `#EXT-X-KEY:METHOD=AES-128,URI="${this.keyAt(second).name}"`,
      second === AD_BEGINS && `${AD}\n#EXT-X-CUE-OUT:${AD_ENDS - AD_BEGINS}`,
      second === AD_ENDS && "#EXT-X-CUE-IN",
    ].flatMap((tag) => tag || []);
  }

  /** @param {number} second */
  async push(second) {
    const key = this.keyAt(second);
    await this.packager.put(key.name, key.bytes);
    const number = FIRST_NUMBER + second - this.began;
    const iv = Buffer.from(number.toString(16).padStart(32, "0"), "hex");
    for (const rendition of RENDITIONS) {
      const plain = await content(this.cluster, rendition, second);
      const cipher = createCipheriv("aes-128-cbc", key.bytes, iv);
      const bytes = rendition === "text" ? plain : Buffer.concat([cipher.update(plain), cipher.final()]);
      await this.packager.publish(rendition, number, bytes);
    }
  }
}

/**
 * @param {Cluster} cluster
 * @param {string} rendition
 * @param {number} second
 */
async function content(cluster, rendition, second) {
  if (rendition !== "text")
    return readFile(cluster.workspace.path(`${RENDITIONS.indexOf(rendition)}-${second}.ts`));
  const time = `00:${`${second}`.padStart(2, "0")}`;
  return Buffer.from(`WEBVTT\n\n${time}.000 --> ${time}.900\nSecond ${second}\n`);
}

/**
 * By what the viewer's playlist alone says.
 * @param {import("./support/viewer.mjs").Entry} entry
 */
async function decrypt({ key, bytes, url }) {
  if (!key) return bytes;
  const iv = Buffer.from(Uint32Array.from(key.iv ?? []).buffer).swap32();
  const cipher = createDecipheriv("aes-128-cbc", await download(new URL(key.uri, url)), iv);
  return Buffer.concat([cipher.update(bytes), cipher.final()]);
}

test("a sports broadcast stays right through sliding, a restart and lowering", async (t) => {
  const [cluster, page] = await Promise.all([Cluster.start(t, { shields: 1, toml: CONFIG }), openPage(t)]);
  const cut = words("-map 0 -c copy -f hls -hls_time 1 -hls_list_size 0 -var_stream_map");
  await cluster.workspace
    .start([
      ...FFMPEG,
      "-i",
      await makeClip(cluster.workspace, END + 1),
      ...cut,
      "v:0 v:1 a:0 a:1",
      "%v-.m3u8",
    ])
    .finished();
  const site = /site = "(.*)"/.exec(await readFile(cluster.config, "utf8"))?.[1] ?? "";
  assert.equal((await cluster.put("final/master.m3u8", MASTER)).status, 401);

  let encoder = new Encoder(cluster, 0);
  await encoder.packager.put("master.m3u8", MASTER);
  await encoder.push(0);
  const session = await Session.join(cluster.masterUrl("final"));
  for (let second = 1; second < END; second++) {
    if (second === RESTART) encoder = new Encoder(cluster, second);
    if (second === LOWERED || second === RAISED)
      await cluster.command("ceiling", site, second === LOWERED ? "100k" : "0");
    await encoder.push(second);
    await session.watchUntil(`second ${second}`, ({ entries }) => entries.length > second);
    if (second === AD_ENDS - 1) {
      for (const { playlist } of session.all) {
        assert.ok(
          (playlist?.mediaSequence ?? 0) > AD_BEGINS,
          "the break's first segment should have slid out",
        );
        assert.deepEqual(
          playlist?.dateRanges?.map(({ id }) => id),
          ["break"],
        );
      }
    }
  }
  await cluster.command("end", "final");
  await session.watchToEnd();

  for (const [index, { entries, discontinuities, playlist }] of session.all.entries()) {
    assert.deepEqual([entries.length, discontinuities, playlist?.dateRanges], [END, [RESTART], []]);
    for (const [second, entry] of entries.entries()) {
      const lowered = RENDITIONS[index] === "hi" && second >= LOWERED && second < RAISED;
      assert.deepEqual(
        await decrypt(entry),
        await content(cluster, lowered ? "lo" : RENDITIONS[index], second),
      );
      assert.equal(entry.programDateTime, KICK_OFF + second * 1000);
      assert.deepEqual(
        [entry.cueOut, entry.cueIn],
        [second === AD_BEGINS ? "6" : undefined, second === AD_ENDS ? "" : undefined],
      );
    }
  }

  const player = await HlsJs.play(page, cluster.masterUrl("final").replace("master", "rewind"));
  const offered = await page.evaluate(() => {
    const { hls } = /** @type {any} */ (window);
    hls.audioTrack = 1;
    hls.media.playbackRate = 4;
    return [hls.audioTracks, hls.subtitleTracks].map((tracks) =>
      tracks.map((/** @type {any} */ { lang }) => lang),
    );
  });
  assert.deepEqual(offered, [["en", "fr"], ["en"]]);
  const { time, audioBytes } = await player.until("the end", ({ ended }) => ended);
  assert.ok(time > END - 1 && audioBytes > 0);
});

/**
 * Runs in the page. Plays with subtitles and the second language, and notes each cue with its time.
 * @param {{library: string, url: string}} options
 */
async function playInFrench({ library, url }) {
  const page = /** @type {any} */ (window);
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  page.seen = new Set();
  video.ontimeupdate = () => {
    for (const track of video.textTracks) {
      for (const cue of track.cues ?? [])
        page.seen.add(`${/** @type {VTTCue} */ (cue).text} at ${Math.round(cue.startTime)}`);
    }
  };
  if (library === "hls.js") {
    const hls = new page.Hls({ audioPreference: { lang: "fr" } });
    hls.on(
      page.Hls.Events.ERROR,
      (/** @type {string} */ _, /** @type {any} */ error) => error.fatal && page.seen.add(error.details),
    );
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    const shaka = new page.shaka.Player();
    shaka.addEventListener("error", (/** @type {any} */ { detail }) => page.seen.add(`error ${detail.code}`));
    shaka.configure({ preferredAudio: [{ language: "fr" }], preferredText: [{ language: "en" }] });
    await shaka.attach(video);
    await shaka.load(url);
  }
  video.playbackRate = 8;
  await video.play();
}

test("a broadcast in 6 s segments stays right through lost sound, lost subtitles and an outage", async (t) => {
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1 }), openBrowser(t)]);
  const { workspace } = cluster;
  const cut = words("-map 0 -c copy -f hls -hls_time 6 -hls_list_size 0 -var_stream_map");
  await workspace
    .start([...FFMPEG, "-i", await makeClip(workspace, 24), ...cut, "v:0 v:1 a:0 a:1", "%v-.m3u8"])
    .finished();
  const OUTAGE = 10;
  /** The packager loses French and the subtitles at number 1, and dies before it has sent French at number 3. */
  const runs = [
    { began: 0, count: 4, lost: ["fr1.ts", "text1.vtt"], unsent: "fr3.ts" },
    { began: 24 + OUTAGE, count: 3 },
  ];
  for (const { began, count, lost, unsent } of runs) {
    const packager = new Packager((file, body) => cluster.put(`derby@main.${began}/${file}`, body), {
      duration: 6,
      target: 6,
      file: fileName,
      tags: (_rendition, _number, isFirst) => (isFirst ? [dateTag(began)] : []),
    });
    await packager.put("master.m3u8", MASTER);
    for (let number = 0; number < count; number++) {
      for (const [track, rendition] of RENDITIONS.entries()) {
        if (fileName(rendition, number) === unsent) continue;
        const [from, to] = [1, 5].map((second) => `00:${`${6 * number + second}`.padStart(2, "0")}.000`);
        const subtitles = `WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:126000\n\n${from} --> ${to}\n${began + 6 * number}\n`;
        const body =
          rendition === "text" ? subtitles : await readFile(workspace.path(`${track}-${number}.ts`));
        if (!lost?.includes(fileName(rendition, number))) await packager.putSegment(rendition, number, body);
        await packager.putPlaylist(rendition, number);
      }
    }
    await (
      await Session.join(cluster.masterUrl("derby"))
    ).watchUntil("the losses", ({ entries }) => entries.length >= 3);
  }
  await cluster.command("end", "derby");

  const url = cluster.masterUrl("derby").replace("master", "rewind");
  const session = await Session.join(url);
  await session.watchToEnd();
  for (const { playlist, entries, discontinuities } of session.all) {
    assert.deepEqual([playlist?.targetDuration, discontinuities], [6, [4]]);
    const seconds = entries.map(
      ({ dateTimeObject }) => dateTimeObject && (dateTimeObject.getTime() - KICK_OFF) / 1000,
    );
    assert.deepEqual(seconds, [0, 6, 12, 18, 24 + OUTAGE, 30 + OUTAGE, 36 + OUTAGE]);
  }
  const [french, text] = [session.audio[1], session.subtitles[0]];
  assert.equal(french.playlist?.text.match(/#EXT-X-GAP/g)?.length, 2);
  assert.deepEqual([french.entries[1].bytes.length, french.entries[3].bytes.length], [0, 0]);
  assert.equal(text.entries[1].bytes.toString(), "WEBVTT\n\n");

  const plays = /** @type {const} */ (["hls.js", "Shaka"]).map(async (library) => {
    const page = await newPage();
    await page.addScriptTag({ path: join(ROOT, "node_modules", SCRIPTS[library]) });
    await page.evaluate(playInFrench, { library, url });
    await until(`${library} to end`, () => page.evaluate('document.querySelector("video").ended'));
    assert.deepEqual(
      await page.evaluate("[...seen].sort()"),
      ["0 at 1", "12 at 13", "18 at 19", "34 at 25", "40 at 31", "46 at 37"],
      library,
    );
  });
  await Promise.all(plays);
});
