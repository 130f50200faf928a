// The manual's command for one file, on a folder as `save` writes it after an fMP4 encoder's restart.
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { ROOT, Workspace } from "../end_to_end/support/process.mjs";

test("one file keeps sound and pictures together over a restart", async (t) => {
  const workspace = await Workspace.open(t);
  const run = (/** @type {string} */ command) => workspace.start(["sh", "-c", command]).finished();
  await mkdir(workspace.path("final"));
  await run(
    "ffmpeg -f lavfi -i testsrc=s=160x90:d=10 -f lavfi -i sine=d=10:r=48000 -map 0 -map 1 -c:v libx264 -g 50 -c:a aac " +
      "-hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont -hls_playlist_type vod -master_pl_name master.m3u8 " +
      "-var_stream_map 'v:0,agroup:a a:0,agroup:a' final/v%v.m3u8",
  );
  for (const path of ["final/v0.m3u8", "final/v1.m3u8"].map((name) => workspace.path(name))) {
    const once = await readFile(path, "utf8");
    await writeFile(path, once.replace(/#EXTINF[^]*\.m4s\n/, "$&#EXT-X-DISCONTINUITY\n$&"));
  }
  const manual = await readFile(`${ROOT}docs/replay.md`, "utf8");
  await run(/To get one file, run `([^`]*)`/.exec(manual)?.[1] ?? "false");
  const length = (/** @type {string} */ kind) =>
    run(`ffprobe -v quiet -select_streams ${kind} -show_entries stream=duration -of csv=p=0 final.mp4`);
  const late = parseFloat(await length("a")) - parseFloat(await length("v"));
  expectKnownIssue(t, "one-file-out-of-step", Math.abs(late), {
    wanted: (seconds) => seconds < 0.5,
    today: (seconds) => seconds < 11,
  });
});
