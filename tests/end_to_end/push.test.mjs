// `tidewave push` with real encoders, on a running cluster. The recipes are those of docs/encoders.md.
import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { readFile, symlink, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, FfmpegPlayer, documentedCommand, makeClip, words } from "./support/media.mjs";
import { printed } from "./support/operator.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { ROOT, TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { FRAME_RATE, testCardCommand } from "./support/test-card.mjs";
import { Session, download } from "./support/viewer.mjs";

const KEY = "0123456789abcdef0123456789abcdef";
const KEY_ID = "00112233445566778899aabbccddeeff";

/** @param {Cluster} cluster @param {string} channel @param {string[]} command */
const push = (cluster, channel, command, where = ["--config", cluster.config]) =>
  cluster.workspace.start([TIDEWAVE, "push", `${channel}@main`, ...where, "--", ...command]);

/** @param {import("./support/process.mjs").Child} pushing */
const encoderOf = ({ process: { pid } }) =>
  until("an encoder", () => Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")));

async function freePort() {
  const server = createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/** @param {"tcp" | "udp"} protocol @param {number} port */
function listening(protocol, port) {
  const socket = `:${port.toString(16).toUpperCase().padStart(4, "0")} 00000000:0000`;
  return until(`port ${port}`, () => readFileSync(`/proc/net/${protocol}`, "utf8").includes(socket));
}

test("ffmpeg through push plays in hls.js and Shaka Player while it restarts and an origin hangs", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const formats = /** @type {const} */ (["ts", "fmp4"]);
  const pushes = formats.map((format) => push(cluster, format, testCardCommand(format, "{url}")));
  const players = await openPlayers(t, cluster.workspace, []);
  const sessions = await Promise.all(formats.map((format) => Session.join(cluster.masterUrl(format))));
  await each(sessions, (session) => session.watchMore(4));
  const libraries = /** @type {const} */ (["hls.js", "Shaka"]);
  const audience = await Promise.all(
    formats.flatMap((format) =>
      libraries.map((library) => players.browser(library, cluster.masterUrl(format))),
    ),
  );
  await each(audience, (player) => player.shows("start", () => true));

  const { nodes } = JSON.parse(await cluster.command("status", "--json"));
  const leader = cluster.node(nodes.find((/** @type {any} */ node) => node.figures.leader === 1).name);
  leader.pause();
  await each(sessions, (session) => session.watchMore(2));
  await each(pushes, async (pushing) => process.kill(await encoderOf(pushing), "SIGKILL"));
  // The new run's frame numbers begin again.
  await each(audience, async (player) => {
    const restart = () =>
      player.pictures.findIndex(({ frame }, at, all) => frame + 6 * FRAME_RATE < all[at - 1]?.frame);
    await player.until("reach the new run", () => restart() >= 0);
    await player.shows("play the new run", ({ frame }) => frame > 3 * FRAME_RATE);
  });

  await each(pushes, async (pushing) => {
    await printed(pushing, RegExp(`${new URL(leader.url).host} takes no uploads`));
    assert.equal(await pushing.stop("SIGTERM"), 0, pushing.output);
  });
  await each(sessions, async (session) => {
    await session.watchToEnd();
    for (const rendition of session.all) assert.equal(rendition.discontinuities.length, 1);
  });
});

/**
 * A script whose sound leaps by 20 s in its third segment.
 * @param {string} playlist @param {number} last
 */
function parting(playlist, last) {
  const sources =
    "-f lavfi -i testsrc=s=64x36:d=2 -f lavfi -i sine=d=2 -af asetpts=PTS+$((n > 1 ? 20 : 0))/TB";
  return `trap 'exit 0' TERM; echo '#EXTM3U\n#EXT-X-TARGETDURATION:2' > ${playlist}
    for n in $(seq 0 ${last}); do
      ${FFMPEG.join(" ")} ${sources} -c:v libx264 -c:a aac -output_ts_offset $((2 * n)) -f mpegts - | curl -sT - {url}/$n.ts
      echo "#EXTINF:2,\n$n.ts" >> ${playlist}; curl -sT ${playlist} {url}/v.m3u8; sleep 2
    done`;
}

test("push", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const { workspace } = cluster;
  const SECONDS = 8;
  const clip = await makeClip(workspace, SECONDS);
  await symlink(clip, workspace.path("match.mp4"));
  await symlink(
    join(ROOT, `node_modules/shaka-packager/bin/packager-linux-${process.arch}`),
    workspace.path("packager"),
  );
  const copy = [...FFMPEG, ...words(`-re -i ${clip} -map 0:1 -map 0:2 -c copy`)];

  /** @param {string} heading @param {string} channel @param {(text: string) => string} [edit] */
  async function recipe(heading, channel, edit = (text) => text) {
    const [, , text] = await documentedCommand("docs/encoders.md", heading);
    const PATH = `${dirname(TIDEWAVE)}:${workspace.folder}:${process.env.PATH}`;
    const line = edit(text).replace("match@", `${channel}@`).replace("0.0.0.0", "127.0.0.1");
    // With a socket as its input, bash may run ~/.bashrc, whose processes would be taken for the encoder.
    return workspace.start(["bash", "--norc", "-c", `exec ${line}`], {
      PATH,
      TIDEWAVE_CONFIG: cluster.config,
      KEY,
      KEY_ID,
      PASSPHRASE: KEY,
    });
  }

  /** @param {string} channel */
  async function assertWhole(channel) {
    await (await Session.join(cluster.masterUrl(channel))).watchToEnd();
    const player = new FfmpegPlayer(workspace, cluster.masterUrl(channel), words("-allowed_extensions ALL"));
    await player.child.finished();
    player.assertMissedNothing();
    assert.equal(player.pictures.length, 25 * SECONDS);
  }

  const habits = {
    "a ring of two names": `-f segment -segment_time 1 -segment_wrap 2 -segment_list_size 2
      -segment_list {url}/v.m3u8 {url}/%d.ts`,
    "an uploaded key": `-f hls -hls_enc 1 -hls_enc_key ${KEY.slice(16)} -master_pl_name master.m3u8 {url}/v.m3u8`,
    "a subfolder, over one connection": `-f hls -http_persistent 1 -hls_segment_type fmp4 -master_pl_name master.m3u8
      -hls_segment_filename {url}/media/%d.m4s {url}/v.m3u8`,
    "the dash muxer": `-f dash -http_persistent 1 -method PUT -seg_duration 2 -hls_playlist 1 {url}/match.mpd`,
  };

  await Promise.all([
    ...Object.entries(habits).map(([habit, output], index) =>
      t.test(`ffmpeg's every frame arrives, with ${habit}`, async () => {
        await push(cluster, `habit-${index}`, [...copy, ...words(output)]).finished();
        await assertWhole(`habit-${index}`);
      }),
    ),

    t.test("a file is delivered whole, with the token on no command line", async () => {
      const pushing = await recipe("Pushing a stream", "file");
      for (const pid of [pushing.process.pid, await encoderOf(pushing)]) {
        for (const file of ["cmdline", "environ"])
          assert.ok(!(await readFile(`/proc/${pid}/${file}`, "utf8")).includes(cluster.token));
      }
      await pushing.finished();
      await assertWhole("file");
    }),

    t.test("a stop waits for the last uploads of an encoder that outlives its shell", async () => {
      const encode = `${FFMPEG.join(" ")} -i ${clip} -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
      const pushing = push(cluster, "slow", [
        "sh",
        "-c",
        `(trap 'sleep 0.5; ${encode}; exit' TERM; echo ready; sleep 60 & wait); exit 1`,
      ]);
      await printed(pushing, /ready/);
      assert.equal(await pushing.stop("SIGTERM"), 0);
      assert.doesNotMatch(pushing.output, /refused/);
      await assertWhole("slow");
    }),

    t.test("a stop that signals the encoder too, as systemd's does, keeps its last uploads", async () => {
      const encode = `${FFMPEG.join(" ")} -i ${clip} -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
      // Like ffmpeg, it gives up at a second signal while it flushes its frames.
      const flush = `trap - TERM; echo flushing; until [ -e told ]; do sleep 0.05; done; sleep 0.2; trap "" TERM`;
      const script = `trap '${flush}; setsid ${encode}; exit 255' TERM; echo ready; while :; do sleep 0.05; done`;
      const pushing = push(cluster, "service", ["sh", "-c", script]);
      await printed(pushing, /ready/);
      process.kill(await encoderOf(pushing), "SIGTERM");
      await printed(pushing, /flushing/);
      pushing.process.kill("SIGTERM");
      await printed(pushing, /Stopping/);
      await writeFile(workspace.path("told"), "");
      assert.doesNotMatch(await pushing.finished(), /no end marker/);
      await assertWhole("service");
    }),

    t.test("a stop gives an encoder a second signal, and then kills it", async () => {
      const script = "echo ready {url}; while :; do sleep 600 & wait; done";
      const deaf = push(cluster, "deaf", ["sh", "-c", `trap : TERM; ${script}`]);
      const blocked = push(cluster, "blocked", ["sh", "-c", `trap 'trap - TERM' TERM; ${script}`]);
      await each([deaf, blocked], async (pushing) => {
        await printed(pushing, /ready/);
        pushing.process.kill("SIGTERM");
      });
      await printed(deaf, /second SIGTERM/);
      await printed(deaf, /was killed/);
      assert.deepEqual([await blocked.ended, await deaf.ended], [1, 1]);
      assert.match(blocked.output, /nothing was published/);
      assert.doesNotMatch(blocked.output, /was killed/);
    }),

    t.test("a script that is slow to fail does not end the event", async () => {
      const encode = `${FFMPEG.join(" ")} -i ${clip} -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
      const script = `${encode}; [ -e failed ] && exit; touch failed; sleep 8; exit 1`;
      await push(cluster, "slow-failure", ["sh", "-c", script]).finished();
      const session = await Session.join(cluster.masterUrl("slow-failure"));
      await session.watchToEnd();
      assert.deepEqual(session.variants[0].discontinuities, [SECONDS / 2]);
    }),

    t.test(
      "an encoder whose sound leaves its pictures' clock is restarted, though it exits with 0",
      async () => {
        const pushing = push(cluster, "parted", [
          "sh",
          "-c",
          `[ -e parted ] && exit; ${parting("parted", 99)}`,
        ]);
        await printed(pushing, /on different clocks[^]*Starting it again/);
        await pushing.ended;
      },
    ),

    t.test("an encoder that plays the same fault again is restarted only once", async () => {
      const thirdStart = "echo >> starts; [ $(wc -l < starts) -gt 2 ] && exit";
      const pushing = push(cluster, "replayed", ["sh", "-c", `${thirdStart}; ${parting("replayed", 9)}`]);
      await pushing.ended;
      assert.equal(pushing.output.match(/on different clocks/g)?.length, 1, pushing.output);
    }),

    ...["srt", "rtmp"].map((scheme) =>
      t.test(`a sender of ${scheme} drops out, and comes back to the same event`, async (subtest) => {
        const port = await freePort();
        const url = `${scheme}://127.0.0.1:${port}${scheme === "rtmp" ? "/live/match" : `?passphrase=${KEY}`}`;
        const pushing = await recipe("SRT and RTMP", scheme, (text) =>
          scheme === "srt"
            ? text.replace("9710", `${port}`)
            : text.replace(/-merge_pmt.*listener"/, `-f live_flv -listen 1 -i ${url}`),
        );
        // SIGKILL would leave the shell's ffmpeg behind.
        subtest.after(() => pushing.stop("SIGTERM"));
        if (scheme === "srt") {
          await listening("udp", port);
          await assert.rejects(workspace.start([...copy, "-f", "mpegts", url.split("?")[0]]).finished());
        }
        for (const restarts of [/again/, /again[^]*again/]) {
          await listening(scheme === "srt" ? "udp" : "tcp", port);
          await workspace.start([...copy, "-f", scheme === "srt" ? "mpegts" : "flv", url]).finished();
          await printed(pushing, restarts);
        }
        const session = await Session.join(cluster.masterUrl(scheme));
        await session.watchUntil("both runs", ({ entries }) => entries.length >= SECONDS);
        assert.deepEqual(session.variants[0].discontinuities, [SECONDS / 2]);
        assert.ok(!session.variants[0].ended);
        await new FfmpegPlayer(workspace, cluster.masterUrl(scheme), words("-live_start_index 0")).playFor(
          SECONDS + 2,
        );
        assert.equal(await pushing.stop("SIGTERM"), 0, pushing.output);
        assert.ok(!pushing.output.includes(KEY), pushing.output);
      }),
    ),

    ...["muxed", "named"].map((form) =>
      t.test(`both languages of an SRT feed reach viewers, ${form}`, async (subtest) => {
        const port = await freePort();
        const [named] =
          /^-var_stream_map.*/m.exec(await readFile(join(ROOT, "docs/encoders.md"), "utf8")) ?? [];
        const pushing = await recipe("SRT and RTMP", form, (text) =>
          text.replace("9710", `${port}`).replace("{url}/video.m3u8", form === "named" ? `${named}` : "$&"),
        );
        subtest.after(() => pushing.stop("SIGTERM"));
        await listening("udp", port);
        const url = `srt://127.0.0.1:${port}?passphrase=${KEY}`;
        await workspace.start([...copy, ...words("-map 0:3 -f mpegts"), url]).finished();
        const { audio } = await Session.join(cluster.masterUrl(form));
        assert.equal(audio.length, form === "named" ? 2 : 0);
        const probe = words("ffprobe -v quiet -select_streams a -show_entries stream=index -of json");
        const { streams } = JSON.parse(await workspace.start([...probe, cluster.masterUrl(form)]).finished());
        assert.equal(streams.length, 2);
      }),
    ),

    t.test("an encoder's secrets do not reach the log", async () => {
      const encode = `${FFMPEG.join(" ")} -i "srt://127.0.0.1:${await freePort()}?connect_timeout=100&passphrase=${KEY}"`;
      const pushing = push(cluster, "secret", ["sh", "-xc", `${encode} -f hls {url}/v.m3u8; printf last`]);
      await pushing.ended;
      assert.match(pushing.output, /^srt:.*passphrase=\*\*\*/m);
      assert.ok(!pushing.output.includes(KEY), pushing.output);
    }),

    t.test("an encoder that sends only DASH fails, and is told why", async () => {
      const pushing = push(cluster, "mpd", [
        ...FFMPEG,
        ...words(`-i ${clip} -c copy -f dash {url}/match.mpd`),
      ]);
      assert.equal(await pushing.ended, 1);
      assert.match(
        pushing.output,
        /nothing was published: the encoder has uploaded match.mpd.*-hls_playlist 1/,
      );
    }),

    t.test("with --ends-at-marker, the event ends while the command lives on", async (subtest) => {
      const encode = `${FFMPEG.join(" ")} -i ${clip} -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
      const where = ["--config", cluster.config, "--ends-at-marker"];
      const pushing = push(cluster, "marker", ["sh", "-c", `${encode}; exec sleep 600`], where);
      subtest.after(() => pushing.stop("SIGTERM"));
      await assertWhole("marker");
      assert.ok(pushing.running);
    }),

    t.test(
      "as a container's first process, it leaves no zombies",
      { skip: process.getuid?.() !== 0 && "it needs root" },
      async () => {
        const script =
          ": {url}; setsid sleep 0.1 & echo zombies: $(grep -ls 'State:.Z' /proc/*/status | wc -l); exit 1";
        const first = words(`unshare --pid --fork --kill-child --mount-proc ${TIDEWAVE} push first@main`);
        const pushing = workspace.start([...first, "--config", cluster.config, "--", "sh", "-c", script]);
        await printed(pushing, /(zombies: [^]*){4}/);
        await pushing.stop();
        // The newest may have ended since push last looked.
        assert.doesNotMatch(pushing.output, /zombies: [2-9]/);
      },
    ),

    ...[[], ["--insecure-plain-url"]].map((flags) =>
      t.test(
        `another user who closes at once ${flags.length ? "needs only a plain URL" : "cannot upload"}`,
        { skip: process.getuid?.() !== 0 && "it needs root" },
        async () => {
          const encoder = ["sh", "-c", "echo $0; exec sleep 600", "{url}"];
          const pushing = push(cluster, `closed-${flags.length}`, encoder, [
            "--config",
            cluster.config,
            ...flags,
          ]);
          const [url] = await printed(pushing, /http\S+\n/);
          assert.equal(url.startsWith("http://:@"), flags.length === 0);
          const { port, pathname } = new URL(url);
          pushing.process.kill("SIGSTOP");
          const request = `PUT ${pathname}/v.m3u8 HTTP/1.1\r\nHost: push\r\nContent-Length: 4\r\n\r\ntext`;
          const send = ["bash", "--norc", "-c", `printf %s "$0" > /dev/tcp/127.0.0.1/${port}`, request];
          await workspace.start(["setpriv", "--reuid", "65534", ...send]).finished();
          pushing.process.kill("SIGCONT");
          // An origin's refusal shows that the upload got through push.
          const [refusal] = await printed(pushing, /connection to the local URL was refused|refused v\.m3u8/);
          assert.equal(refusal.startsWith("connection"), flags.length === 0);
        },
      ),
    ),

    t.test("Shaka Packager's DRM reaches viewers, and the key opens the video", async () => {
      const port = await freePort();
      await recipe("Shaka Packager with DRM", "drm", (text) => text.replaceAll("9720", `${port}`));
      await listening("udp", port);
      await workspace.start([...copy, "-f", "mpegts", `udp://127.0.0.1:${port}?pkt_size=1316`]).finished();
      const session = await Session.join(cluster.masterUrl("drm"));
      await until(
        "three segments",
        async () => `${await download(session.variants[0].url)}`.split("#EXTINF").length > 3,
      );
      const [{ url }] = session.variants;
      const text = `${await download(url)}`;
      for (const system of ["edef8ba9-79d6", "com.microsoft.playready", `skd://${KEY_ID}`])
        assert.match(text, RegExp(system));
      const uris = [/MAP:URI="(.*?)"/.exec(text)?.[1], /^[^#].*/m.exec(text)?.[0]];
      await writeFile(
        workspace.path("drm.mp4"),
        await Promise.all(uris.map((uri) => download(new URL(`${uri}`, url)))),
      );
      const pictures = (/** @type {string} */ input) =>
        workspace
          .start(words(`ffmpeg -loglevel quiet ${input} -frames:v 25 -fps_mode passthrough -f md5 -`))
          .finished();
      assert.equal(
        await pictures(`-decryption_key ${KEY} -i drm.mp4`),
        await pictures(`-i ${clip} -map 0:1`),
      );
    }),

    t.test("a script's SCTE-35 tags reach viewers, and a wrong token is shown and fails", async () => {
      const [, tags] = /```m3u8\n([^`]*)/.exec(await readFile(join(ROOT, "docs/encoders.md"), "utf8")) ?? [];
      const head = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000Z";
      const files = {
        "master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nv.m3u8\n",
        "ad-0.ts": "an ad",
        "v.m3u8": `${head}\n${tags}`,
      };
      const script = `for (const [name, body] of Object.entries(${JSON.stringify(files)}))
        await fetch(process.argv[1] + "/" + name, { method: "PUT", body });`;
      const command = [process.execPath, "--input-type=module", "-e", script, "{url}"];
      const where = ["--origins", cluster.origins.map(({ url }) => url).join(), "--token-file", "token"];
      await writeFile(workspace.path("token"), "wrong");
      const refused = push(cluster, "ads", command, where);
      assert.equal(await refused.ended, 1);
      assert.match(refused.output, /401 present this channel's ingest key/);
      await writeFile(workspace.path("token"), `\uFEFF\r\n${cluster.token}\r\n`);
      await push(cluster, "ads", command, where).finished();
      const text = `${await download((await Session.join(cluster.masterUrl("ads"))).variants[0].url)}`;
      assert.match(text, /^#EXT-X-DATERANGE:.*SCTE35-OUT=0xFC30/m);
      assert.match(text, /^#EXT-X-CUE-OUT:30$/m);
    }),

    t.test(
      "another user who has read the URL cannot upload",
      { skip: process.getuid?.() !== 0 && "it needs root" },
      async () => {
        const pushing = push(cluster, "guarded", ["sh", "-c", "echo {url}/0.ts; exec sleep 600"]);
        const [url] = await printed(pushing, /http\S+\.ts/);
        const upload = words(`curl -sf --noproxy * -X PUT -d bytes ${url}`);
        assert.notEqual(await workspace.start(["setpriv", "--reuid", "65534", ...upload]).ended, 0);
        await printed(pushing, /refused: it is from user 65534/);
        await workspace.start(upload).finished();
      },
    ),
  ]);
});

test("push delivers a whole broadcast that was made while all origins hung", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const clip = await makeClip(cluster.workspace, 12);
  for (const origin of cluster.origins) origin.pause();
  const encode = `${FFMPEG.join(" ")} -i ${clip} -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
  const pushing = push(cluster, "match", ["sh", "-c", `${encode} && touch encoded`]);
  await until("the encoder's end", () => existsSync(cluster.workspace.path("encoded")));
  await sleep(3000);
  assert.ok(pushing.running);
  for (const origin of cluster.origins) origin.resume();
  await pushing.finished();
  const session = await Session.join(cluster.masterUrl("match"));
  await session.watchToEnd();
  assert.deepEqual([session.variants[0].entries.length, session.variants[0].discontinuities], [6, []]);
});

/**
 * An encoder that uploads segment N, and lists it, once the test has made the file `go-N`. It then prints "made N".
 * @param {number[]} numbers
 */
const steppedEncoder = (numbers) => [
  "sh",
  "-c",
  String.raw`for n in ${numbers.join(" ")}; do
    until [ -e go-$n ]; do sleep 0.05; done
    curl -sf -X PUT -d "segment $n" {url}/$n.ts
    printf '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nv.m3u8\n' | curl -sf -T - {url}/master.m3u8
    printf '#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2,\n%d.ts\n' $n $n | curl -sf -T - {url}/v.m3u8
    echo made $n
  done`,
];

/** @param {Cluster} cluster @param {import("./support/process.mjs").Child} pushing @param {number} number */
async function step(cluster, pushing, number) {
  await writeFile(cluster.workspace.path(`go-${number}`), "");
  await printed(pushing, RegExp(`made ${number}`));
}

/** @param {Cluster} cluster @param {number} count */
async function listedBodies(cluster, count) {
  const [{ url }] = (await Session.join(cluster.masterUrl("match"))).variants;
  const uris = async () => `${await download(url)}`.match(/^[^#\n].*/gm) ?? [];
  await until(`${count} segments`, async () => (await uris()).length >= count);
  return Promise.all((await uris()).map(async (uri) => `${await download(new URL(uri, url))}`));
}

test("push reads its token again when the old one is retired", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const pushing = push(cluster, "match", steppedEncoder([0, 1]));
  await step(cluster, pushing, 0);
  await listedBodies(cluster, 1);
  const headers = { Authorization: `Bearer ${cluster.token}` };
  await cluster.command("rotate", "ingest");
  await cluster.command("rotate", "ingest", "--retire");
  for (const { url } of cluster.origins)
    await until(
      "a refusal",
      async () => (await fetch(new URL("/ingest/match/v.m3u8", url), { headers })).status === 401,
    );
  await step(cluster, pushing, 1);
  await pushing.finished();
  assert.deepEqual(await listedBodies(cluster, 2), ["segment 0", "segment 1"]);
});

test("what push has taken in an outage outlives its kill", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  for (const origin of cluster.origins) origin.pause();
  const killed = push(cluster, "match", steppedEncoder([0, 1]));
  for (const number of [0, 1]) await step(cluster, killed, number);
  await killed.stop("SIGKILL");
  for (const origin of cluster.origins) origin.resume();
  const pushing = push(cluster, "match", steppedEncoder([2]));
  await step(cluster, pushing, 2);
  assert.match(await pushing.finished(), /An earlier push has left[^]*wrote no end marker/);
  assert.deepEqual(await listedBodies(cluster, 3), ["segment 0", "segment 1", "segment 2"]);
});

test("push takes HTTPS only from an origin whose certificate it trusts", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, init: ["--tls"] });
  const { workspace } = cluster;
  const command =
    words(`${TIDEWAVE} push match@main --origins ${cluster.origins.map(({ entry }) => entry.ingest_tls_url)}
    --token-file cluster/secrets/ingest.token -- ${FFMPEG.join(" ")} -i ${await makeClip(workspace, 4)}
    -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`);
  await printed(workspace.start(command), /takes no uploads.*certificate/);
  await workspace.start(command, { SSL_CERT_FILE: "cluster/secrets/authority.pem" }).finished();
  await (await Session.join(cluster.masterUrl("match"))).watchToEnd();
});

test("push names what is wrong with its arguments", async (t) => {
  const workspace = await Workspace.open(t);
  await writeFile(workspace.path("token"), "token");
  const origins = `--token-file token --origins http://127.0.0.1:${await freePort()}`;
  const mistakes = {
    [`match ${origins} -- echo {url}`]: /CHANNEL@SOURCE/,
    [`match@main.5 ${origins} -- echo {url}`]: /CHANNEL@SOURCE/,
    [`match@main ${origins} -- echo out.m3u8`]: /has no \{url\}/,
    [`match@main ${origins}/ingest -- echo {url}`]: /no origin's URL/,
    [`match@main ${origins} -- no-such-encoder {url}`]: /cannot start no-such-encoder/,
  };
  for (const [line, error] of Object.entries(mistakes)) {
    const child = workspace.start([TIDEWAVE, "push", ...words(line)]);
    assert.equal(await child.ended, 1, line);
    assert.match(child.output, error);
  }
});
