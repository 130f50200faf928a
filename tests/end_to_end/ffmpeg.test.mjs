// The ways in which ffmpeg really pushes HLS. They run side by side, each on its own channel of one cluster.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdir, readFile, rename, writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectTls } from "node:tls";

import { Cluster, newRun } from "./support/cluster.mjs";
import { FFMPEG, FfmpegPlayer, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session, download } from "./support/viewer.mjs";

const ONE_RENDITION = "-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 1 -master_pl_name master.m3u8";
const AUDIO_GROUP = [
  ...words(
    "-map 0 -c copy -f hls -hls_time 1 -hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map",
  ),
  "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:en,default:yes a:1,agroup:a,language:fr",
];

test("ffmpeg's HLS muxer", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, { init: ["--tls"] });
  const { workspace } = cluster;
  const [clip, longClip, otherClip] = await Promise.all([
    makeClip(workspace, 4),
    makeClip(workspace, 300),
    makeClip(workspace, 3, "testsrc"),
  ]);
  const live = (/** @type {string} */ input, /** @type {string[]} */ options, /** @type {string} */ url) =>
    workspace.start([...FFMPEG, "-re", "-i", input, "-method", "PUT", ...options, url]);

  /** @param {string} channel */
  async function watchWhole(channel) {
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchToEnd();
    const texts = [session.master, ...session.all.map(({ playlist }) => playlist)].map((each) => each?.text);
    assert.doesNotMatch(texts.join(), new RegExp(`${cluster.token}|ingest|http|\\?`));
    return session;
  }

  /** @param {string} channel */
  async function assertPlaysWhole(channel) {
    await watchWhole(channel);
    const player = new FfmpegPlayer(workspace, cluster.masterUrl(channel), ["-allowed_extensions", "ALL"]);
    await player.child.finished();
    player.assertMissedNothing();
    assert.equal(player.pictures.length, 100);
  }

  /** @type {Record<string, (url: string) => string>} */
  const habits = {
    post: () => "-method POST",
    pipelined: () => "-http_persistent 1",
    deleting: () => "-hls_list_size 2 -hls_flags delete_segments",
    strftime: (url) =>
      `-strftime 1 -hls_flags second_level_segment_index -hls_segment_filename ${url}/%H%M%S-%%d.ts`,
    subfolder: (url) => `-hls_segment_filename ${url}/media/part%d.ts -hls_base_url media/`,
    "base-url": (url) => `-hls_base_url ${url}/`,
    query: (url) => `-hls_segment_filename ${url}/part%d.ts?key=secret`,
    encrypted: () => "-hls_enc 1 -hls_enc_key 0123456789abcdef",
  };
  const cases = Object.entries(habits).map(([channel, options]) =>
    t.test(`plays whole, and shows no ingest address: ${channel}`, async () => {
      const url = cluster.ingestUrl(channel);
      await live(clip, words(`${ONE_RENDITION} ${options(url)}`), `${url}/index.m3u8`).finished();
      await assertPlaysWhole(channel);
    }),
  );

  cases.push(
    t.test("pushes over HTTPS with a bearer token", async () => {
      const options = [...words(ONE_RENDITION), "-headers", `Authorization: Bearer ${cluster.token}\r\n`];
      await live(
        clip,
        options,
        `${cluster.origins[1].entry.ingest_tls_url}/ingest/secure@main.1/index.m3u8`,
      ).finished();
      await assertPlaysWhole("secure");
    }),

    // A sender that closes with unread bytes resets its connection, and loses what it has not sent yet.
    t.test("is sent nothing between a TLS 1.3 handshake and the reply", async () => {
      const { hostname, port } = new URL(`${cluster.origins[1].entry.ingest_tls_url}`);
      const socket = connectTls({
        host: hostname,
        port: Number(port),
        minVersion: "TLSv1.3",
        rejectUnauthorized: false,
      });
      /** @type {string[]} */
      const received = [];
      socket.on("session", () => received.push("a ticket"));
      socket.on("data", () => received.push("the reply"));
      socket.write("PUT /ingest/secure@main.1/a.ts HTTP/1.1\r\nHost: origin\r\nContent-Length: 0\r\n\r\n");
      await once(socket, "data");
      socket.destroy();
      assert.deepEqual(received, ["the reply"]);
    }),

    t.test("fMP4 with two languages arrives byte for byte", async () => {
      await mkdir(workspace.path("local"));
      await workspace.start([...FFMPEG, "-i", clip, ...AUDIO_GROUP, "local/r%v_.m3u8"]).finished();
      await live(clip, AUDIO_GROUP, `${cluster.ingestUrl("fmp4")}/r%v_.m3u8`).finished();
      const session = await watchWhole("fmp4");
      assert.match(session.master.text, /LANGUAGE="en"[^]*LANGUAGE="fr"/);
      for (const [index, { entries, url }] of [...session.variants.slice(0, 2), ...session.audio].entries()) {
        const local = (/** @type {string} */ name) => readFile(workspace.path(`local/${name}`));
        assert.ok(entries.length >= 4);
        for (const { number, bytes } of entries)
          assert.deepEqual(bytes, await local(`r${index}_${number}.m4s`));
        assert.deepEqual(
          await download(new URL(`${entries[0].map?.uri}`, url)),
          await local(`init_${index}.mp4`),
        );
      }
    }),

    t.test("a key that is not uploaded is named, and the stream starts once it is", async () => {
      const key = Buffer.from("0123456789abcdef");
      await writeFile(workspace.path("key.bin"), key);
      await writeFile(workspace.path("key.info"), "key.bin\nkey.bin\n");
      await live(
        clip,
        words(`${ONE_RENDITION} -hls_key_info_file key.info -hls_flags omit_endlist`),
        `${cluster.ingestUrl("keyless@main.1")}/index.m3u8`,
      ).finished();
      await until("the log to name the key", () =>
        /key.bin is listed but was never uploaded/.test(cluster.origins[0].log),
      );
      await cluster.put("keyless@main.1/key.bin", key);
      await cluster.command("end", "keyless");
      await assertPlaysWhole("keyless");
    }),

    // ffmpeg reads the key anew for each segment, so an upload may come a whole segment before its turn.
    t.test("a key that is rotated goes with the segments that it opens", async () => {
      let turn = 0;
      const rotate = async () => {
        const key = Buffer.alloc(16, ++turn);
        await cluster.put(`rotating@main.1/turn${turn}.key`, key);
        await writeFile(workspace.path(`turn${turn}.key`), key);
        await writeFile(workspace.path("next.info"), `turn${turn}.key\nturn${turn}.key\n`);
        await rename(workspace.path("next.info"), workspace.path("turn.info"));
      };
      await rotate();
      const ended = live(
        clip,
        words(`${ONE_RENDITION} -hls_key_info_file turn.info -hls_flags periodic_rekey`),
        `${cluster.ingestUrl("rotating@main.1")}/index.m3u8`,
      ).finished();
      while (turn < 8) await sleep(500).then(rotate);
      await ended;
      await assertPlaysWhole("rotating");
    }),

    t.test("byte ranges are refused by name", async () => {
      await live(
        clip,
        words(`${ONE_RENDITION} -hls_flags single_file`),
        `${cluster.ingestUrl("ranges", cluster.origins[2])}/index.m3u8`,
      ).finished();
      await until("the log to say why", () =>
        /EXT-X-BYTERANGE is not supported/.test(cluster.origins[2].log),
      );
      assert.ok(
        (await cluster.origins[2].metric("tidewave_origin_uploads_refused_total", "bad_playlist")) > 0,
      );
    }),

    t.test("an upload counts if it is whole, whatever becomes of its connection", async () => {
      const request = (/** @type {string} */ name, /** @type {string} */ body, lastChunk = "0\r\n\r\n") =>
        `PUT /ingest/raw@main.1/${name} HTTP/1.1\r\nHost: origin\r\nAuthorization: Bearer ${cluster.token}\r\n` +
        `Transfer-Encoding: chunked\r\n\r\n${body.length.toString(16)}\r\n${body}\r\n${lastChunk}`;
      const entries = ["a", "b", "c"].map((name) => `#EXTINF:1,\n${name}.ts\n`).join("");
      const socket = connect(Number(new URL(cluster.origins[0].url).port), "127.0.0.1");
      await once(socket, "connect");
      const playlist = request("index.m3u8", `#EXTM3U\n#EXT-X-TARGETDURATION:1\n${entries}#EXT-X-ENDLIST\n`);
      socket.write(playlist + request("a.ts", "A") + request("c.ts", "C") + request("b.ts", "B", ""), () =>
        socket.resetAndDestroy(),
      );
      const [{ entries: listed, discontinuities }] = (await watchWhole("raw")).all;
      assert.deepEqual([listed.map(({ bytes }) => `${bytes}`), discontinuities], [["A", "C"], [1]]);
    }),

    t.test(
      "a body may go silent for longer than a segment, and one that stays so holds nothing up",
      async () => {
        const begin = (/** @type {string} */ name) => {
          const socket = connect(Number(new URL(cluster.origins[0].url).port), "127.0.0.1");
          t.after(() => socket.destroy());
          socket.on("error", () => {});
          socket.write(
            `PUT /ingest/silent@main.1/${name} HTTP/1.1\r\nHost: origin\r\nAuthorization: Bearer ${cluster.token}\r\nContent-Length: 2\r\n\r\n1`,
          );
          return socket;
        };
        const [paused] = [begin("a.ts"), begin("b.ts"), begin("c.ts")];
        await sleep(11_000); // Longer than a head may take.
        paused.write("2");
        assert.match(`${(await once(paused, "data"))[0]}`, /^HTTP\/1.1 200/);
        assert.equal((await cluster.put("silent@main.1/c.ts", "retried")).status, 200);
        const entries = ["a", "b", "c"].map((name) => `#EXTINF:1,\n${name}.ts\n`).join("");
        await cluster.put(
          "silent@main.1/index.m3u8",
          `#EXTM3U\n#EXT-X-TARGETDURATION:1\n${entries}#EXT-X-ENDLIST\n`,
        );
        const [{ entries: listed, discontinuities }] = (await watchWhole("silent")).all;
        assert.deepEqual([listed.map(({ bytes }) => `${bytes}`), discontinuities], [["12", "retried"], [1]]);
      },
    ),
  );

  /** @type {Record<string, {signal: NodeJS.Signals, options: string, input: string}>} */
  const restarts = {
    "old-names": { signal: "SIGTERM", options: "-hls_list_size 5", input: otherClip },
    "append-list": { signal: "SIGTERM", options: "-hls_flags append_list", input: otherClip },
    epoch: { signal: "SIGKILL", options: "-hls_start_number_source epoch_us", input: otherClip },
    "same-input": { signal: "SIGKILL", options: "-hls_list_size 5", input: clip },
  };
  for (const [channel, { signal, options, input }] of Object.entries(restarts)) {
    cases.push(
      t.test(`a restart goes on after one discontinuity: ${channel}`, async () => {
        const push = (/** @type {string} */ file) =>
          live(file, [...AUDIO_GROUP, ...words(options)], `${cluster.ingestUrl(newRun(channel))}/r%v_.m3u8`);
        const first = push(longClip);
        const session = await Session.join(cluster.masterUrl(channel));
        await session.watchMore(6);
        await first.stop(signal);
        await Promise.all([push(input).finished(), session.watchToEnd()]);
        const [{ discontinuities, entries }] = session.all;
        assert.equal(discontinuities.length, 1);
        for (const rendition of session.all) assert.deepEqual(rendition.discontinuities, discontinuities);
        assert.equal(entries.length - discontinuities[0], input === clip ? 4 : 3);
      }),
    );
  }
  await Promise.all(cases);
});
