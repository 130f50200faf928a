// Lost sound becomes silence, which a real decoder must take between a real encoder's segments.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, SHAKA_PACKAGER, words } from "./support/media.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { Session, download } from "./support/viewer.mjs";

const SEGMENTS = 6;
const LOST = [3, 4];
const KEY_ID = "00112233445566778899aabbccddeeff";
const KEY = "0123456789abcdef0123456789abcdef";
const MASTER = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=100000,AUDIO="a"
v.m3u8
`;

/**
 * `codec` has ffmpeg's options for another than plain AAC, and `protection` Shaka Packager's for Common Encryption.
 * @typedef {{extension: string, rate: number, channels: number, codec?: string, protection?: string}} Sound
 */

/**
 * Packages a tone with pictures, and uploads all but the lost segments of sound.
 * @param {Cluster} cluster
 * @param {string} channel
 * @param {Sound} sound
 */
async function broadcast(cluster, channel, { extension, rate, channels, codec, protection }) {
  const path = (/** @type {string} */ name) => cluster.workspace.path(`${channel}-${name}`);
  const encode = words(`-f lavfi -i testsrc2=size=64x36:rate=25 -f lavfi -i sine=440:r=${rate} -ac ${channels}
    -t ${2 * SEGMENTS} -c:v libx264 -pix_fmt yuv420p -preset ultrafast -g 50 -sc_threshold 0 -c:a ${codec ?? "aac"}
    -muxdelay 0`);
  const input = path(codec ? "in.mp4" : "in.ts");
  await cluster.workspace.start([...FFMPEG, ...encode, input]).finished();
  const streams = [
    ["v", "video", "m4s"],
    ["a", "audio", extension],
  ].map(([name, kind, ending]) => {
    const init = ending === "m4s" ? `,init_segment=${path(`${name}.mp4`)}` : "";
    const files = `segment_template=${path(name)}$Number$.${ending},playlist_name=${channel}-${name}.m3u8`;
    return `in=${input},stream=${kind},${files}${init}`;
  });
  const options = words(`--segment_duration 2 --transport_stream_timestamp_offset_ms 0`);
  if (protection)
    options.push(...words(`--enable_raw_key_encryption --keys key_id=${KEY_ID}:key=${KEY} ${protection}`));
  await cluster.workspace
    .start([SHAKA_PACKAGER, ...streams, ...options, "--hls_master_playlist_output", path("master.m3u8")])
    .finished();

  const put = async (/** @type {string} */ name, /** @type {string | Buffer} */ body) =>
    assert.ok((await cluster.put(`${channel}/${name}`, body)).status < 300);
  const putFile = async (/** @type {string} */ name) =>
    put(name, await readFile(cluster.workspace.path(name)));
  await put("master.m3u8", MASTER);
  for (let count = 1; count <= SEGMENTS; ++count) {
    for (const name of ["v", "a"]) {
      const [head, ...entries] = (await readFile(path(`${name}.m3u8`), "utf8"))
        .replace(/#EXT-X-(PLAYLIST-TYPE|ENDLIST).*\n/g, "")
        .split(/(?=#EXTINF)/);
      if (count === 1 && head.includes("EXT-X-MAP")) await putFile(`${channel}-${name}.mp4`);
      if (name === "v" || !LOST.includes(count)) await putFile(entries[count - 1].split("\n")[1]);
      await put(`${name}.m3u8`, head + entries.slice(0, count).join(""));
    }
  }
}

/**
 * The loudest sample of each second.
 * @param {Cluster} cluster
 * @param {string} name
 * @param {Buffer[]} files
 */
async function peaksOf(cluster, name, files) {
  const [input, output] = [name, `${name}.raw`].map((each) => cluster.workspace.path(each));
  await writeFile(input, Buffer.concat(files));
  const options = words(`-xerror -err_detect explode+crccheck -i ${input} -ac 1 -ar 8000 -f s16le`);
  await cluster.workspace.start([...FFMPEG, ...options, output]).finished();
  const samples = new Int16Array(new Uint8Array(await readFile(output)).buffer);
  return Array.from({ length: Math.round(samples.length / 8000) }, (_, second) =>
    Math.max(...samples.subarray(second * 8000, (second + 1) * 8000)),
  );
}

test("lost sound is silence", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const sounds = ["m4s", "aac"].flatMap((extension) => [
    { extension, rate: 44100, channels: 1 },
    { extension, rate: 48000, channels: 2 },
  ]);
  /** @type {Record<string, [string, number]>} */
  const others = {
    "aac-3": ["aac", 3],
    "aac-4": ["aac", 4],
    "aac-5-1": ["aac", 6],
    "aac-7-1": ["aac", 8],
    "aac-program": ["aac -af aformat=channel_layouts=6.1", 7],
    "ac3-mono": ["ac3 -b:a 32k", 1],
    "ac3-stereo": ["ac3 -ar 44100", 2],
    "ac3-5-1": ["ac3", 6],
    "eac3-mono": ["eac3", 1],
    "eac3-stereo": ["eac3", 2],
    "eac3-5-1": ["eac3", 6],
    "opus-stereo": ["libopus", 2],
    "opus-5-1": ["libopus", 6],
  };
  const check = async (/** @type {Sound} */ sound, /** @type {string} */ channel) => {
    await broadcast(cluster, channel, sound);
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchUntil("every segment", ({ entries }) => entries.length === SEGMENTS);
    const [{ entries, playlist, url }] = session.audio;
    assert.doesNotMatch(playlist?.text ?? "", /#EXT-X-(GAP|DISCONTINUITY\n)/);
    const init = entries[0].map ? [await download(new URL(entries[0].map.uri, url).href)] : [];
    const peaks = await peaksOf(cluster, `${channel}.got`, [...init, ...entries.map(({ bytes }) => bytes)]);
    const heard = peaks.map((peak) => (peak === 0 ? "-" : "x")).join("");
    assert.match(heard, /^x{4}.--.x{4}$/);
    if (sound.extension !== "m4s") return;

    const reply = await fetch(new URL("manifest.mpd", cluster.masterUrl(channel)));
    const mpd = await reply.text();
    assert.equal(mpd.match(/<Period/g)?.length, 1, mpd);
    const template = mpd.match(/audio\/mp4[^]*?media="(.*?)"/)?.[1] ?? "";
    const base = new URL(mpd.match(/<BaseURL.*?>(.*?)</)?.[1] ?? "", reply.url);
    for (const { number, bytes } of entries)
      assert.deepEqual(await download(new URL(template.replace("$Number$", `${number}`), base).href), bytes);
  };
  await Promise.all(
    sounds.map((sound) => {
      const channel = `${sound.extension}${sound.channels}`;
      return t.test(channel, () => check(sound, channel));
    }),
  );
  for (const [channel, [codec, channels]] of Object.entries(others))
    await t.test(channel, () => check({ extension: "m4s", rate: 48000, channels, codec }, channel));
});

test("dash.js and Shaka Player show the pictures of lost sound that was encrypted", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const players = await openPlayers(t, cluster.workspace, []);
  const base64 = (/** @type {string} */ hex) => Buffer.from(hex, "hex").toString("base64url");
  for (const channel of ["cenc", "cbcs"]) {
    const protection = `--protection_scheme ${channel} --clear_lead 0`;
    await broadcast(cluster, channel, { extension: "m4s", rate: 48000, channels: 2, protection });
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchUntil("every segment", ({ entries }) => entries.length === SEGMENTS);
    await cluster.command("end", channel);
    const url = new URL("manifest.mpd", cluster.masterUrl(channel)).href;
    const mpd = await (await fetch(url)).text();
    assert.equal(mpd.match(/<Period/g)?.length, 1, mpd);
    const both = await Promise.all([
      players.browser("dash.js", url, {
        "org.w3.clearkey": { clearkeys: { [base64(KEY_ID)]: base64(KEY) } },
      }),
      players.browser("Shaka", url, { drm: { clearKeys: { [KEY_ID]: KEY } } }),
    ]);
    await each(both, async (player) => {
      await player.until("end", () => player.ended);
      const played = `(({ played }) => [played.length, played.end(0) - played.start(0)])(document.querySelector("video"))`;
      const [ranges, seconds] = /** @type {number[]} */ (await player.page.evaluate(played));
      assert.ok(ranges === 1 && seconds > 2 * SEGMENTS - 1, `${player.name}: ${ranges}, ${seconds} s`);
    });
  }
});
