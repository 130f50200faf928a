// Measures the archive on real nodes, whose folders are under $TMPDIR.
//
//   node bench/archive.mjs nodes [--long 16] [--channels 256] [--hours 4]
//     Memory, start time and longest pause of each role, with so many channels of six renditions and tiny segments.
//   node bench/archive.mjs site [--edges 30] [--viewers 13000] [--long 4] [--hours 4] [--bytes 10000]
//     Viewers start over at random points of one rendition, beside 300 who watch live. Each edge can hold a tenth of
//     the windows. It times them with cold caches, with warm ones, and after an edge has died.
//   node bench/archive.mjs disk [--hours 1] [--bytes 1000000] [--tls 1] [--cold 1]
//     One edge serves segments from `cache_dir`, and then nginx from its cache, three times. It needs nginx and h2load.
//     With --cold, each pass finds none of the files in the kernel's memory.
//   node bench/archive.mjs origin [--long 2] [--hours 4]
//     How long an origin takes to be ready and to be repaired, after a restart and on an empty folder.
import { execSync } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { connect } from "node:net";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { Packager } from "../tests/end_to_end/support/packager.mjs";
import { ROOT, Workspace, until } from "../tests/end_to_end/support/process.mjs";
import { Publisher } from "./publisher.mjs";

/** @typedef {import("../tests/end_to_end/support/cluster.mjs").Node} Node */

const DEFAULTS = {
  nodes: { long: 16, channels: 256, hours: 4, bytes: 48, edges: 1, viewers: 0, renditions: 6 },
  site: { long: 4, channels: 0, hours: 4, bytes: 10_000, edges: 30, viewers: 13_000, renditions: 1 },
  disk: { long: 1, channels: 0, hours: 1, bytes: 1_000_000, edges: 1, viewers: 0, renditions: 1 },
  origin: { long: 2, channels: 0, hours: 4, bytes: 48, edges: 1, viewers: 0, renditions: 6 },
};
const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: Object.fromEntries(
    [...Object.keys(DEFAULTS.nodes), "tls", "cold"].map((name) => [name, { type: "string" }]),
  ),
});
const mode = /** @type {keyof typeof DEFAULTS} */ (positionals[0]);
if (!(mode in DEFAULTS)) throw new Error("say nodes, site, disk or origin");
const size = {
  tls: 0,
  cold: 0,
  ...DEFAULTS[mode],
  ...Object.fromEntries(Object.entries(values).map(([name, value]) => [name, Number(value)])),
};
const WINDOW = Math.round(size.hours * 1800);
const KICK_OFF = Math.floor(Date.now() / 1000) - 2 * WINDOW;
const range = (/** @type {number} */ count) => [...Array(count).keys()];
const now = () => performance.now();

const workspace = new Workspace(mkdtempSync(join(tmpdir(), "tidewave-archive-bench-")));
const cluster = await Cluster.create(workspace, { edges: size.edges, init: size.tls ? ["--tls"] : [] });
const publisher = new Publisher({ url: cluster.origins[0].url, token: cluster.token });

/** @param {string} table @param {string} lines */
const set = (table, lines) =>
  writeFileSync(
    cluster.config,
    readFileSync(cluster.config, "utf8").replace(`\n[${table}]\n`, `$&${lines}\n`),
  );

class Channel {
  next = 0;
  /** @type {string[]} What playlists call the first rendition's segments. */
  names = [];

  /** @param {number} nth */
  constructor(nth) {
    this.name = `c${nth}`;
    this.packager = new Packager(
      (file, body) =>
        until(
          file,
          async () => (
            await publisher.call(`${cluster.origins[0].url}/ingest/${this.name}@main.1/${file}`, body),
            true
          ),
        ),
      {
        listed: 32,
        file: (rendition, number) => `${rendition}-${number}.ts`,
        tags: (_, number) => [
          `#EXT-X-PROGRAM-DATE-TIME:${new Date((KICK_OFF + 2 * number) * 1000).toISOString()}`,
        ],
      },
    );
  }

  /** One playlist lists them all. @param {number} count */
  async publish(count) {
    const renditions = range(size.renditions).map(String);
    if (this.next === 0)
      await this.packager.putMaster(
        Object.fromEntries(renditions.map((name, nth) => [name, (nth + 4) * 1e6])),
      );
    const numbers = range(count).map(() => this.next++);
    const upload = (/** @type {string} */ rendition, /** @type {number} */ number) => {
      const bytes = Buffer.alloc(size.bytes, `${this.name}/${rendition}/${number} `);
      if (rendition === "0") this.names[number] = `0-${number}-${checksum(bytes)}.ts`;
      return this.packager.putSegment(rendition, number, bytes);
    };
    await Promise.all(renditions.flatMap((rendition) => numbers.map((number) => upload(rendition, number))));
    await Promise.all(renditions.map((rendition) => this.packager.putPlaylist(rendition, this.next - 1)));
  }

