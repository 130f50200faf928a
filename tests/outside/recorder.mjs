// Puts a run together: packagers, players and faults, and then the sweep.
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { keepBarring, keepLookingCold, keepPlayingByTime, keepRevoking } from "./asides.mjs";
import { authorityIn, describe, LocalCluster } from "./cluster.mjs";
import { empty, hasFile, mountSmall } from "./disks.mjs";
import { Faults, keepLowering } from "./faults.mjs";
import { keepComparingForms } from "./forms.mjs";
import { runLanes } from "./lanes.mjs";
import { keepPlayingParts, LOW_LATENCY } from "./low-latency.mjs";
import { Network } from "./network.mjs";
import { keepSampling, watchForLag } from "./observe.mjs";
import { keepSwitching, Packager } from "./packager.mjs";
import { probeChannel } from "./probes.mjs";
import { Random } from "./random.mjs";
import { now, RecordWriter } from "./record.mjs";
import { enableApi, invite, keepChangingRules } from "./rules.mjs";
import { Stage } from "./stage.mjs";
import { playAudience } from "./stand.mjs";
import { sweep } from "./sweep.mjs";
import { install, upgrade } from "./upgrade.mjs";
import { keepBlocking, keepRewinding } from "./viewers.mjs";

/**
 * Times are in milliseconds.
 * @typedef {{ out: string, seed: string, duration: number, viewers: number, crowd?: number, rough?: number, retention: number, soak: boolean, fullSize?: boolean, relentless?: boolean, parts?: boolean }} Options
 */

/** Long enough for the last segment's deadline to pass. */
const LAST_LOOK_MS = 5000;

/**
 * Gives the stage of the low-latency channel, if there is one.
 * @param {Stage} stage @param {Random} random @param {Options} options
 * @param {{ cluster?: LocalCluster, faults?: () => Promise<unknown>, prelude?: (channels: string[]) => Promise<void>, suffix?: string }} place
 */
async function perform(stage, random, { out, viewers, crowd, rough: more = 0, relentless, parts }, place) {
  const { cluster, faults, prelude, suffix = "" } = place;
  stage.record.add("setup", stage.setup);
  const [match, rough, quiet, pair] = ["match", "rough", "quiet", "pair"].map((name) => name + suffix);
  const others = Array.from({ length: more }, (_, i) => `${rough}-${i}`);
  const channels = [match, rough, quiet, pair, ...others];
  /** @param {import("./packager.mjs").Habits} habits */
  const send = (habits) =>
    new Packager(stage, random.fork(`${habits.channel} ${habits.source}`), habits).run();
  const packagers = channels.flatMap((channel) => {
    const [own, i] = [random.fork(channel), others.indexOf(channel)];
    /** @type {import("./packager.mjs").Habits} */
    const habits = {
      channel,
      sendsTo: channel === match || channel === pair ? "all" : own.pick(["one", "any", "all"]),
      dates: own.chance(50),
      rough: channel.startsWith(rough),
      loops: i % 2 === 0,
      dawdles: relentless,
      fmp4: i >= 0 ? i % 3 !== 0 : channel === pair && own.chance(50),
      named: channel === match ? own.chance(50) : channel !== quiet && (i < 0 || i % 4 < 2),
      fullSize: channel === match && stage.setup.fullSize,
      phase: own.between(0, 1000),
    };
    if (channel !== pair) return [send(habits)];
    return [
      send({ ...habits, source: "main" }),
      send({ ...habits, source: "backup", phase: habits.phase + own.between(50, 1950) }),
      cluster && keepSwitching(stage, cluster, own, channel),
    ];
  });
  await prelude?.(channels);
  const lowLatency = parts ? keepPlayingParts(stage, random.fork("parts")) : undefined;
  const audience = [
    ...channels.map((channel) => probeChannel(stage, channel)),
    playAudience(stage, random, out, { viewers, crowd, channels: [match, match, rough, pair] }),
    keepBlocking(stage, random.fork("blocker"), channels),
    keepRewinding(stage, random.fork("rewinder")),
    ...stage.setup.nodes.map((node) => keepSampling(stage, node, cluster)),
    watchForLag(stage, cluster),
  ];
  await Promise.all([stage.rest(stage.left), faults?.()]);
  await stage.rest(LAST_LOOK_MS);
  stage.close();
  await Promise.all([...packagers, ...audience]);
  return lowLatency;
}

/** @param {import("./types.js").Node} node */
const outline = ({ name, role, url, tls_url, site, admin_url }) => ({
  name,
  role,
  url,
  tls_url,
  site,
  admin_url,
});

