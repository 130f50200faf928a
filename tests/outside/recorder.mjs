// Puts a run together: packagers, players and faults, and then the sweep.
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { describe, LocalCluster } from "./cluster.mjs";
import { hasFile, mountSmall } from "./disks.mjs";
import { Faults, keepLowering } from "./faults.mjs";
import { Network } from "./network.mjs";
import { keepSampling, watchForLag } from "./observe.mjs";
import { Packager } from "./packager.mjs";
import { probeChannel } from "./probes.mjs";
import { Random } from "./random.mjs";
import { now, RecordWriter } from "./record.mjs";
import { Stage } from "./stage.mjs";
import { playAudience } from "./stand.mjs";
import { sweep } from "./sweep.mjs";
import { keepBlocking, keepRewinding } from "./viewers.mjs";

/**
 * Times are in milliseconds.
 * @typedef {{ out: string, seed: string, duration: number, viewers: number, rough?: number, retention: number, soak: boolean }} Options
 */

/** Long enough for the last segment's deadline to pass. */
const LAST_LOOK_MS = 5000;

/**
 * @param {Stage} stage @param {Random} random @param {Options} options
 * @param {{ cluster?: LocalCluster, faults?: Promise<unknown>, suffix?: string }} place
 */
async function perform(stage, random, { out, viewers, rough: more = 0 }, { cluster, faults, suffix = "" }) {
  stage.record.add("setup", stage.setup);
  const [match, rough, quiet] = ["match", "rough", "quiet"].map((name) => name + suffix);
  const channels = [match, rough, quiet, ...Array.from({ length: more }, (_, i) => `${rough}-${i}`)];
  const ways = /** @type {const} */ (["one", "any", "all"]);
  const packagers = channels.map((channel, i) => {
    const own = random.fork(channel);
    const sendsTo = channel === match ? "all" : own.pick(ways);
    return new Packager(stage, own, {
      channel,
      sendsTo,
      dates: own.chance(50),
      rough: channel.startsWith(rough),
      loops: i > 2 && i % 2 === 1,
      fmp4: i > 2 && i % 3 !== 0,
    }).run();
  });
  const audience = [
    ...channels.map((channel) => probeChannel(stage, channel)),
    playAudience(stage, random, out, viewers, [match, match, rough]),
    keepBlocking(stage, random.fork("blocker"), channels),
    keepRewinding(stage, random.fork("rewinder")),
    ...stage.setup.nodes.map((node) => keepSampling(stage, node, cluster)),
    watchForLag(stage, cluster),
  ];
  await Promise.all([stage.rest(stage.left), faults]);
  await stage.rest(LAST_LOOK_MS);
  stage.close();
  await Promise.all([...packagers, ...audience]);
}

/** @param {string} out */
function openRecord(out) {
  fs.mkdirSync(out, { recursive: true });
  if (fs.readdirSync(out).includes("record.jsonl")) throw new Error(`${out} already holds a record`);
  return new RecordWriter(join(out, "record.jsonl"));
}

/**
 * Starts a cluster and causes the faults. `cuts` and `fullDisks` need namespaces of the run's own.
 * @param {Options & { program: string, cuts?: boolean, clocks?: boolean, orders?: boolean, fullDisks?: boolean, beyond: number }} options
 */
export async function recordLocal(options) {
  const { out, seed, duration, viewers, retention, soak, program, cuts, clocks, fullDisks, beyond } = options;
  const random = new Random(seed);
  const record = openRecord(out);
  const maxViewers = 40 + Math.ceil(viewers / 2);
  const shape = { shields: random.between(2, 5), edges: 4, maxViewers, retention };
  const cluster = await LocalCluster.create(program, join(out, "cluster"), record, shape);
  const network = cuts ? new Network(cluster) : undefined;
  try {
    await network?.prepare();
    for (const node of clocks ? cluster.nodes : []) cluster.shiftClock(node, 0);
    for (const node of fullDisks ? cluster.all("origin") : []) {
      await mountSmall(node.data_dir);
      node.small = true;
    }
    cluster.nodes.forEach((node) => cluster.start(node));
    if (!(await cluster.ready(cluster.nodes)))
      throw new Error(`The cluster did not start: see ${cluster.dir}`);
    const nodes = cluster.nodes.map(({ name, role, url, admin_url }) => ({ name, role, url, admin_url }));
    const stage = new Stage(
      record,
      { nodes, retention, maxViewers: shape.maxViewers, soak, oneSite: true },
      cluster.token,
      duration,
    );
    const origins = cluster.all("origin");
    stage.onPublished = (sha) =>
      record.add("copies", {
        t: now(),
        sha,
        count: origins.filter((one) => hasFile(one.data_dir, sha)).length,
      });
    const faults = Promise.all([
      new Faults(stage, cluster, network, options.orders).run(random.fork("faults"), beyond),
      options.orders && keepLowering(stage, cluster, random.fork("ceilings")),
    ]);
    await perform(stage, random, options, { cluster, faults });

    // All nodes die at once, and one origin stays away: any two must hold everything.
    await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
    const absent = random.pick(origins);
    const rest = cluster.nodes.filter((node) => node !== absent);
    rest.forEach((node) => cluster.start(node));
    await cluster.ready(rest);
    await sweep(stage);
  } finally {
    await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
    await record.close();
  }
}

/**
 * Uses a running cluster, on channels of its own. Someone else causes the faults.
 * @param {Options & { description: string, sweepAfter: number }} options
 */
export async function recordRemote(options) {
  const { out, seed, duration, retention, soak, description, sweepAfter } = options;
  const described = describe(description);
  const record = openRecord(out);
  const nodes = described.nodes.map(({ name, role, url, admin_url }) => ({ name, role, url, admin_url }));
  const setup = { nodes, retention, maxViewers: described.edge_max_viewers ?? 0, soak };
  const stage = new Stage(record, setup, described.ingest_token, duration);
  await perform(stage, new Random(seed), options, { suffix: `-${Date.now().toString(36)}` });
  await sleep(sweepAfter);
  await sweep(stage);
  await record.close();
}
