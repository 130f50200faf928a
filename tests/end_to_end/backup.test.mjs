// Two ffmpegs send one channel, while hls.js plays it.
import assert from "node:assert/strict";
import { test } from "node:test";

import { HlsJs, openBrowser } from "./support/browser.mjs";
import { Cluster, newRun } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

const CASES = [
  { channel: "numbered-ts", type: "mpegts", numbered: true },
  { channel: "numbered-fmp4", type: "fmp4", numbered: true },
  { channel: "fixed-ts", type: "mpegts", numbered: false },
  { channel: "fixed-fmp4", type: "fmp4", numbered: false },
];

test("a main and a backup encoder", { concurrency: true }, async (t) => {
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1 }), openBrowser(t)]);
  const { workspace } = cluster;
  const [mainClip, backupClip] = await Promise.all([
    makeClip(workspace, 200),
    makeClip(workspace, 200, "testsrc"),
  ]);

  const cases = CASES.map(({ channel, type, numbered }) =>
    t.test(channel, async () => {
      const start = (/** @type {"main" | "backup"} */ source) => {
        const folder = numbered ? `${channel}@${source}.${Date.now()}` : `${channel}@${source}`;
        const names = `-hls_start_number_source epoch_us -hls_fmp4_init_filename init${Date.now()}.mp4`;
        const url = cluster.ingestUrl(folder, cluster.origins[source === "main" ? 0 : 1]);
        const options = words(`-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 2 -hls_segment_type ${type}
          -hls_flags program_date_time -master_pl_name master.m3u8 -method PUT -http_persistent 1 ${numbered ? "" : names}`);
        return workspace.start([
          ...FFMPEG,
          "-re",
          "-i",
          source === "main" ? mainClip : backupClip,
          ...options,
          `${url}/v.m3u8`,
        ]);
      };
      /** Waits until one source is on air and another stands by, and gives their names. */
      const sources = () =>
        until("a backup to stand by", async () => {
          const text = await (await fetch(`${cluster.origins[2].entry.admin_url}/metrics`)).text();
          const [onAir, standby] = [2, 1].map(
            (state) =>
              text.match(new RegExp(`_source_state{channel="${channel}",source="(.*)"} ${state}`))?.[1],
          );
          return onAir !== undefined && standby !== undefined && { onAir, standby };
        });

      const main = start("main");
      const session = await Session.join(cluster.masterUrl(channel));
      const backup = start("backup");
      await session.watchMore(3);
      const player = await HlsJs.play(await newPage(), cluster.masterUrl(channel));
      const before = await sources();
      assert.deepEqual(before, { onAir: "main", standby: "backup" });

      // ffmpeg writes an end marker on SIGTERM.
      await main.stop("SIGTERM");
      await session.watchUntil("the backup", ({ discontinuities }) => discontinuities.length > 0);
      const restarted = start("main");
      const { standby } = await sources();
      await session.watchMore(2);
      assert.equal(session.variants[0].discontinuities.length, 1);

      await cluster.command("switch", channel, standby);
      await session.watchUntil("the switch", ({ discontinuities }) => discontinuities.length > 1);
      await sources();
      await restarted.stop("SIGKILL");
      await session.watchUntil("the backup again", ({ discontinuities }) => discontinuities.length > 2);
      await session.watchMore(1);
      await backup.stop("SIGTERM");
      await session.watchToEnd();
      assert.equal(session.variants[0].discontinuities.length, 3);
      // With its default, hls.js shows the last picture but does not always say "ended": see docs/reference/playback.md.
      await player.page.evaluate("hls.config.maxBufferHole = 0");
      await player.playToEnd();
    }),
  );
  const end = t.test("an operator's end holds, and the event stays reachable beside the next", async () => {
    const options = words("-map 0:v:0 -c copy -f hls -hls_time 2 -master_pl_name master.m3u8 -method PUT");
    const start = (/** @type {string} */ clip) =>
      workspace.start([
        ...FFMPEG,
        "-re",
        "-i",
        clip,
        ...options,
        `${cluster.ingestUrl(newRun("final"))}/v.m3u8`,
      ]);
    const first = start(mainClip);
    const session = await Session.join(cluster.masterUrl("final"));
    await session.watchMore(2);
    await cluster.command("end", "final");
    await session.watchToEnd();
    const refused = () => cluster.metric("tidewave_origin_uploads_refused_total", "ended");
    await until("the encoder to be refused", async () => (await refused()) >= 2);
    await (await Session.join(cluster.masterUrl("final"))).watchToEnd();

    await first.stop("SIGKILL");
    start(backupClip);
    await until("a new event", async () => {
      const [variant] = (await Session.join(cluster.masterUrl("final"))).variants;
      await variant.reload();
      return !variant.ended;
    });
    const previous = await Session.join(cluster.masterUrl("final").replace("master", "previous"));
    await previous.watchToEnd();
    const bytes = (/** @type {Session} */ { variants }) => variants[0].entries.map((entry) => entry.bytes);
    assert.deepEqual(bytes(previous), bytes(session));
  });
  await Promise.all([...cases, end]);
});
