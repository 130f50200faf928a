// What common encoders send with their default settings goes on air, or is refused early and visibly.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { test } from "node:test";
import { gzipSync } from "node:zlib";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { Packager } from "./support/packager.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

test("ordinary input", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const { workspace } = cluster;
  const clip = await makeClip(workspace, 8);
  const players = await openPlayers(t, workspace, []);
  const authorization = { Authorization: `Bearer ${cluster.token}` };

  /**
   * @param {string} output
   * @param {string[]} [options]
   */
  const encode = (output, options = []) =>
    workspace.start([
      ...FFMPEG,
      ...words(`-re -stream_loop -1 -i ${clip} -f hls -method PUT`),
      ...options,
      ...words(output),
    ]);

  /** @param {RegExp} pattern */
  const statusShows = (pattern) =>
    until(`status to show ${pattern}`, async () => {
      const status = workspace.start([TIDEWAVE, "status", "--config", cluster.config]);
      await status.ended;
      return pattern.test(status.output);
    });

  /**
   * Gives the master.
   * @param {string} channel
   */
  async function plays(channel) {
    const url = cluster.masterUrl(channel);
    const session = await Session.join(url);
    await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
    const all = [await players.browser("hls.js", url), await players.browser("Shaka", url)];
    await each(all, (player) => player.until("show 100 pictures", () => player.pictures.length >= 100));
    await Promise.all(all.map((player) => player.close()));
    return session.master.text;
  }

  const cameras = ["mpegts", "fmp4"].map((type) =>
    t.test(`video with no audio and no master: ${type}`, async () => {
      encode(`-map 0:1 -c copy -hls_segment_type ${type} ${cluster.ingestUrl(`${type}@main.1`)}/out.m3u8`);
      assert.match(await plays(type), /BANDWIDTH=\d+,RESOLUTION=128x72,CODECS="avc1\.42c0\w\w"\n/);
    }),
  );

  await Promise.all([
    ...cameras,

    t.test("two sizes and two languages with no master", async () => {
      const output = `-map 0 -c copy -hls_segment_type fmp4 ${cluster.ingestUrl("ladder")}/out%v_.m3u8`;
      encode(output, ["-var_stream_map", "v:0 v:1 a:0 a:1"]);
      const master = await plays("ladder");
      assert.deepEqual(master.match(/(?<=LANGUAGE=")\w+/g)?.sort(), ["eng", "fra"]);
      assert.equal(master.match(/CODECS="avc1\.\w+,mp4a\.40\.2",AUDIO=/g)?.length, 2);
    }),

    t.test("ffmpeg names its files in the query, as for OBS", async () => {
      encode(`-map 0:1 -map 0:2 -c copy ${cluster.ingestUrl("query")}/upload?copy=0&file=out.m3u8`);
      await plays("query");
    }),

    t.test("a master with no variant is replaced", async () => {
      const { status } = await cluster.put("empty@main.1/master.m3u8", "#EXTM3U\n#EXT-X-VERSION:3\n");
      assert.equal(status, 200);
      encode(`-map 0:1 -map 0:2 -c copy ${cluster.ingestUrl("empty@main.1")}/out.m3u8`);
      await plays("empty");
      await statusShows(/master\.m3u8 \(it names no variant/);
    }),

    t.test("uploads are compressed", async () => {
      const packager = new Packager(async (file, body) => {
        const headers = { ...authorization, "Content-Encoding": "gzip" };
        const url = `${cluster.origins[0].url}/ingest/zip@main.1/${file}`;
        const reply = await fetch(url, { method: "PUT", headers, body: gzipSync(body) });
        assert.equal(reply.status, 200, await reply.text());
      });
      const segments = [0, 1, 2].map(() => randomBytes(2000));
      for (const [number, bytes] of segments.entries()) await packager.publish("v", number, bytes);
      const session = await Session.join(cluster.masterUrl("zip"));
      await session.watchUntil("three segments", ({ entries }) => entries.length === 3);
      assert.deepEqual(
        session.variants[0].entries.map(({ bytes }) => bytes),
        segments,
      );
    }),

    t.test("a chunked upload is refused as soon as it is too large", async () => {
      for (const [file, limit] of Object.entries({ "0.ts": 64 << 20, "v.m3u8": 8 << 20 })) {
        const url = `${cluster.origins[1].url}/ingest/large@main.1/${file}`;
        const upload = request(url, { method: "PUT", headers: authorization });
        upload.write(Buffer.alloc(limit));
        upload.write("1");
        const [reply] = await once(upload, "response");
        const text = Buffer.concat(await reply.toArray()).toString();
        upload.destroy();
        assert.equal(reply.statusCode, 413);
        assert.match(text, new RegExp(`${limit} bytes`));
        await statusShows(new RegExp(`refused.*${limit} bytes`));
      }
    }),
  ]);
});
