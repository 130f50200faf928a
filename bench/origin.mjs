// Times ingest, start-up and repair on three real origins, whose disks are under $TMPDIR, and an edge's playlist
// of the whole window. That needs h2load, from nghttp2-client.
//
//   node bench/origin.mjs [--channels 51] [--window 300] [--scale 1] [--seconds 20] [--isolation]
//                         [--priority] [--faults] [--aside] [--throughput] [--folder DIR]
//
// The first channel has segments of `scale` times the full size, and the others of a hundredth. Every channel
// first gets `window` segments of each rendition as fast as they are taken. Then all publish at the same
// instant every 2 s, which is the worst case. A further channel, which publishes ten times a second, shows what it
// suffers from the others: while a shield restarts, while they are spread over the 2 s as independent encoders are,
// and while four of them list 24 hours in each playlist. --isolation stops after that, and --priority gives that
// channel priority. --folder keeps the cluster there, so that the next run with that folder need not fill the window.
// --faults only times every channel while the leading origin is killed, paused or emptied, and while it returns.
// --aside only times them while one origin is lost and, 15 s later, a second restarts on its own disk or an empty one.
// --throughput only times channels that all have `scale`, spread over the 2 s and over the three origins. Each of them
// adds 7 MB a second to the disks.
import { once } from "node:events";
import {
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  readdirSync,
  rmSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker } from "node:worker_threads";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { TIDEWAVE, Workspace, until } from "../tests/end_to_end/support/process.mjs";
import { LADDER, LISTED, Publisher } from "./publisher.mjs";

const SEGMENTS_IN_A_DAY = 43_200;
const CHANNELS_FILLED_AT_ONCE = 51;

const text = /** @type {const} */ ({ type: "string" });
const options = { channels: text, window: text, scale: text, seconds: text, folder: text };
// The flags choose what is timed, so they have no gain of their own, and are off for the plain case. The head
// of this file says when to give each. See journal/channel-isolation.md, which has the figures for
// --priority.
const flag = /** @type {const} */ ({ type: "boolean" });
const { values } = parseArgs({
  options: { ...options, isolation: flag, priority: flag, faults: flag, aside: flag, throughput: flag },
});
const channels = [...Array(Number(values.channels ?? 51)).keys()];
const window = Number(values.window ?? 300);
const scale = Number(values.scale ?? 1);
const rounds = Number(values.seconds ?? 20) / 2;

const workspace = new Workspace(values.folder ?? mkdtempSync(join(tmpdir(), "tidewave-origin-bench-")));
const progress = workspace.path("next-number");
const isFilled = existsSync(progress);
/** A channel's name that no earlier run has used. @param {string} name */
const probe = (name) => `${name}-${process.pid}`;

async function makeCluster() {
  mkdirSync(workspace.folder, { recursive: true });
  const made = await Cluster.create(workspace, { shields: 1, edges: 1 });
  const windows = `[channels]\nrewind_window = "${2 * window}s"\nretention = "${2 * window}s"\n`;
  const config = readFileSync(made.config, "utf8").replace("[origin]\n", "[origin]\nmax_channels = 1000\n");
  writeFileSync(`${made.config}.plain`, config.replace("[channels]\n", windows));
}

if (!isFilled) await makeCluster();
const cluster = new Cluster(
  workspace,
  JSON.parse(readFileSync(workspace.path("cluster/nodes.json"), "utf8")),
);
for (const node of cluster.nodes) node.entry.command[0] = TIDEWAVE;
const favoured = values.priority ? ["shield_restarts", "spread_shield_restarts", "long_playlists"] : [];
const tables = favoured.map((name) => `\n[channels.${probe(name)}]\npriority = true\n`);
writeFileSync(cluster.config, readFileSync(`${cluster.config}.plain`, "utf8") + tables.join(""));
const { origins } = cluster;
const publisher = new Publisher({
  url: origins[0].url,
  token: cluster.token,
});
const call = publisher.call.bind(publisher);
let refused = 0;
const countRefusal = () => (refused++, Infinity);
let next = isFilled ? Number(readFileSync(progress, "utf8")) : window;

/**
 * @param {number[]} some Channels.
 * @param {number} number
 * @param {boolean} isListed Whether the playlists follow.
 */
