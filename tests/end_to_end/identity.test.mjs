// Stock ffmpeg at URLs that do and do not say which start an upload belongs to.
import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { Cluster, newRun } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { FFMPEG, documentedCommand, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

/** @param {Cluster} cluster @param {string} clip @param {string} folder */
function send(cluster, clip, folder) {
  const options = words("-map 0:v:0 -c copy -f hls -hls_time 2 -master_pl_name master.m3u8 -method PUT");
  return cluster.workspace.start([...FFMPEG, "-re", "-i", clip, ...options, `${folder}/v.m3u8`]);
}

describe("ffmpeg", { concurrency: 2 }, () => {
  for (const heading of ["ffmpeg or OBS at a fixed URL", "AWS Elemental MediaLive"]) {
    test(`restarts behind one discontinuity with the recipe: ${heading}`, async (t) => {
      const cluster = await Cluster.start(t, { shields: 1 });
      const command = await documentedCommand("docs/encoders.md", heading);
      const env = { TOKEN: cluster.token, ORIGIN0: new URL(cluster.origins[0].url).host };
      const first = cluster.workspace.start(command, env);
      const session = await Session.join(cluster.masterUrl("match"));
      await session.watchMore(1);
      await first.stop("SIGKILL");
      cluster.workspace.start(command, env);
      await session.watchUntil("the restart", ({ discontinuities }) => discontinuities.length > 0);
      await session.watchMore(2);
      assert.equal(session.variants[0].discontinuities.length, 1);
    });
  }

  test("is refused from its first request at a URL with no number, and the log says what to do", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1 });
    send(cluster, await makeClip(cluster.workspace, 200), cluster.ingestUrl("match").replace("@main.1", ""));
    await until("the refusal", () => /unidentified.*tidewave push/.test(cluster.origins[0].log));
    assert.equal(await cluster.metric("tidewave_origin_uploads_total"), 0);
    assert.equal((await ask(cluster.masterUrl("match"))).status, 404);
  });

  test("is not mixed with a second one under its number, and a new number takes over", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1 });
    const clips = [await makeClip(cluster.workspace, 200), await makeClip(cluster.workspace, 200, "testsrc")];
    for (const clip of clips) send(cluster, clip, cluster.ingestUrl("match@main.1"));
    const refused = () => cluster.metric("tidewave_origin_uploads_refused_total", "closed");
    await until("both to be refused for some segments", async () => (await refused()) >= 12);
    const next = cluster.packager(newRun("match"));
    await next.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n");
    await next.publish("v", 0, "next");
    const session = await Session.join(cluster.masterUrl("match"));
    await session.watchUntil("the new run", ({ entries }) => `${entries.at(-1)?.bytes}` === "next");
    assert.ok(session.variants[0].entries.length <= 2);
  });
});
