// Stock encoders are killed and started again at one URL, with the same file names.
import assert from "node:assert/strict";
import { mkdir, readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, newRun } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { ROOT } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

const SHAKA = join(ROOT, `node_modules/shaka-packager/bin/packager-linux-${process.arch}`);
// The last two starts send the same bytes.
const PATTERNS = ["testsrc2", "testsrc", "testsrc"];

/**
 * Starts an encoder that writes 0.ts, 1.ts and so on, or .m4s, into a folder or in real time to a URL.
 * @typedef {(clip: string, to: string) => Promise<import("./support/process.mjs").Child>} Encoder
 */

test("stock encoders restart under new numbers", { concurrency: true }, async (t) => {
  // Shaka Packager cuts at whole multiples of 2 s, so its first segment, and its first target duration, are short.
  const cluster = await Cluster.start(t, { shields: 1, toml: '[channels.shaka]\ntarget_duration = "2s"' });
  const { workspace } = cluster;
  const clips = {
    testsrc2: await makeClip(workspace, 60),
    testsrc: await makeClip(workspace, 12, "testsrc"),
  };
  const pace = (/** @type {string} */ to) => (to.startsWith("http:") ? "-re" : "");
  let names = 0;

  async function newFolder() {
    const folder = workspace.path(`folder-${names++}`);
    await mkdir(folder);
    return folder;
  }

  /** @param {string} folder */
  async function segmentsIn(folder) {
    const files = (await readdir(folder)).filter((name) => /^\d+\./.test(name));
    files.sort((one, other) => parseInt(one) - parseInt(other));
    return Promise.all(files.map((name) => readFile(join(folder, name))));
  }

  /** @type {(type: string, extension: string) => Encoder} */
  const ffmpeg = (type, extension) => async (clip, to) =>
    workspace.start([
      ...FFMPEG,
      ...words(`${pace(to)} -i ${clip} -map 0:1 -map 0:2 -c copy -f hls -method PUT -http_persistent 1
        -hls_segment_type ${type} -master_pl_name master.m3u8 -hls_segment_filename ${to}/%d.${extension} ${to}/out.m3u8`),
    ]);

  /** @type {Encoder} */
  async function shaka(clip, to) {
    const pipe = `pipe-${names++}`;
    await workspace.start(["mkfifo", pipe]).finished();
    workspace.start([
      ...FFMPEG,
      ...words(`${pace(to)} -i ${clip} -map 0:1 -c copy -flush_packets 1 -f mpegts -y ${pipe}`),
    ]);
    return workspace.start(
      words(`${SHAKA} in=${pipe},stream=video,init_segment=${to}/init.mp4,segment_template=${to}/$Number$.m4s
        --io_block_size 4096 --segment_duration 2 --hls_playlist_type LIVE --hls_master_playlist_output ${to}/master.m3u8`),
    );
  }

  /**
   * Kills each start but the last once viewers have three of its segments. Shaka Packager sends its first two
   * almost together, and equal bytes that come faster than real time are a retry (restart-like-a-retry).
   * @param {string} channel
   * @param {(pattern: string, isLast: boolean) => Promise<{stop: () => Promise<unknown>, ended: Promise<unknown>, folder: string}>} start
   *   `folder` gets the segments that the start makes.
   */
  async function restarts(channel, start) {
    const folders = [];
    let session;
    for (const [index, pattern] of PATTERNS.entries()) {
      const isLast = index === PATTERNS.length - 1;
      const run = await start(pattern, isLast);
      folders.push(run.folder);
      session ??= await Session.join(cluster.masterUrl(channel));
      await session.watchUntil(
        `three segments of start ${index}`,
        ({ entries }) => entries.filter(({ timeline }) => timeline === index).length >= 3,
      );
      if (!isLast) await run.stop();
      await run.ended;
    }
    const made = await Promise.all(folders.map(segmentsIn));
    const listed = (/** @type {number} */ index) =>
      session.variants[0].entries.filter(({ timeline }) => timeline === index).map(({ bytes }) => bytes);
    await session.watchUntil("the last segment", () => listed(2).length >= made[2].length);
    assert.equal(session.variants[0].discontinuities.length, 2);
    for (const [index, segments] of made.entries())
      assert.deepEqual(listed(index), segments.slice(0, listed(index).length));
  }

  /**
   * @param {string} channel
   * @param {Encoder} encoder
   */
  const pushing = (channel, encoder) =>
    restarts(channel, async (pattern) => {
      const folder = await newFolder();
      await (await encoder(clips[pattern], folder)).finished();
      const child = await encoder(clips[pattern], cluster.ingestUrl(newRun(channel)));
      return { stop: () => child.stop(), ended: child.ended, folder };
    });

  /**
   * GStreamer writes only files. This uploads each new playlist, after the segments that it adds.
   * @param {string} folder
   * @param {string} channel
   * @param {import("./support/process.mjs").Child} writer
   */
  async function upload(folder, channel, writer) {
    const sent = new Set([""]);
    for (let running = true; running; await sleep(50)) {
      running = writer.running;
      const playlist = await readFile(join(folder, "out.m3u8"), "utf8").catch(() => "");
      if (sent.has(playlist)) continue;
      const added = (playlist.match(/^\d+\.ts$/gm) ?? []).filter((name) => !sent.has(name));
      for (const name of added) await cluster.put(`${channel}/${name}`, await readFile(join(folder, name)));
      await cluster.put(`${channel}/out.m3u8`, playlist);
      for (const each of [playlist, ...added]) sent.add(each);
    }
  }

  /**
   * @param {string} channel
   * @param {string} sink
   */
  const gstreamer = (channel, sink) =>
    restarts(channel, async (pattern, isLast) => {
      const folder = await newFolder();
      const child = workspace.start(
        words(`gst-launch-1.0 videotestsrc is-live=true pattern=${pattern === "testsrc" ? "ball" : "smpte"}
          num-buffers=${isLast ? 300 : -1} ! video/x-raw,format=I420,width=128,height=72,framerate=25/1
          ! openh264enc gop-size=50 ! h264parse ! ${sink} target-duration=2 playlist-length=3 max-files=0
          location=${folder}/%d.ts playlist-location=${folder}/out.m3u8`),
      );
      return { stop: () => child.stop(), ended: upload(folder, newRun(channel), child), folder };
    });

  await Promise.all([
    t.test("ffmpeg, MPEG-TS", () => pushing("ffmpeg-ts", ffmpeg("mpegts", "ts"))),
    t.test("ffmpeg, fMP4", () => pushing("ffmpeg-fmp4", ffmpeg("fmp4", "m4s"))),
    t.test("Shaka Packager", () => pushing("shaka", shaka)),
    t.test("GStreamer's hlssink2", () => gstreamer("hlssink2", "hlssink2")),
    // Its last playlist moves the window on without raising the sequence number.
    t.test("GStreamer's hlssink", () => gstreamer("hlssink", "mpegtsmux ! hlssink")),
  ]);
});
