// The manual's ffmpeg commands feed a cluster, and real players watch it while a shield and an origin die.
import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { HlsJs, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FfmpegPlayer, documentedCommand } from "./support/media.mjs";
import { Session } from "./support/viewer.mjs";

const CASES = [
  { heading: "ffmpeg, MPEG-TS", audioPlaylists: 0, doomedOrigin: "origin-1" },
  { heading: "ffmpeg, fMP4 to all three origins", audioPlaylists: 1, doomedOrigin: "origin-0" },
];

describe(
  "six live renditions play on through the death of a shield and an origin",
  { concurrency: true },
  () => {
    for (const { heading, audioPlaylists, doomedOrigin } of CASES) {
      test(heading, async (t) => {
        const [cluster, page] = await Promise.all([Cluster.start(t), openPage(t)]);
        const hosts = cluster.origins.map((origin, index) => [`ORIGIN${index}`, new URL(origin.url).host]);
        const encoder = cluster.workspace.start(await documentedCommand("docs/encoders.md", heading), {
          TOKEN: cluster.token,
          ...Object.fromEntries(hosts),
        });
        const master = cluster.masterUrl("match");
        const session = await Session.join(master);
        assert.deepEqual([session.variants.length, session.audio.length], [6, audioPlaylists]);
        await session.watchMore(2);

        const ffmpeg = new FfmpegPlayer(cluster.workspace, master);
        const hlsJs = await HlsJs.play(page, master);
        await ffmpeg.playFor(1);
        await Promise.all([cluster.node("shield-0").kill(), cluster.node(doomedOrigin).kill()]);
        // More than any player had buffered.
        const [played] = await Promise.all([hlsJs.playFor(8), ffmpeg.playFor(8), session.watchMore(4)]);
        assert.equal(played.levels, 6);
        assert.ok(played.audioBytes > 0);

        await encoder.stop("SIGTERM");
        await Promise.all([session.watchToEnd(), ffmpeg.child.finished(), hlsJs.playToEnd()]);
        ffmpeg.assertMissedNothing();
        assert.deepEqual(
          session.all.flatMap((rendition) => rendition.discontinuities),
          [],
        );
        assert.equal(await cluster.metric("tidewave_origin_uploads_refused_total"), 0);
      });
    }
  },
);
