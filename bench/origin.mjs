// Times ingest, start-up and repair on three real origins, whose disks are under $TMPDIR, and an edge's playlist
// of the whole window. That needs h2load, from nghttp2-client.
//
//   node bench/origin.mjs [--channels 51] [--window 300] [--scale 1] [--seconds 20] [--port 19500]
//
// The first channel has segments of `scale` times the full size, and the others of a hundredth. Every channel
// first gets `window` segments of each rendition as fast as they are taken. Then all publish at the same
// instant every 2 s, which is the worst case.
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";

/** @typedef {{role: string, url: string, admin_url: string, command: string[], data_dir: string}} Origin */

const TIDEWAVE = process.env.TIDEWAVE ?? new URL("../build/tidewave", import.meta.url).pathname;
const LADDER = [0.4, 0.8, 1.6, 3, 5, 8];
const LISTED = 6;
const CHANNELS_FILLED_AT_ONCE = 51;

const text = /** @type {const} */ ({ type: "string" });
const { values } = parseArgs({ options: { channels: text, window: text, scale: text, seconds: text, port: text } });
const channels = [...Array(Number(values.channels ?? 51)).keys()];
const window = Number(values.window ?? 300);
const scale = Number(values.scale ?? 1);
const rounds = Number(values.seconds ?? 20) / 2;

const folder = mkdtempSync(join(tmpdir(), "tidewave-origin-bench-"));
const port = values.port ?? 19500;
execFileSync(TIDEWAVE, `init --dir ${folder} --origins 3 --shields 1 --edges 1 --base-port ${port}`.split(" "));
const settings = join(folder, "cluster.toml");
const windows = `[channels]\nrewind_window = "${2 * window}s"\nretention = "${2 * window}s"\n`;
writeFileSync(settings, readFileSync(settings, "utf8").replace("[channels]\n", windows));
/** @type {{ingest_token: string, nodes: Origin[]}} */
const cluster = JSON.parse(readFileSync(join(folder, "nodes.json"), "utf8"));
const origins = cluster.nodes.filter((node) => node.role === "origin");
const agent = new Agent({ keepAlive: true, maxFreeSockets: 10_000 });
const noise = randomBytes(2_000_000);

/** @param {Origin} origin */
const launch = (origin) => spawn(origin.command[0], origin.command.slice(1), { stdio: "ignore" });
const processes = origins.map(launch);

/**
 * @param {string} url
 * @param {Buffer | string} [body]
 * @returns {Promise<string>}
 */
function call(url, body) {
  const headers = { authorization: `Bearer ${cluster.ingest_token}` };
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

/**
 * @param {Origin} origin
 * @param {string} name
 */
async function metric(origin, name) {
  const page = await call(`${origin.admin_url}/metrics`);
  return Number(new RegExp(`^tidewave_origin_${name} (.*)$`, "m").exec(page)?.[1]);
}

/** @param {() => Promise<unknown>} attempt Fails or gives false until it is done. */
async function waitFor(attempt) {
  while ((await attempt().catch(() => false)) === false) {
    if (processes.some((child) => !child.killed && (child.exitCode ?? child.signalCode) !== null)) {
      throw new Error("a node ended by itself");
    }
    await sleep(10);
  }
}

/** @param {Origin} origin */
const ready = (origin) => waitFor(() => call(`${origin.admin_url}/readyz`));
/** @param {number} begun */
const secondsSince = (begun) => (performance.now() - begun) / 1000;
/**
 * @param {string} name
 * @param {number} value
 */
const show = (name, value) => console.log(name, Number(value.toPrecision(3)));

function cpuSeconds() {
  const fields = processes.map((child) => readFileSync(`/proc/${child.pid}/stat`, "utf8").split(" "));
  return fields.map((field) => (Number(field[13]) + Number(field[14])) / 100);
}

async function fillWindow() {
  const master = LADDER.map((rate, rung) => `#EXT-X-STREAM-INF:BANDWIDTH=${rate * 1e6}\n${rung}.m3u8\n`).join("");
  for (const channel of channels) await call(`${origins[0].url}/ingest/c${channel}/master.m3u8`, `#EXTM3U\n${master}`);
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
  show("busiest_origin_cores", Math.max(...cpuSeconds().map((now, at) => now - before[at])) / secondsSince(begun));
  const memory = processes.map((child) => /VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${child.pid}/status`, "utf8")));
  show("largest_origin_mb", Math.max(...memory.map((match) => Number(match?.[1]))) / 1000);
  show("campaigns", (await Promise.all(origins.map((origin) => metric(origin, "campaigns_total")))).reduce((a, b) => a + b));
}

/** Gives the edge's processor time for each request, while the stream goes on. */
async function timePlaylist() {
  const [shield, edge] = ["shield", "edge"].flatMap((role) => cluster.nodes.filter((node) => node.role === role));
  const at = processes.push(launch(shield), launch(edge)) - 1;
  await Promise.all([shield, edge].map(ready));
  const master = `${edge.url}/live/c0/rewind.m3u8`;
  await waitFor(() => call(master));
  const url = new URL((await call(master)).split("\n").filter((line) => /^[^#]/.test(line))[0], master).href;
  const playlist = await call(url);
  show("playlist_segments", playlist.split("#EXTINF").length - 1);
  show("playlist_kb", playlist.length / 1000);
  let number = window + rounds;
  for (const encoding of ["identity", "gzip"]) {
    const before = cpuSeconds()[at];
    const load = promisify(execFile)("h2load", ["--h1", "-c50", "-D4", `-Haccept-encoding: ${encoding}`, url]);
    for (let round = 0; round < 2; round++) await Promise.all([publishRound(channels, number++), sleep(2000)]);
    const served = /(\d+) 2xx, 0 3xx, 0 4xx, 0 5xx/.exec((await load).stdout);
    if (!served) throw new Error("the edge refused a playlist");
    show(`playlist_${encoding}_microseconds`, (1e6 * (cpuSeconds()[at] - before)) / Number(served[1]));
  }
  await Promise.all([at - 1, at].map(stop));
}

/** @param {number} at */
async function stop(at) {
  if (processes[at].kill("SIGKILL")) await once(processes[at], "exit");
}

/** @param {boolean} empty */
async function timeReturn(empty) {
  const origin = origins[2];
  await stop(2);
  if (empty) rmSync(origin.data_dir, { recursive: true });
  const begun = performance.now();
  processes[2] = launch(origin);
  await ready(origin);
  show(empty ? "start_empty_seconds" : "start_seconds", secondsSince(begun));
  if (!empty) return;
  await waitFor(async () => (await metric(origin, "stored_bytes")) > 0 && (await metric(origin, "copies_missing")) === 0);
  show("repair_seconds", secondsSince(begun));
  show("repaired_objects", readdirSync(join(origin.data_dir, "objects")).length);
  show("journal_mb", statSync(join(origin.data_dir, "journal")).size / 1e6);
}

try {
  await Promise.all(origins.map(ready));
  await fillWindow();
  await timeIngest();
  await timePlaylist();
  await timeReturn(false);
  await timeReturn(true);
} finally {
  agent.destroy();
  await Promise.all(processes.map((_, at) => stop(at)));
  rmSync(folder, { recursive: true });
}
