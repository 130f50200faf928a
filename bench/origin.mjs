// Times ingest, start-up and repair on three real origins, whose disks are under $TMPDIR, and an edge's playlist
// of the whole window. That needs h2load, from nghttp2-client.
//
//   node bench/origin.mjs [--channels 51] [--window 300] [--scale 1] [--seconds 20]
//
// The first channel has segments of `scale` times the full size, and the others of a hundredth. Every channel
// first gets `window` segments of each rendition as fast as they are taken. Then all publish at the same
// instant every 2 s, which is the worst case.
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { Workspace, until } from "../tests/end_to_end/support/process.mjs";

const LADDER = [0.4, 0.8, 1.6, 3, 5, 8];
const LISTED = 6;
const CHANNELS_FILLED_AT_ONCE = 51;

const text = /** @type {const} */ ({ type: "string" });
const { values } = parseArgs({ options: { channels: text, window: text, scale: text, seconds: text } });
const channels = [...Array(Number(values.channels ?? 51)).keys()];
const window = Number(values.window ?? 300);
const scale = Number(values.scale ?? 1);
const rounds = Number(values.seconds ?? 20) / 2;

const workspace = new Workspace(mkdtempSync(join(tmpdir(), "tidewave-origin-bench-")));
const cluster = await Cluster.create(workspace, { shields: 1, edges: 1 });
const windows = `[channels]\nrewind_window = "${2 * window}s"\nretention = "${2 * window}s"\n`;
writeFileSync(cluster.config, readFileSync(cluster.config, "utf8").replace("[channels]\n", windows));
const { origins } = cluster;
const agent = new Agent({ keepAlive: true, maxFreeSockets: 10_000 });
const noise = randomBytes(2_000_000);

/**
 * Cheaper than fetch(), which would be the bottleneck.
 * @param {string} url
 * @param {Buffer | string} [body]
 * @returns {Promise<string>}
 */
function call(url, body) {
  const headers = { authorization: `Bearer ${cluster.token}` };
  return new Promise((resolve, reject) => {
    const outgoing = request(url, { agent, headers, method: body ? "PUT" : "GET" }, (reply) => {
      let answer = "";
      reply.on("data", (part) => (answer += part));
      reply.on("end", () => (Number(reply.statusCode) < 300 ? resolve(answer) : reject(new Error(answer))));
    });
    outgoing.on("error", reject).end(body);
  });
}

/**
 * Gives the milliseconds that the segment and its playlist took.
 * @param {number} channel
 * @param {number} rung
 * @param {number} number
 */
async function publish(channel, rung, number) {
  const base = `${origins[0].url}/ingest/c${channel}`;
  const size = LADDER[rung] * 250_000 * (channel === 0 ? scale : 0.01);
  const segment = Buffer.concat([Buffer.from(`${channel}/${rung}/${number} `), noise], size);
  const first = Math.max(0, number + 1 - LISTED);
  let playlist = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
  for (let listed = first; listed <= number; listed++) playlist += `#EXTINF:2,\n${rung}-${listed}.ts\n`;
  const begun = performance.now();
  await call(`${base}/${rung}-${number}.ts`, segment);
  await call(`${base}/${rung}.m3u8`, playlist);
  return performance.now() - begun;
}

/**
 * @param {number[]} some Channels.
 * @param {number} number
 */
const publishRound = (some, number) =>
  Promise.all(some.flatMap((channel) => LADDER.map((_, rung) => publish(channel, rung, number))));

/** @param {number} begun */
const secondsSince = (begun) => (performance.now() - begun) / 1000;
/**
 * @param {string} name
 * @param {number} value
 */
const show = (name, value) => console.log(name, Number(value.toPrecision(3)));

/**
 * @param {import("../tests/end_to_end/support/cluster.mjs").Node} node
 * @param {string} file
 */
const procFile = (node, file) => readFileSync(`/proc/${node.child?.process.pid}/${file}`, "utf8");

function cpuSeconds(nodes = origins) {
  const fields = nodes.map((node) => procFile(node, "stat").split(" "));
  return fields.map((field) => (Number(field[13]) + Number(field[14])) / 100);
}

