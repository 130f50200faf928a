// The manual's commands for one file, on a folder as `save` writes it after an fMP4 encoder's restarts.
import assert from "node:assert/strict";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { ROOT, Workspace } from "./support/process.mjs";

const manual = await readFile(`${ROOT}docs/replay.md`, "utf8");
const commands = /To get one file[^]*?```sh\n([^]*?)```/.exec(manual)?.[1] ?? "false";

test("one file is made of segments under AES-128", async (t) => {
  const workspace = await Workspace.open(t);
  const run = (/** @type {string} */ command) => workspace.start(["sh", "-c", command]).finished();
  await run(
    "mkdir final && cd final && ffmpeg -f lavfi -i testsrc=s=160x90:d=4 -c:v libx264 -g 50 -b:v 80k " +
      "-hls_enc 1 -hls_enc_key 0123456789abcdef -hls_playlist_type vod -master_pl_name master.m3u8 v.m3u8",
  );
  await run(commands);
  const count = "ffprobe -v quiet -count_frames -show_entries stream=nb_read_frames -of csv=p=0 final.mp4";
  assert.equal(Number(await run(count)), 100);
});

for (const soundLasts of [10, 8]) {
  test(`one file keeps sound and pictures together over restarts, with ${soundLasts} s of sound in 10`, async (t) => {
    const workspace = await Workspace.open(t);
    const run = (/** @type {string} */ command) => workspace.start(["sh", "-c", command]).finished();
    await mkdir(workspace.path("final"));
    await run(
      `ffmpeg -f lavfi -i testsrc=s=160x90:d=10 -f lavfi -i sine=d=${soundLasts}:r=48000 -map 0 -map 1 -c:v libx264 -g 50 -c:a aac ` +
        "-hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont -hls_playlist_type vod -master_pl_name master.m3u8 " +
        "-var_stream_map 'v:0,agroup:a a:0,agroup:a' final/v%v.m3u8",
    );
    for (const path of ["final/v0.m3u8", "final/v1.m3u8"].map((name) => workspace.path(name))) {
      const once = await readFile(path, "utf8");
      const thrice = once.replace(/#EXTINF[^]*\.m4s\n/, "$&#EXT-X-DISCONTINUITY\n$&#EXT-X-DISCONTINUITY\n$&");
      await writeFile(path, thrice.replace("#EXT-X-MAP", "#EXT-X-DISCONTINUITY-SEQUENCE:9\n$&"));
    }
    await run(commands);
    const times = async (/** @type {string} */ kind) => {
      const text = await run(
        `ffprobe -v quiet -select_streams ${kind} -show_entries packet=pts_time -of csv=p=0 final.mp4`,
      );
      return (text.match(/^[-\d.]+/gm) ?? []).map(Number);
    };
    const [pictures, sound] = [await times("v"), await times("a")];
    assert.equal(pictures.length, 750);
    const apart = Math.max(...pictures) - Math.max(...sound);
    assert.ok(Math.abs(apart - (10 - soundLasts)) < 0.2, `the sound ends ${apart} s before the pictures`);
  });
}
