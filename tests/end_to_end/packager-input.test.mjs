// Ladders, names and requests as real encoders send them.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

/** @param {string[]} entries Each is a file's name, after any tags of its own. */
const playlistOf = (entries) =>
  `#EXTM3U\n#EXT-X-TARGETDURATION:1\n${entries.map((entry) => `#EXTINF:1,\n${entry}\n`).join("")}`;

/**
 * @param {Cluster} cluster
 * @param {RegExp} pattern
 */
const statusSays = (cluster, pattern) =>
  until(`status to say ${pattern}`, async () =>
    pattern.test(await cluster.command("status").catch((error) => `${error}`)),
  );

/**
 * Ends the event, and gives what a viewer got of it.
 * @param {Cluster} cluster
 * @param {string} channel
 */
async function watchAll(cluster, channel) {
  const session = await Session.join(cluster.masterUrl(channel).replace("master", "rewind"));
  await cluster.command("end", channel);
  await session.watchToEnd();
  return session;
}

test(
  "a ceiling lists only segments that a demuxer takes as the same stream",
  { concurrency: true },
  async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      toml: "[channels.vouched]\nsplice_encrypted = true\n",
    });
    const { workspace } = cluster;
    const clip = await makeClip(workspace, 3);
    const site = /site = "(.*)"/.exec(await readFile(cluster.config, "utf8"))?.[1] ?? "";
    await cluster.command("ceiling", site, "1");

    /**
     * Publishes one rendition for each set of ffmpeg's options, and gives whose segments each variant lists.
     * @param {string} channel
     * @param {string} master
     * @param {string[]} encodings
     * @param {RegExp} status
     */
    async function sourcesOf(channel, master, encodings, status) {
      const files = await Promise.all(
        encodings.map(async (options, index) => {
          const name = `${channel}${index}`;
          const output =
            words(`${options} -metadata service_name=${name} -metadata title=${name} -f hls -hls_time 1
          -hls_fmp4_init_filename ${name}.mp4 ${name}.m3u8`);
          await workspace.start([...FFMPEG, "-i", clip, ...output]).finished();
          const playlist = await readFile(workspace.path(`${name}.m3u8`), "utf8");
          for (const file of playlist.match(/\w+\.(mp4|m4s|ts)/g) ?? []) {
            await cluster.put(`${channel}/${file}`, await readFile(workspace.path(file)));
          }
          return { name, playlist: playlist.replace("#EXT-X-ENDLIST", "") };
        }),
      );
      await cluster.put(
        `${channel}/master.m3u8`,
        `#EXTM3U\n${master.replace(/(\d)\.m3u8/g, `${channel}$1.m3u8`)}`,
      );
      for (const { name, playlist } of files) {
        assert.equal((await cluster.put(`${channel}/${name}.m3u8`, playlist)).status, 200);
      }
      await statusSays(cluster, status);
      const { variants } = await watchAll(cluster, channel);
      return variants.map(({ entries }) => [...new Set(entries.map(({ uri }) => uri[0]))].join());
    }

    const ladder = (/** @type {number} */ count) =>
      Array.from(
        { length: count },
        (_, index) => `#EXT-X-STREAM-INF:BANDWIDTH=${index + 1}000\n${index}.m3u8\n`,
      ).join("");
    const [small, large] = ["-map 0:0 -map 0:2 -c copy", "-map 0:1 -map 0:2 -c copy"];
    const mono = `${small} -c:a aac -ar 24000 -ac 1`;

    const KEY = "0123456789abcdef";
    await writeFile(workspace.path("k.key"), KEY);
    await writeFile(workspace.path("uploaded.info"), `k.key\nk.key\n${"5a".repeat(16)}\n`);
    await writeFile(workspace.path("server.info"), "https://keys.example/k\nk.key\n");

    await Promise.all([
      t.test("AES-128 with an uploaded key is read like clear segments", async () => {
        await cluster.put("aes/k.key", KEY);
        const encodings = [`${small} -hls_segment_options mpegts_start_pid=481`, mono, small, large].map(
          (options) => `${options} -hls_key_info_file uploaded.info`,
        );
        const sources = await sourcesOf("aes", ladder(4), encodings, /aes: cannot be lowered below 3000 bit/);
        assert.deepEqual(sources, ["0", "1", "2", "2"]);
      }),
      t.test("AES-128 with a key server is lowered only if the operator vouches for it", async () => {
        const encodings = [small, large].map((options) => `${options} -hls_key_info_file server.info`);
        assert.deepEqual(await sourcesOf("blind", ladder(2), encodings, /blind: cannot be lowered/), [
          "0",
          "1",
        ]);
        assert.deepEqual(await sourcesOf("vouched", ladder(2), encodings, /^vouched .* lowered at/m), [
          "0",
          "0",
        ]);
      }),
      t.test("MPEG-TS with other PIDs or other audio", async () => {
        const encodings = [`${small} -hls_segment_options mpegts_start_pid=481`, mono, small, large];
        const sources = await sourcesOf("ts", ladder(4), encodings, /ts: cannot be lowered below 3000 bit/);
        assert.deepEqual(sources, ["0", "1", "2", "2"]);
      }),
      t.test("fMP4 with other audio", async () => {
        const encodings = [mono, small, large].map((options) => `${options} -hls_segment_type fmp4`);
        const sources = await sourcesOf("mp", ladder(3), encodings, /mp: cannot be lowered below 2000 bit/);
        assert.deepEqual(sources, ["0", "1", "1"]);
      }),
      t.test("a ladder that cannot be lowered at all is not said to be", async () => {
        const sources = await sourcesOf("none", ladder(2), [mono, large], /^none .* live$/m);
        assert.deepEqual(sources, ["0", "1"]);
      }),
      t.test("a low and a high audio group", async () => {
        const master = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="low",NAME="English",URI="2.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",NAME="English",URI="3.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="avc1.42c00a,mp4a.40.5",AUDIO="low"\n0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS="avc1.42c00b,mp4a.40.2",AUDIO="high"\n1.m3u8`;
        const encodings = [0, 1, 2, 3].map((stream) => `-map 0:${stream} -c copy`);
        assert.deepEqual(await sourcesOf("groups", master, encodings, /^groups .* live, lowered at/m), [
          "0",
          "0",
        ]);
      }),
    ]);
  },
);