/** @param {string} out */
function openRecord(out) {
  fs.mkdirSync(out, { recursive: true });
  if (fs.readdirSync(out).includes("record.jsonl")) throw new Error(`${out} already holds a record`);
  return new RecordWriter(join(out, "record.jsonl"));
}

/**
 * Starts a cluster and causes the faults. `cuts` and `fullDisks` need namespaces of the run's own.
 * @param {Options & { program: string, cuts?: boolean, harsh?: boolean, clocks?: boolean, orders?: boolean, rules?: boolean, fullDisks?: boolean, beyond: number, upgradeFrom?: string }} options
 */
export async function recordLocal(options) {
  const { out, seed, duration, viewers, retention, soak, program, cuts, clocks, fullDisks, beyond } = options;
  const { upgradeFrom, fullSize, harsh, relentless } = options;
  const random = new Random(seed);
  const record = openRecord(out);
  const maxViewers = 40 + Math.ceil(viewers / 3);
  const shape = { shields: random.between(2, 5), edges: 6, maxViewers, retention };
  const sites = options.orders || random.chance(50) ? 1 : 2;
  const installed = upgradeFrom ? join(out, "tidewave") : program;
  if (upgradeFrom) install(upgradeFrom, installed);
  const counts = { ...shape, sites, routers: 2 };
  const cluster = LocalCluster.create(installed, join(out, "cluster"), record, counts);
  if (options.parts)
    fs.appendFileSync(join(cluster.dir, "cluster.toml"), `\n[channels.${LOW_LATENCY}]\nlow_latency = true\n`);
  if (harsh) cluster.vary(random.fork("settings"));
  if (options.rules) enableApi(cluster);
  if (relentless) cluster.fitSlowDisks(random.fork("syncs").pick([0, 10, 30, 30]));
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
    const joining = options.rules && (await invite(cluster));
    const nodes = [...cluster.nodes.map(outline), ...(joining ? [{ ...outline(joining), joins: true }] : [])];
    const authority = authorityIn(cluster.dir);
    const setup = { nodes, retention, maxViewers, soak, pooled: true, fullSize, authority };
    const stage = new Stage(record, setup, cluster.token, duration);
    const origins = cluster.all("origin");
    stage.onPublished = (sha) =>
      record.add("copies", {
        t: now(),
        sha,
        count: origins.filter((one) => hasFile(one.data_dir, sha)).length,
      });
    /** An upgrade ends all sessions, so viewers come after it. @param {string[]} channels */
    const prelude = async (channels) => {
      if (upgradeFrom) await upgrade(stage, cluster, program, channels);
    };
    const causes = new Faults(stage, cluster, network, { drains: options.orders, harsh, relentless });
    const faults = () =>
      Promise.all([
        relentless ? runLanes(causes, random.fork("lanes")) : causes.run(random.fork("faults"), beyond),
        relentless && keepComparingForms(stage, random.fork("forms")),
        options.orders && keepLowering(stage, cluster, random.fork("ceilings")),
        joining && keepChangingRules(stage, cluster, joining, random.fork("rules")),
        harsh && keepBarring(stage, cluster, random.fork("bars")),
        harsh && keepRevoking(stage, cluster, random.fork("revocations")),
        harsh && keepPlayingByTime(stage, random.fork("ranges")),
        harsh && keepLookingCold(stage, random.fork("idle")),
      ]);
    const lowLatency = await perform(stage, random, options, { cluster, faults, prelude });
    if (joining) await cluster.stop(joining);

    // All nodes die at once, and one origin loses its disk: any two must hold everything. They need a word from the
    // third in order to start, and it then stays away.
    await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
    const absent = random.pick(origins);
    await empty(absent.data_dir);
    const rest = cluster.nodes.filter((node) => node !== absent);
    cluster.nodes.forEach((node) => cluster.start(node));
    await cluster.ready(origins.filter((node) => node !== absent));
    await cluster.stop(absent);
    await cluster.ready(rest);
    if (lowLatency) await sweep(lowLatency, { afterColdStart: true });
    await sweep(stage, { afterColdStart: true });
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
  const { edge_max_viewers: maxViewers = 0, authority, pooled = false } = described;
  const [nodes, fullSize] = [described.nodes.map(outline), options.fullSize];
  const setup = { nodes, retention, maxViewers, soak, pooled, fullSize, authority };
  const stage = new Stage(record, setup, described.ingest_token, duration);
  await perform(stage, new Random(seed), options, { suffix: `-${Date.now().toString(36)}` });
  await sleep(sweepAfter);
  await sweep(stage);
  await record.close();
}