  /** @param {number} count */
  async fill(count) {
    while (this.next < count) await this.publish(this.next === 0 ? 1 : 30);
  }

  async goLive() {
    await sleep(2000 * Math.random());
    for (;;) await Promise.all([this.publish(1), sleep(2000)]);
  }
}

/** @param {Buffer} bytes */
const checksum = (bytes) => createHash("sha256").update(bytes).digest("hex").slice(0, 16);

/** One connection with one request at a time. node:http would be the bottleneck. */
class Connection {
  /** @type {(body: Buffer | undefined) => void} */
  #answer = () => {};

  /** @param {Node} node */
  constructor(node) {
    /** @type {Buffer[]} */
    let parts = [];
    let [missing, isOk] = [0, false];
    this.socket = connect(Number(new URL(node.url).port), "127.0.0.1");
    this.socket.on("error", () => {}).on("close", () => this.#answer(undefined));
    this.socket.on("data", (/** @type {Buffer} */ part) => {
      if (parts.length === 0) {
        const head = part.toString("latin1", 0, part.indexOf("\r\n\r\n") + 4);
        [missing, isOk] = [Number(/content-length: (\d+)/i.exec(head)?.[1]), head.startsWith("HTTP/1.1 200")];
        part = part.subarray(head.length);
      }
      parts.push(part);
      if ((missing -= part.length) > 0) return;
      this.#answer(isOk ? (parts.length === 1 ? part : Buffer.concat(parts)) : undefined);
      parts = [];
    });
  }

  /** @param {string} target @returns {Promise<Buffer | undefined>} None for any failure. */
  get(target) {
    if (this.socket.destroyed) return Promise.resolve(undefined);
    this.socket.write(`GET ${target} HTTP/1.1\r\nHost: edge\r\n\r\n`);
    return new Promise((resolve) => (this.#answer = resolve));
  }
}

/** @param {Connection} connection @param {Channel} channel @param {string} query */
async function joinSession(connection, channel, query) {
  const master = await connection.get(`/live/${channel.name}/master.m3u8${query}`);
  return master && `/live/${channel.name}/${/^s\/.*/m.exec(master.toString())}`;
}

class Tally {
  /** @type {number[]} */
  waits = [];
  stalls = 0;
  failures = 0;
  viewers = 0;
  refused = 0;

  take() {
    const waits = Float64Array.from(this.waits).sort();
    const at = (/** @type {number} */ share) => waits[Math.floor(share * (waits.length - 1))]?.toFixed(0);
    const text = `${this.viewers} viewers, ${this.refused} refusals, ${this.stalls} stalls, ${this.failures} failed requests, ${waits.length} segments in ms: median ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)}`;
    Object.assign(this, { waits: [], stalls: 0, failures: 0, refused: 0 });
    return text;
  }
}

/**
 * Buffers 6 s. It loads its playlist whole, and then as a delta with each segment. It changes edge after a failure.
 * @param {number} nth
 * @param {Channel} channel
 * @param {number | undefined} from Its first number. None: it watches live.
 * @param {Tally} tally
 */
async function watch(nth, channel, from, tally) {
  const nextEdge = () => new Connection(cluster.edges[nth++ % cluster.edges.length]);
  let [connection, playlist] = [nextEdge(), /** @type {string | undefined} */ (undefined)];
  while (
    !(playlist = await joinSession(
      connection,
      channel,
      from === undefined ? "?stay" : `?stay&start=${KICK_OFF + 2 * from}`,
    ))
  ) {
    tally.refused++;
    await sleep(3000);
    connection = nextEdge();
  }
  tally.viewers++;
  const get = async (/** @type {string} */ target) => {
    for (
      ;
      ;
      tally.failures++,
        connection.socket.destroy(),
        nth = Math.floor(1e6 * Math.random()),
        connection = nextEdge()
    ) {
      const body = await connection.get(target);
      if (body) return body;
    }
  };
  await get(playlist);
  let playsUntil = Infinity;
  for (let number = from ?? channel.next - 4; ; number++) {
    const began = now();
    await get(`${playlist}?_HLS_skip=YES${from === undefined ? `&_HLS_msn=${number}` : ""}`);
    const listed = from === undefined ? now() : began;
    const name = channel.names[number];
    if (!name.includes(checksum(await get(playlist.replace(/[^/]*$/, name)))))
      throw new Error(`wrong bytes for ${name}`);
    tally.waits.push(now() - listed);
    if (now() > playsUntil) tally.stalls++;
    playsUntil = (playsUntil === Infinity ? now() : Math.max(playsUntil, now())) + 2000;
    await sleep(Math.max(0, playsUntil - 4000 - now()));
  }
}

/** @param {Node[]} nodes @param {string} name @param {string} [label] */
const total = async (nodes, name, label) =>
  (await Promise.all(nodes.map((node) => node.metric(`tidewave_${name}`, label)))).reduce(
    (sum, each) => sum + each,
  );

/** @param {number | undefined} pid */
function cpuSeconds(pid) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) / 100;
}

/** @param {Node} node */
const megabytes = (node) =>
  Math.round(
    Number(/VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${node.child?.process.pid}/status`, "utf8"))?.[1]) /
      1000,
  );

/** @param {Channel[]} channels */
async function measureSite(channels) {
  const [live, behind] = [new Tally(), new Tally()];
  const survivors = cluster.edges.slice(1);
  const busy = () =>
    survivors.reduce((sum, edge) => sum + cpuSeconds(edge.child?.process.pid), 0) / survivors.length;
  const phase = async (/** @type {string} */ name, seconds = 20) => {
    const [before, cpu] = [await total(cluster.shields, "cache_served_bytes_total"), busy()];
    await sleep(1000 * seconds);
    const fetched = ((await total(cluster.shields, "cache_served_bytes_total")) - before) / size.bytes;
    const hits = 100 - (100 * fetched) / (behind.waits.length + live.waits.length);
    console.log(
      `${name}: ${hits.toFixed(2)}% hits in the site; an edge has ${((busy() - cpu) / seconds).toFixed(2)} cores and ${megabytes(survivors[0])} MB`,
    );
    console.log(`  start-over: ${behind.take()}\n  live: ${live.take()}`);
  };
  for (const nth of range(300))
    sleep(nth * 7).then(() => watch(nth, channels[nth % channels.length], undefined, live));
  await phase("live viewers alone", 10);
  for (const nth of range(size.viewers)) {
    const [channel, from] = [
      channels[Math.floor(Math.random() * channels.length)],
      Math.floor(Math.random() * WINDOW),
    ];
    sleep((60_000 * nth) / size.viewers).then(() => watch(nth, channel, from, behind));
  }
  await phase("arriving, with cold caches", 65);
  await phase("warming");
  await phase("warm");
  await cluster.edges[0].kill();
  await phase("an edge has died");
  await phase("and later");
}

async function measureNodes() {
  await sleep(20_000);
  for (const node of [cluster.edges[0], cluster.shields[0], cluster.origins[2]]) {
    const connection = new Connection(node);
    let pause = 0;
    for (const end = now() + 12_000; now() < end && node.entry.role === "edge"; await sleep(2)) {
      const began = now();
      await connection.get("/");
      pause = Math.max(pause, now() - began);
    }
    if (pause > 0) console.log(`${node.name}: longest pause ${pause.toFixed(0)} ms`);
    const running = megabytes(node);
    await node.kill();
    const began = now();
    node.start();
    while (!(await node.isReady().catch(() => false))) await sleep(10);
    console.log(
      `${node.name}: ${running} MB; ready ${((now() - began) / 1000).toFixed(2)} s after a restart, with ${megabytes(node)} MB`,
    );
    if (node.entry.role !== "origin") continue;
    await until("its check", async () => (await node.metric("tidewave_origin_copies_missing")) === 0, 3600);
    console.log(
      `${node.name}: has checked its files after ${((now() - began) / 1000).toFixed(0)} s, with ${megabytes(node)} MB`,
    );
  }
}

/** @param {"whole" | "empty"} folder */
async function restartOrigin(folder) {
  const origin = cluster.origins[2];
  await origin.kill();
  if (folder === "empty") await rm(String(origin.entry.data_dir), { recursive: true });
  const began = now();
  const elapsed = () => `${((now() - began) / 1000).toFixed(2)} s`;
  origin.start();
  while (!(await origin.isReady().catch(() => false))) await sleep(10);
  const ready = elapsed();
  await until("its repair", async () => (await origin.metric("tidewave_origin_copies_missing")) === 0, 3600);
  const repaired = elapsed();
  const fetched = await origin.metric("tidewave_origin_copies_repaired_total");
  console.log(`${folder} folder: ready in ${ready}, repaired in ${repaired}, with ${fetched} files fetched`);
}

async function measureOrigin() {
  await restartOrigin("whole");
  await restartOrigin("empty");
}

/** @param {Channel[]} channels */
async function measureDisk([channel]) {
  const [edge] = cluster.edges;
  const playlist = String(await joinSession(new Connection(edge), channel, "?start=0"));
  const folder = workspace.path("nginx");
  mkdirSync(folder);
  const port = Number(new URL(edge.url).port) + 1000;
  /** @type {Record<string, string | number>} */
  const blanks = {
    USER: userInfo().username,
    CORES: 1,
    RUN_DIR: folder,
    SENDFILE: "on",
    NODELAY: "on",
    FIRST_READ: "4k",
    PORT: port,
    TLS_PORT: port + 1,
    TLS_BUFFER: "64k",
    CERT_AND_KEY: `${folder}/edge.pem`,
    SEND_BUFFER: "",
    ORIGIN_PORT: new URL(edge.url).port,
  };
  const template = readFileSync(join(ROOT, "bench/nginx.conf"), "utf8").replace(
    "max_size=1g",
    "max_size=1000g",
  );
  const pem = `-keyout ${blanks.CERT_AND_KEY} -out ${blanks.CERT_AND_KEY}`;
  execSync(`openssl req -x509 -newkey ec -pkeyopt group:P-256 -nodes -subj /CN=edge ${pem}`, { stdio: "ignore" });
  writeFileSync(
    `${folder}/nginx.conf`,
    template.replace(/@(\w+)@/g, (_, name) => `${blanks[name]}`),
  );
  const nginx = workspace.start([
    "nginx",
    "-e",
    "stderr",
    "-g",
    "master_process off;",
    "-c",
    `${folder}/nginx.conf`,
  ]);
  await until("nginx", () => once(connect(port, "127.0.0.1").unref(), "connect"));
  const servers = [
    { name: "tidewave", url: size.tls ? edge.entry.tls_url : edge.url, pid: edge.child?.process.pid },
    { name: "nginx", url: size.tls ? `https://127.0.0.1:${port + 1}` : `http://127.0.0.1:${port}`, pid: nginx.process.pid },
  ];
  // The first pass fills the caches. Each client has segments of its own, so that none is served from memory.
  for (const pass of range(4)) {
    for (const { name, url, pid } of servers) {
      if (size.cold)
        execSync(
          `sync -f .; find nginx cluster/cache -type f -exec dd if={} iflag=nocache count=0 status=none ';'`,
          { cwd: workspace.folder },
        );
      const [began, cpu] = [now(), cpuSeconds(pid)];
      const outputs = range(8).map((client) => {
        const own = channel.names.slice(0, WINDOW).filter((_, number) => number % 8 === client);
        writeFileSync(
          `${folder}/${client}`,
          own.map((file) => url + playlist.replace(/[^/]*$/, file)).join("\n"),
        );
        return workspace
          .start(["h2load", "--h1", "-n", `${own.length}`, "-i", `${folder}/${client}`])
          .finished();
      });
      for (const output of await Promise.all(outputs))
        if (!output.includes(" 0 failed")) throw new Error(output);
      const gigabits = (8 * WINDOW * size.bytes) / 1e9;
      const [rate, perCore] = [gigabits / ((now() - began) / 1000), gigabits / (cpuSeconds(pid) - cpu)];
      if (pass > 0)
        console.log(`${name}: ${rate.toFixed(1)} Gbit/s, and ${perCore.toFixed(1)} for each core used`);
    }
  }
  console.log(`${await edge.metric("tidewave_cache_disk_hits_total")} segments came from the edge's disk`);
  await nginx.stop();
}

set("channels", `rewind_window = "${2 * WINDOW}s"`);
if (mode !== "nodes") {
  const share = Math.ceil((size.long * WINDOW * size.bytes) / (mode === "site" ? 10 : 0.5) / 2 ** 20);
  set(
    "edge",
    `cache_dir = "cache"\ncache_disk = "${share} MiB"\ncache_memory = "${Math.ceil((32 * size.bytes) / 2 ** 20)} MiB"`,
  );
  set("origin", 'scrub_rate = "1 MiB"');
}
try {
  for (const node of cluster.nodes) node.start();
  await Promise.all(cluster.nodes.map((node) => node.ready()));
  const channels = range(Math.max(size.long, size.channels)).map((nth) => new Channel(nth));
  await Promise.all(channels.slice(0, size.long).map((channel) => channel.fill(WINDOW)));
  for (const channel of channels.slice(size.long)) await channel.fill(150);
  for (const channel of channels) channel.goLive();
  await sleep(4000);
  await { nodes: measureNodes, site: measureSite, disk: measureDisk, origin: measureOrigin }[mode](channels);
} finally {
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  rmSync(workspace.folder, { recursive: true });
}
process.exit(0);
