// Times a picture from the encoder to the screen, in hls.js and Shaka Player with their default settings.
//
//   node bench/latency.mjs low-latency | master | PATH-OF-MEDIAMTX
//
// The picture is a clock. Each player joins five times, at another moment of a segment, and plays for 12 s.
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { FFMPEG, words } from "../tests/end_to_end/support/media.mjs";
import { each, openPlayers, timeFreezes } from "../tests/end_to_end/support/players.mjs";
import { TIDEWAVE, Workspace, freePort, until } from "../tests/end_to_end/support/process.mjs";
import { BARS, FORMATS, FRAME_NUMBERS } from "../tests/end_to_end/support/test-card.mjs";

const LIBRARIES = /** @type {const} */ (["hls.js", "Shaka"]);
const JOINS = 5;
const TICK_MS = 10;

// The clock is read as the frame leaves ffmpeg's paced input, once for all its bars.
const CLOCK = `if(eq(X,0),st(0,mod(floor(time(0)*1000/${TICK_MS}),${FRAME_NUMBERS})));255*mod(floor(ld(0)/2^X),2)`;
const ENCODER = [
  ...FFMPEG,
  ...words(`-re -f lavfi -i color=size=${BARS}x2:rate=30 -re -f lavfi -i sine=sample_rate=48000
      -vf format=gray,scale=${BARS}:1,geq=lum='${CLOCK}',scale=320:180:flags=neighbor,setsar=1,format=yuv420p
      -c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g 60 -sc_threshold 0
      -b:v 500k -maxrate 500k -bufsize 500k -x264-params nal-hrd=cbr -c:a aac -b:a 64k`),
];

/** Both give the master's URL. @param {import("node:test").TestContext} t @param {string} master */
async function startTidewave(t, master) {
  const cluster = await Cluster.start(t, { toml: "[channels.match]\nlow_latency = true" });
  const push = [TIDEWAVE, "push", "match@main", "--config", cluster.config, "--"];
  cluster.workspace.start([...push, ...ENCODER, ...FORMATS.chunked("{url}")]);
  return `${cluster.edges[0].url}/live/match/${master}.m3u8`;
}

/** @param {Workspace} workspace @param {string} program */
async function startMediaMtx(workspace, program) {
  const [rtmp, hls] = [await freePort(), await freePort()];
  const settings = {
    ...{ rtsp: false, webrtc: false, srt: false, rtmpAddress: `127.0.0.1:${rtmp}`, paths: { match: {} } },
    ...{
      hlsAddress: `127.0.0.1:${hls}`,
      hlsAlwaysRemux: true,
      hlsPartDuration: "500ms",
      hlsSegmentDuration: "2s",
    },
  };
  await writeFile(workspace.path("mediamtx.yml"), JSON.stringify(settings));
  workspace.start([program, "mediamtx.yml"]);
  await until("MediaMTX", () => fetch(`http://127.0.0.1:${hls}/`));
  workspace.start([
    ...ENCODER,
    ...words(`-flush_packets 1 -tcp_nodelay 1 -f flv rtmp://127.0.0.1:${rtmp}/match`),
  ]);
  return `http://127.0.0.1:${hls}/match/index.m3u8`;
}

/** @param {number[]} values */
const median = (values) => [...values].sort((a, b) => a - b)[values.length >> 1];

/** In seconds. @param {import("../tests/end_to_end/support/players.mjs").Player} player */
async function delayOf({ pictures }) {
  const delays = [];
  for (const end = Date.now() + 12_000; Date.now() < end; await sleep(70))
    delays.push((Date.now() / TICK_MS - pictures[pictures.length - 1].frame) % FRAME_NUMBERS);
  return (median(delays) * TICK_MS) / 1000;
}

test("encoder to screen", async (t) => {
  const server = process.argv[2] ?? "low-latency";
  const workspace = await Workspace.open(t);
  const url = await (server.includes("/") ? startMediaMtx(workspace, server) : startTidewave(t, server));
  const players = await openPlayers(t, workspace, []);
  await sleep(10_000);
  /** @type {number[][]} */
  const joins = [];
  while (joins.length < JOINS) {
    await sleep(2000 - ((Date.now() + (2000 / JOINS) * joins.length) % 2000));
    const both = await Promise.all(LIBRARIES.map((library) => players.browser(library, url)));
    await each(both, (player) => player.shows("start", () => true));
    const freezes = timeFreezes(t, { "hls.js": both[0], Shaka: both[1] });
    joins.push(await Promise.all(both.map(delayOf)));
    t.diagnostic(`longest freezes: ${freezes()}`);
    await each(both, (player) => player.close());
  }
  for (const [index, library] of LIBRARIES.entries()) {
    const delays = joins.map((join) => join[index]);
    t.diagnostic(
      `${library}: median ${median(delays).toFixed(2)} s of ${delays.map((delay) => delay.toFixed(2))}`,
    );
  }
});