test("ordinary input", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    toml: "[channels.rise]\noperator_ends = true",
  });
  const { workspace, token, origins } = cluster;
  const clip = await makeClip(workspace, 24);
  const push = [
    ...FFMPEG,
    "-i",
    clip,
    ...words("-c copy -f hls -method PUT -http_persistent 1 -headers"),
    `Authorization: Bearer ${token}\r\n`,
  ];

  /**
   * Gives all that the origin sends until it closes the connection.
   * @param {string} line
   * @param {string} rest
   */
  function exchange(line, rest) {
    const socket = connect(Number(new URL(origins[0].url).port), "127.0.0.1");
    socket.write(`${line}\r\nHost: origin\r\nAuthorization: Bearer ${token}\r\n${rest}`);
    return text(socket);
  }

  await Promise.all([
    t.test("the target duration rises when the first segments were shorter than the rest", async () => {
      const options = words("-map 0:0 -hls_init_time 1 -hls_time 6");
      // Until the event is offered, it would rise unseen.
      await cluster.put("rise@main.1/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nindex.m3u8\n");
      await workspace
        .start([...push, ...options, `${origins[0].url}/ingest/rise@main.1/index.m3u8`])
        .finished();
      await statusSays(cluster, /rise: the target duration rose from 1 s to 6 s/);
      const [{ playlist, entries }] = (await watchAll(cluster, "rise")).variants;
      assert.deepEqual([playlist?.targetDuration, entries[0].duration], [6, 1]);
    }),

    t.test("a single long segment changes nothing, and shows in status", async () => {
      for (const name of ["a.ts", "b.ts", "c.ts"]) await cluster.put(`long/${name}`, name);
      await cluster.put("long/index.m3u8", playlistOf(["a.ts", "b.ts", "c.ts"]).replace("1,\nb", "5,\nb"));
      await statusSays(cluster, /long: a segment of 5.0 s exceeds the target duration of 1 s/);
      assert.equal((await watchAll(cluster, "long")).variants[0].playlist?.targetDuration, 1);
    }),

    t.test("names with spaces and accents", async () => {
      const options = words(
        "-t 2 -map 0:0 -map 0:2 -hls_time 1 -hls_flags omit_endlist -master_pl_name master.m3u8 -var_stream_map",
      );
      const streams = "v:0,agroup:a a:0,agroup:a,name:Español";
      await workspace
        .start([...push, ...options, streams, `${origins[0].url}/ingest/names@main.1/cup final %v.m3u8`])
        .finished();
      const { all } = await watchAll(cluster, "names");
      assert.deepEqual(
        all.map(({ entries }) => entries.length >= 2),
        [true, true, true],
      );
    }),

    t.test("a master with absolute URLs into folders", async () => {
      const variant = (/** @type {number} */ size) =>
        `#EXT-X-STREAM-INF:BANDWIDTH=${size}\nhttps://cdn.test/live/final/${size}/index.m3u8\n`;
      await cluster.put("folders/master.m3u8", `#EXTM3U\n${variant(360)}${variant(720)}`);
      for (const size of [360, 720]) {
        await cluster.put(`folders/${size}/0.ts`, `${size}`);
        await cluster.put(`folders/${size}/index.m3u8`, playlistOf(["0.ts"]));
      }
      const { variants } = await watchAll(cluster, "folders");
      assert.deepEqual(
        variants.map(({ entries }) => `${entries[0].bytes}`),
        ["360", "720"],
      );
    }),

    t.test("declared gaps are listed at once, and their placeholders never", async () => {
      await cluster.put("gaps/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n");
      await cluster.put("gaps/0.aac", "sound");
      const entries = ["0.aac"];
      await cluster.put("gaps/index.m3u8", playlistOf(entries));
      const session = await Session.join(cluster.masterUrl("gaps"));
      for (let number = 1; number <= 6; number++) {
        if (number % 2) await cluster.put(`gaps/${number}.aac`, "placeholder");
        entries.push(`#EXT-X-GAP\n${number}.aac`);
        assert.equal((await cluster.put("gaps/index.m3u8", playlistOf(entries))).status, 200);
        await session.watchUntil(`gap ${number}`, (rendition) => rendition.entries.length > number);
      }
      const [rendition] = session.variants;
      assert.equal(rendition.playlist?.text.match(/#EXT-X-GAP/g)?.length, 6);
      assert.equal(rendition.entries.map(({ bytes }) => bytes).join(""), "sound");
    }),

    t.test("WebDAV's questions about folders", async () => {
      const ask = (/** @type {string} */ method, /** @type {string} */ path, password = token) =>
        fetch(`${origins[0].url}/ingest/dav${path}`, {
          method,
          headers: { Authorization: `Bearer ${password}` },
        });
      assert.equal((await ask("OPTIONS", "/")).headers.get("DAV"), "1");
      assert.equal((await ask("MKCOL", "/720p/")).status, 201);
      assert.equal((await ask("MKCOL", "/720p/", "wrong")).status, 401);
      assert.equal((await ask("PROPFIND", "/720p/0.ts")).status, 404);
      const folder = await ask("PROPFIND", "/a&b");
      assert.equal(folder.status, 207);
      assert.match(await folder.text(), /href>\/ingest\/dav\/a&amp;b<.*collection/s);
    }),

    t.test("a digest in a trailer is checked", async () => {
      for (const [content, status] of /** @type {const} */ ([
        ["abc", 200],
        ["abd", 400],
      ])) {
        const digest = `sha-256=:${createHash("sha256").update(content).digest("base64")}:`;
        const reply = await exchange(
          "PUT /ingest/trailer@main.1/0.ts HTTP/1.1",
          `Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\nContent-Digest: ${digest}\r\n\r\n`,
        );
        assert.match(reply, new RegExp(`^HTTP/1.1 ${status}`));
      }
    }),

    t.test("a chunked HTTP/1.0 request ends its connection", async () => {
      const reply = await exchange(
        "PUT /ingest/old@main.1/0.ts HTTP/1.0",
        "Connection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\nGET / HTTP/1.0\r\n\r\n",
      );
      assert.deepEqual(reply.match(/^(HTTP|Connection).*/gm), ["HTTP/1.1 200 OK", "Connection: close"]);
    }),
  ]);
});
