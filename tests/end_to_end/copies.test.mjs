// ffmpeg sends a copy of its stream to each origin, and one of them misses a stretch of it.
import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, FfmpegPlayer, makeClip, words } from "./support/media.mjs";
import { Session } from "./support/viewer.mjs";

const DASH = "f=dash:seg_duration=1:window_size=6:hls_playlist=1:ignore_io_errors=1";
const HLS = "f=hls:hls_time=1:master_pl_name=master.m3u8";

/** @typedef {import("./support/cluster.mjs").Node} Node */
const KILL = {
  begin: (/** @type {Node} */ node) => node.kill(),
  end: (/** @type {Node} */ node) => node.restart(),
};
const FREEZE = {
  begin: (/** @type {Node} */ node) => node.pause(),
  end: (/** @type {Node} */ node) => node.resume(),
};

const CASES = [
  { name: "it rejoins with the same bytes and no init segments", muxer: DASH, file: "m.mpd", fault: KILL },
  { name: "it wakes with seconds of old uploads", muxer: DASH, file: "m.mpd", fault: FREEZE },
  {
    name: "it gets other bytes under the same names",
    muxer: `${HLS}:ignore_io_errors=1`,
    fault: KILL,
    diverges: true,
  },
  {
    name: "its copy begins again from number 0",
    muxer: HLS,
    fifo: ":attempt_recovery=1:recover_any_error=1:recovery_wait_time=1",
    fault: KILL,
    diverges: true,
  },
];

describe("viewers get every picture once when an origin is away, and then", { concurrency: true }, () => {
  for (const { name, muxer, file = "index.m3u8", fifo = "", fault, diverges } of CASES) {
    test(name, async (t) => {
      const cluster = await Cluster.start(t, { shields: 1 });
      const clip = await makeClip(cluster.workspace, 200);
      const copies = cluster.origins.map(
        (origin) => `[${muxer}:onfail=ignore:method=PUT]${cluster.ingestUrl("match", origin)}/${file}`,
      );
      const tee = words(
        `-map 0:v:0 -map 0:a:0 -c copy -f tee -use_fifo 1 -fifo_options queue_size=100000${fifo}`,
      );
      const encoder = cluster.workspace.start([...FFMPEG, "-re", "-i", clip, ...tee, copies.join("|")]);
      const session = await Session.join(cluster.masterUrl("match"));
      await session.watchMore(3);
      const player = new FfmpegPlayer(cluster.workspace, cluster.masterUrl("match"));

      const [away] = cluster.origins;
      await fault.begin(away);
      await session.watchMore(4);
      await fault.end(away);
      await session.watchMore(6);
      assert.ok((await away.metric("tidewave_origin_uploads_total")) > 0);
      assert.equal(
        (await away.metric("tidewave_origin_uploads_refused_total", "diverged")) > 0,
        diverges === true,
      );

      await encoder.stop("SIGTERM");
      await Promise.all([session.watchToEnd(), player.child.finished()]);
      player.assertMissedNothing();
      assert.deepEqual(
        session.all.flatMap((rendition) => rendition.discontinuities),
        [],
      );
    });
  }
});