async function fillWindow() {
  const master = LADDER.map((rate, rung) => `#EXT-X-STREAM-INF:BANDWIDTH=${rate * 1e6}\n${rung}.m3u8\n`).join(
    "",
  );
  for (const channel of channels)
    await call(`${origins[0].url}/ingest/c${channel}/master.m3u8`, `#EXTM3U\n${master}`);
  const begun = performance.now();
  for (let number = 0; number < window; number++) {
    for (let at = 0; at < channels.length; at += CHANNELS_FILLED_AT_ONCE) {
      await publishRound(channels.slice(at, at + CHANNELS_FILLED_AT_ONCE), number);
    }
  }
  show("segments_per_second_at_most", (window * channels.length * LADDER.length) / secondsSince(begun));
}

async function timeIngest() {
  const before = cpuSeconds();
  const begun = performance.now();
  const delays = [];
  for (let round = 0; round < rounds; round++) {
    const [times] = await Promise.all([publishRound(channels, window + round), sleep(2000)]);
    delays.push(...times);
  }
  delays.sort((a, b) => a - b);
  show("publish_ms_p50", delays[delays.length >> 1]);
  show("publish_ms_p99", delays[Math.floor(delays.length * 0.99)]);
  show(
    "busiest_origin_cores",
    Math.max(...cpuSeconds().map((now, at) => now - before[at])) / secondsSince(begun),
  );
  const memory = origins.map((origin) => /VmRSS:\s*(\d+)/.exec(procFile(origin, "status")));
  show("largest_origin_mb", Math.max(...memory.map((match) => Number(match?.[1]))) / 1000);
  show("campaigns", await cluster.metric("tidewave_origin_campaigns_total"));
}

/** Gives the edge's processor time for each request, while the stream goes on. */
async function timePlaylist() {
  const caches = [...cluster.shields, ...cluster.edges];
  await Promise.all(caches.map((node) => node.restart()));
  const master = `${cluster.edges[0].url}/live/c0/rewind.m3u8`;
  await until("the master playlist", () => call(master));
  const url = new URL((await call(master)).split("\n").filter((line) => /^[^#]/.test(line))[0], master).href;
  const playlist = await call(url);
  show("playlist_segments", playlist.split("#EXTINF").length - 1);
  show("playlist_kb", playlist.length / 1000);
  let number = window + rounds;
  for (const encoding of ["identity", "gzip"]) {
    const before = cpuSeconds(cluster.edges)[0];
    const load = workspace.start(["h2load", "--h1", "-c50", "-D4", `-Haccept-encoding: ${encoding}`, url]);
    for (let round = 0; round < 2; round++)
      await Promise.all([publishRound(channels, number++), sleep(2000)]);
    const served = /(\d+) 2xx, 0 3xx, 0 4xx, 0 5xx/.exec(await load.finished());
    if (!served) throw new Error("the edge refused a playlist");
    show(
      `playlist_${encoding}_microseconds`,
      (1e6 * (cpuSeconds(cluster.edges)[0] - before)) / Number(served[1]),
    );
  }
  await Promise.all(caches.map((node) => node.kill()));
}

/** @param {boolean} empty */
async function timeReturn(empty) {
  const origin = origins[2];
  const folder = origin.entry.data_dir ?? "";
  await origin.kill();
  if (empty) rmSync(folder, { recursive: true });
  const begun = performance.now();
  await origin.restart();
  show(empty ? "start_empty_seconds" : "start_seconds", secondsSince(begun));
  if (!empty) return;
  const metric = (/** @type {string} */ name) => origin.metric(`tidewave_origin_${name}`);
  await until(
    "the repair",
    async () => (await metric("stored_bytes")) > 0 && (await metric("copies_missing")) === 0,
    600,
  );
  show("repair_seconds", secondsSince(begun));
  show("repaired_objects", readdirSync(join(folder, "objects")).length);
  show("journal_mb", statSync(join(folder, "journal")).size / 1e6);
}

try {
  await Promise.all(origins.map((origin) => origin.restart()));
  await fillWindow();
  await timeIngest();
  await timePlaylist();
  await timeReturn(false);
  await timeReturn(true);
} finally {
  agent.destroy();
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  rmSync(workspace.folder, { recursive: true });
}
