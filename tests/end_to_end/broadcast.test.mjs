// A whole sports broadcast: two sizes, two languages, subtitles, rotating keys, dates and an ad break, through a
// sliding window, a restart of the packager and a lowering of the viewers.
import assert from "node:assert/strict";
import { createCipheriv, createDecipheriv, createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { HlsJs, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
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

/** A packager that numbers from `firstNumber`, changes its key every three segments and leaves IVs implicit. */
class Packager {
  /**
   * @param {Cluster} cluster
   * @param {number} began The second of the match at which it starts.
   * @param {number} firstNumber
   */
  constructor(cluster, began, firstNumber) {
    this.cluster = cluster;
    this.began = began;
    this.firstNumber = firstNumber;
  }

  /** @param {number} second */
  keyAt(second) {
    const index = Math.floor((second - this.began) / 3);
    return { name: `${index}.key`, bytes: createHash("md5").update(`${this.began} ${index}`).digest() };
  }

  /** @param {number} second */
  numberAt(second) {
    return this.firstNumber + second - this.began;
  }

  /**
   * @param {string} name
   * @param {string | Buffer} body
   */
  async put(name, body) {
    assert.deepEqual(await this.cluster.put(`final/${name}`, body, this.cluster.origins[0], OWN_KEY), { status: 200, text: "" });
  }

  /**
   * @param {string} rendition
   * @param {number} second
   */
  entry(rendition, second) {
    return [
      rendition !== "text" && `#EXT-X-KEY:METHOD=AES-128,URI="${this.keyAt(second).name}"`,
      second === AD_BEGINS && `${AD}\n#EXT-X-CUE-OUT:${AD_ENDS - AD_BEGINS}`,
      second === AD_ENDS && "#EXT-X-CUE-IN",
      `#EXTINF:1,\n${this.fileName(rendition, second)}`,
    ].filter(Boolean);
  }

  /**
   * @param {string} rendition
   * @param {number} second
   */
  fileName(rendition, second) {
    return `${rendition}${this.numberAt(second)}.${rendition === "text" ? "vtt" : "ts"}`;
  }

  /** @param {number} second */
  async push(second) {
    const key = this.keyAt(second);
    await this.put(key.name, key.bytes);
    const oldest = Math.max(this.began, second - 2);
    for (const rendition of RENDITIONS) {
      const plain = await content(this.cluster, rendition, second);
      const iv = Buffer.from(this.numberAt(second).toString(16).padStart(32, "0"), "hex");
      const cipher = createCipheriv("aes-128-cbc", key.bytes, iv);
      await this.put(this.fileName(rendition, second), rendition === "text" ? plain : Buffer.concat([cipher.update(plain), cipher.final()]));
      const lines = [
        `#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:${this.numberAt(oldest)}`,
        `#EXT-X-PROGRAM-DATE-TIME:${new Date(KICK_OFF + oldest * 1000).toISOString()}`,
      ];
      for (let listed = oldest; listed <= second; listed++) lines.push(...this.entry(rendition, listed).map(String));
      await this.put(`${rendition}.m3u8`, lines.join("\n"));
    }
  }
}

/**
 * @param {Cluster} cluster
 * @param {string} rendition
 * @param {number} second
 */
async function content(cluster, rendition, second) {
  if (rendition !== "text") return readFile(cluster.workspace.path(`${RENDITIONS.indexOf(rendition)}-${second}.ts`));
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
  await cluster.workspace.start([...FFMPEG, "-i", await makeClip(cluster.workspace, END + 1), ...cut, "v:0 v:1 a:0 a:1", "%v-.m3u8"]).finished();
  const site = /site = "(.*)"/.exec(await readFile(cluster.config, "utf8"))?.[1] ?? "";
  assert.equal((await cluster.put("final/master.m3u8", MASTER)).status, 401);

  let packager = new Packager(cluster, 0, 5000);
  await packager.put("master.m3u8", MASTER);
  await packager.push(0);
  const session = await Session.join(cluster.masterUrl("final"));
  for (let second = 1; second < END; second++) {
    if (second === RESTART) packager = new Packager(cluster, second, 5000);
    if (second === LOWERED || second === RAISED) await cluster.command("ceiling", site, second === LOWERED ? "100k" : "0");
    await packager.push(second);
    await session.watchUntil(`second ${second}`, ({ entries }) => entries.length > second);
    if (second === AD_ENDS - 1) {
      for (const { playlist } of session.all) {
        assert.ok((playlist?.mediaSequence ?? 0) > AD_BEGINS, "the break's first segment should have slid out");
        assert.deepEqual(playlist?.dateRanges?.map(({ id }) => id), ["break"]);
      }
    }
  }
  await cluster.command("end", "final");
  await session.watchToEnd();

  for (const [index, { entries, discontinuities, playlist }] of session.all.entries()) {
    assert.deepEqual([entries.length, discontinuities, playlist?.dateRanges], [END, [RESTART], []]);
    for (const [second, entry] of entries.entries()) {
      const lowered = RENDITIONS[index] === "hi" && second >= LOWERED && second < RAISED;
      assert.deepEqual(await decrypt(entry), await content(cluster, lowered ? "lo" : RENDITIONS[index], second));
      assert.equal(entry.programDateTime, KICK_OFF + second * 1000);
      assert.deepEqual([entry.cueOut, entry.cueIn], [second === AD_BEGINS ? "6" : undefined, second === AD_ENDS ? "" : undefined]);
    }
  }

  const player = await HlsJs.play(page, cluster.masterUrl("final").replace("master", "rewind"));
  const offered = await page.evaluate(() => {
    const { hls } = /** @type {any} */ (window);
    hls.audioTrack = 1;
    hls.media.playbackRate = 4;
    return [hls.audioTracks, hls.subtitleTracks].map((tracks) => tracks.map((/** @type {any} */ { lang }) => lang));
  });
  assert.deepEqual(offered, [["en", "fr"], ["en"]]);
  const { time, audioBytes } = await player.until("the end", ({ ended }) => ended);
  assert.ok(time > END - 1 && audioBytes > 0);
});