const publishRound = (some, number, isListed = true) =>
  Promise.all(
    some.flatMap((channel) =>
      LADDER.map((_, rung) =>
        publisher
          .publish(`c${channel}`, rung, number, { isListed, ...(channel === 0 && { scale }) })
          .catch(countRefusal),
      ),
    ),
  );

/** @param {number} number */
const publishSpread = (number) =>
  Promise.all(
    channels.map((channel) =>
      sleep((2000 * channel) / channels.length).then(() => publishRound([channel], number)),
    ),
  );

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
  for (const channel of channels) await publisher.master(`c${channel}`);
  const begun = performance.now();
  for (let number = 0; number < window; number++) {
    const isListed = (window - 1 - number) % LISTED === 0;
    for (let at = 0; at < channels.length; at += CHANNELS_FILLED_AT_ONCE) {
      await publishRound(channels.slice(at, at + CHANNELS_FILLED_AT_ONCE), number, isListed);
    }
  }
  show("segments_per_second_at_most", (window * channels.length * LADDER.length) / secondsSince(begun));
}

async function timeIngest() {
  const before = cpuSeconds();
  const begun = performance.now();
  const delays = [];
  for (let round = 0; round < rounds; round++) {
    const [times] = await Promise.all([publishRound(channels, next++), sleep(2000)]);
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

async function timeThroughput() {
  const publishers = origins.map(({ url }) => new Publisher({ ...publisher.target, url }));
  const loopSeconds = () =>
    origins.map(
      (node) => Number(procFile(node, `task/${node.child?.process.pid}/schedstat`).split(" ")[0]) / 1e9,
    );
  const [processBefore, loopBefore, begun] = [cpuSeconds(), loopSeconds(), performance.now()];
  /** @type {number[]} */
  const delays = [];
  /** @param {number} channel @param {number} rung */
  const publishInOrder = async (channel, rung) => {
    for (let round = 0; round < rounds; round++) {
      const due = begun + 2000 * (round + channel / channels.length);
      await sleep(Math.max(0, due - performance.now()));
      await publishers[channel % 3].publish(`c${channel}`, rung, next + round, { scale }).catch(countRefusal);
      delays.push(performance.now() - due);
    }
  };
  await Promise.all(channels.flatMap((channel) => LADDER.map((_, rung) => publishInOrder(channel, rung))));
  next += rounds;
  for (const each of publishers) each.agent.destroy();
  delays.sort((a, b) => a - b);
  show("publish_ms_p50", delays[delays.length >> 1]);
  show("publish_ms_p99", delays[Math.floor(delays.length * 0.99)]);
  /** @param {number[]} now @param {number[]} before */
  const busiest = (now, before) =>
    Math.max(...now.map((time, at) => time - before[at])) / secondsSince(begun);
  show("busiest_origin_cores", busiest(cpuSeconds(), processBefore));
  show("busiest_loop_cores", busiest(loopSeconds(), loopBefore));
  show("campaigns", await cluster.metric("tidewave_origin_campaigns_total"));
}

/**
 * Shows the publish times of a channel of that name, while `disturb` runs every 2 s.
 * @param {string} name
 * @param {(round: number) => Promise<unknown>} disturb
 */
async function timeBeside(name, disturb) {
  const worker = new Worker(new URL("publisher.mjs", import.meta.url), {
    workerData: { target: publisher.target, channel: probe(name) },
  });
  for (let round = 0; round < rounds; round++) await Promise.all([disturb(round), sleep(2000)]);
  worker.postMessage("stop");
  /** @type {number[]} */
  const delays = (await once(worker, "message"))[0].sort((a, b) => a - b);
  show(`beside_${name}_ms_p50`, delays[delays.length >> 1]);
  show(`beside_${name}_ms_p99`, delays[Math.floor(delays.length * 0.99)]);
  show(`beside_${name}_ms_max`, delays[delays.length - 1]);
}

async function timeIsolation() {
  const restartShield = () => cluster.shields[0].restart().then(() => cluster.shields[0].kill());
  await timeBeside("shield_restarts", (round) =>
    Promise.all([publishRound(channels, next++), round % 2 === 1 && restartShield()]),
  );
  await timeBeside("spread_shield_restarts", (round) =>
    Promise.all([publishSpread(next++), round % 2 === 1 && restartShield()]),
  );

  const long = [0, 1, 2, 3].map((index) => probe(`day${index}`));
  await Promise.all(long.map((channel) => publisher.master(channel)));
  const shape = { listed: SEGMENTS_IN_A_DAY };
  await timeBeside("long_playlists", (round) =>
    Promise.all(
      long.flatMap((channel) =>
        LADDER.map((_, rung) => publisher.publish(channel, rung, SEGMENTS_IN_A_DAY + round, shape)),
      ),
    ),
  );
}

/** @param {import("../tests/end_to_end/support/cluster.mjs").Node} origin */
const isRepaired = async (origin) =>
  (await origin.isReady()) && (await origin.metric("tidewave_origin_copies_missing")) === 0;

/**
 * Shows the slowest publish of any channel, through a sound origin.
 * @param {"killed" | "paused" | "emptied"} fault
 * @param {boolean} spread
 */
async function timeFault(fault, spread) {
  for (const origin of origins) await until("the repair", () => isRepaired(origin), 600);
  const leads = await Promise.all(
    origins.map(
      async (origin) => JSON.parse(await call(`${origin.entry.admin_url}/status`)).status.figures.leader,
    ),
  );
  const victim = origins[leads.findIndex(Boolean)];
  if (!victim) throw new Error("no origin leads");
  publisher.target.url = origins[victim === origins[0] ? 1 : 0].url;
  /** @param {string} phase @param {() => unknown} begin @param {() => Promise<boolean>} isOver */
  const time = async (phase, begin, isOver = async () => true) => {
    const begun = sleep(100).then(begin);
    let slowest = 0;
    for (let round = 0; round < 3 || !(await isOver()); round++) {
      const [times] = await Promise.all([
        spread ? publishSpread(next++) : publishRound(channels, next++),
        sleep(2000),
      ]);
      slowest = Math.max(slowest, ...times.flat());
    }
    await begun;
    show(`${spread ? "spread" : "at_once"}_${fault}_${phase}_ms_max`, slowest);
  };
  await time("before", () => {});
  await time("away", () => (fault === "paused" ? victim.pause() : victim.kill()));
  if (fault === "emptied") rmSync(victim.entry.data_dir ?? "", { recursive: true });
  await time(
    "returning",
    () => (fault === "paused" ? victim.resume() : victim.start()),
    () => isRepaired(victim),
  );
}

async function timeSecondRestarts() {
  const [target, second, lost] = origins;
  for (const origin of origins) await until("the repair", () => isRepaired(origin), 600);
  publisher.target.url = target.url;
  /** @param {string} phase @param {number} count Of rounds. */
  const time = async (phase, count) => {
    let slowest = 0;
    for (let round = 0; round < count; round++) {
      const [times] = await Promise.all([publishSpread(next++), sleep(2000)]);
      slowest = Math.max(slowest, ...times.flat());
    }
    show(`${phase}_ms_max`, slowest);
  };
  await lost.kill();
  await time("one_lost", 8);
  for (const disk of ["own", "empty"]) {
    await second.kill();
    if (disk === "empty") rmSync(second.entry.data_dir ?? "", { recursive: true });
    second.start();
    await time(`second_on_${disk}_disk`, 8);
  }
  lost.start();
  await time("taken_back", 5);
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
  for (const encoding of ["identity", "gzip"]) {
    const before = cpuSeconds(cluster.edges)[0];
    const load = workspace.start(["h2load", "--h1", "-c50", "-D4", `-Haccept-encoding: ${encoding}`, url]);
    for (let round = 0; round < 2; round++) await Promise.all([publishRound(channels, next++), sleep(2000)]);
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
  if (!isFilled) await fillWindow();
  if (values.faults) {
    for (const spread of [true, false]) {
      for (const fault of /** @type {const} */ (["killed", "paused", "emptied"]))
        await timeFault(fault, spread);
    }
  } else if (values.aside) {
    await timeSecondRestarts();
  } else if (values.throughput) {
    await timeThroughput();
  } else {
    await timeIngest();
    await timeIsolation();
  }
  show("uploads_refused", refused);
  if (!values.isolation && !values.faults && !values.aside && !values.throughput) {
    await timePlaylist();
    await timeReturn(false);
    await timeReturn(true);
  }
} finally {
  publisher.agent.destroy();
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  writeFileSync(progress, `${next}`);
  if (!values.folder) rmSync(workspace.folder, { recursive: true });
}
