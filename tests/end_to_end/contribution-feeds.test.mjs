// The manual's recipe for SRT and RTMP, on feeds with the faults that real ones have. A file stands for the link.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { ROOT, Workspace } from "./support/process.mjs";

const PACKET = 188;
const manual = await readFile(`${ROOT}docs/encoders.md`, "utf8");

/** @param {Workspace} workspace @param {string} command */
const run = (workspace, command) => workspace.start(["sh", "-c", command]).finished();

/** 20 s with a key frame every 2 s. @param {Workspace} workspace @param {string} options */
async function film(workspace, options) {
  await run(
    workspace,
    "ffmpeg -y -f lavfi -i testsrc=s=64x36 -f lavfi -i sine=r=48000 -t 20 -map 0 -map 1 " +
      `-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -c:a aac ${options} film`,
  );
  return readFile(workspace.path("film"));
}

/**
 * Gives the lengths of the segments that the recipe makes of a feed.
 * @param {Workspace} workspace @param {"srt" | "rtmp"} link @param {Buffer} feed
 */
async function segmentsOf(workspace, link, feed) {
  const [, recipe] = /sh -c '(ffmpeg -dts[^]*?); exit 1'/.exec(manual) ?? [];
  const [, rtmp] = /`([^`]*)-rw_timeout \d+ -listen 1 -i rtmp:/.exec(manual) ?? [];
  const input = link === "srt" ? /-passphrase .*listener"/ : /(-merge_pmt|-passphrase).*listener"/;
  await writeFile(workspace.path("feed"), feed);
  const command = recipe.replace(input, `${link === "srt" ? "" : rtmp} -i pipe:`);
  await run(workspace, `cat feed | ${command.replace("{url}", "-hls_list_size 0 .")}`);
  const playlist = await readFile(workspace.path("video.m3u8"), "utf8");
  return [...playlist.matchAll(/#EXTINF:([\d.]+)/g)].map(([, length]) => Math.round(Number(length)));
}

test("an SRT feed whose PMT names a sound that is not sent", async (t) => {
  const workspace = await Workspace.open(t);
  const feed = await film(workspace, "-map 1 -f mpegts");
  for (let at = 0; at < feed.length; at += PACKET) {
    if ((feed.readUInt16BE(at + 1) & 0x1fff) === 0x102) feed.writeUInt16BE(0x1fff, at + 1);
  }
  assert.deepEqual(await segmentsOf(workspace, "srt", feed), Array(10).fill(2));
});

test("an SRT feed whose pictures begin after ffmpeg has looked for them", async (t) => {
  const workspace = await Workspace.open(t);
  const feed = await film(workspace, "-f mpegts");
  for (let at = 0; at < feed.length / 2; at += PACKET) {
    if ((feed.readUInt16BE(at + 1) & 0x1fff) === 0x100) feed.writeUInt16BE(0x1fff, at + 1);
  }
  await segmentsOf(workspace, "srt", feed);
  const kinds = "ffprobe -v quiet -show_entries packet=codec_type -of csv=p=0 video1.ts | sort -u";
  assert.match(await run(workspace, kinds), /audio[^]*video/);
});

test("an SRT feed that changes its PIDs", async (t) => {
  const workspace = await Workspace.open(t);
  const before = await film(workspace, "-f mpegts");
  const after = await film(
    workspace,
    "-output_ts_offset 20.1 -tables_version 1 -mpegts_start_pid 0x200 -f mpegts",
  );
  assert.deepEqual(await segmentsOf(workspace, "srt", Buffer.concat([before, after])), Array(20).fill(2));
});

test("an RTMP feed whose timestamps begin again", async (t) => {
  const HEADER = 13;
  const workspace = await Workspace.open(t);
  const feed = await film(workspace, "-flvflags no_duration_filesize+no_sequence_end -f flv");
  const twice = Buffer.concat([feed, feed.subarray(HEADER)]);
  assert.deepEqual(await segmentsOf(workspace, "rtmp", twice), Array(20).fill(2));
});
