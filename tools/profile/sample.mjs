// Records, once a second, what one machine of a rehearsal does with its time. See docs/rehearsal.md.
// Usage: node sample.mjs CLUSTER_TOML SECONDS > HOST.samples
import { readFileSync, readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const READY_POLL_MS = 50;
const METRICS_EVERY_S = 5;
// The histograms that time a segment's way, and the counters that explain them.
const KEPT_METRICS =
  /^tidewave_(\w+_seconds_(bucket|sum)|cache_(hedges|retries|upstream_requests)_total|edge_(refused|waits|tls_handshakes)_total|router_refused_total)/;

/** A process may end between two reads. @param {string} path */
function read(path) {
  try {
    return readFileSync(path, "latin1");
  } catch {
    return "";
  }
}

/** @param {string} text */
const numbers = (text) => text.trim().split(/\s+/).map(Number);

/** @param {object} record */
const write = (record) => console.log(JSON.stringify({ at: Date.now() / 1000, ...record }));

/** The admin URL of each node, from a file that `tidewave init` wrote. @param {string} file */
function adminUrls(file) {
  /** @type {Map<string, string>} */
  const urls = new Map();
  for (const table of readFileSync(file, "utf8").split("[[node]]").slice(1)) {
    /** @param {string} key */
    const value = (key) => table.match(new RegExp(`^${key} = "?([^"\\n]+)`, "m"))?.[1];
    urls.set(value("name") ?? "", `http://${value("admin_listen") ?? "127.0.0.1"}:${value("admin_port")}`);
  }
  return urls;
}

/** A node's name, or the part of the rehearsal, if the process is one of ours. @param {string} pid */
function nameOf(pid) {
  const [program, command, ...rest] = read(`/proc/${pid}/cmdline`).split("\0");
  if (!/(^|\/)tidewave(-tools)?$/.test(program)) return undefined;
  if (command === "rehearse") return rest[0];
  return rest.includes("--name") ? rest[rest.indexOf("--name") + 1] : undefined;
}

/**
 * Milliseconds so far: in the program, in the kernel, waiting for a core, and run by the first thread.
 * @param {string} pid
 */
function timesOf(pid) {
  const stat = read(`/proc/${pid}/stat`);
  if (!stat) return undefined;
  const fields = numbers(stat.slice(stat.lastIndexOf(")") + 4));
  let threads;
  try {
    threads = readdirSync(`/proc/${pid}/task`);
  } catch {
    return undefined;
  }
  const scheduled = threads.map((thread) => numbers(read(`/proc/${pid}/task/${thread}/schedstat`)));
  const waited = scheduled.reduce((sum, [, wait]) => sum + (wait ?? 0), 0);
  const busiest = Math.max(...scheduled.map(([ran]) => ran));
  return [fields[10] * 10, fields[11] * 10, Math.round(waited / 1e6), Math.round(busiest / 1e6)];
}

/** @param {string} url @param {number} timeoutMs */
const get = (url, timeoutMs) => fetch(url, { signal: AbortSignal.timeout(timeoutMs) }).catch(() => undefined);

/** Notes when a node that has just started is first ready. @param {string} name @param {string} pid */
async function watchStart(name, pid) {
  const stat = read(`/proc/${pid}/stat`);
  const age = numbers(read("/proc/uptime"))[0] - numbers(stat.slice(stat.lastIndexOf(")") + 4))[18] / 100;
  const started = Date.now() / 1000 - age;
  while (nameOf(pid) === name) {
    const reply = await get(`${urls.get(name)}/readyz`, 2000);
    await reply?.arrayBuffer().catch(() => {});
    if (reply?.ok) return write({ ready: name, started });
    await sleep(READY_POLL_MS);
  }
}

/** @param {string} name @param {string} pid */
async function scrape(name, pid) {
  const text = await (await get(`${urls.get(name)}/metrics`, 2000))?.text().catch(() => "");
  if (!text) return;
  const lines = text.split("\n").filter((line) => KEPT_METRICS.test(line) && !/channel=|isp=/.test(line));
  const pairs = lines.map((line) => line.slice("tidewave_".length).split(" "));
  write({ node: name, pid, metrics: Object.fromEntries(pairs.map(([key, value]) => [key, Number(value)])) });
}

function machine() {
  const cards = read("/proc/net/dev")
    .split("\n")
    .slice(2, -1)
    .map((line) => line.split(":"))
    .map(([card, counts]) => [card.trim(), [0, 1, 8, 9, 11].map((column) => numbers(counts)[column])]);
  const [names, values] = read("/proc/net/snmp")
    .split("\n")
    .filter((line) => line.startsWith("Tcp:"))
    .map((line) => line.split(" "));
  return {
    cpu: numbers(read("/proc/stat").split("\n")[0].slice(3)).slice(0, 8),
    cards: Object.fromEntries(cards),
    resent: Number(values[names.indexOf("RetransSegs")]),
  };
}

const [config, seconds] = process.argv.slice(2);
if (!config || !(Number(seconds) > 0)) {
  console.error("Usage: node sample.mjs CLUSTER_TOML SECONDS > HOST.samples");
  process.exit(2);
}
const urls = adminUrls(config);
const models = read("/proc/cpuinfo").match(/^model name.*$/gm) ?? [];
write({ processor: models[0]?.split(": ")[1], cores: models.length });

const allPids = () => readdirSync("/proc").filter((entry) => /^\d+$/.test(entry));

const known = new Set();
/** @param {string} name @param {string} pid */
function notice(name, pid) {
  if (!urls.has(name) || known.has(pid)) return;
  known.add(pid);
  watchStart(name, pid);
}

// A node is ready in under a second, so it must be noticed between two samples.
let sampled = new Set(allPids());
setInterval(() => {
  for (const pid of allPids()) if (!sampled.has(pid) && !known.has(pid)) notice(nameOf(pid) ?? "", pid);
}, READY_POLL_MS);

let scrapedRound = 0;
for (let second = 0; second < Number(seconds); ++second) {
  await sleep(1000 - (Date.now() % 1000));
  const round = Math.floor(Date.now() / 1000 / METRICS_EVERY_S);
  const processes = [];
  sampled = new Set(allPids());
  for (const pid of sampled) {
    const name = nameOf(pid);
    const times = name && timesOf(pid);
    if (!name || !times) continue;
    processes.push([name, Number(pid), ...times]);
    if (!urls.has(name)) continue;
    notice(name, pid);
    if (round !== scrapedRound) scrape(name, pid);
  }
  scrapedRound = round;
  write({ ...machine(), processes });
}
process.stdout.write("", () => process.exit(0));
