// Rounds of faults, drawn from the seed. Most stay within one origin, one shield and some edges.
import { setTimeout as sleep } from "node:timers/promises";
import * as disks from "./disks.mjs";
import { metricsOf } from "./observe.mjs";
import { now } from "./record.mjs";
import { FIRST_SITE } from "./stage.mjs";

/** @import { LocalCluster, LocalNode } from "./cluster.mjs" */
/** @import { Random } from "./random.mjs" */

export const CALM_START_MS = 10_000;
export const CALM_END_MS = 12_000;
const REPAIR_LIMIT_MS = 60_000;
const SCRUB_MS = 15_000;
/** An origin that runs may take this long over a new file, and still call itself whole. */
const IN_FLIGHT_MS = 1000;

/** Which packets each kind of cut loses. */
const CUTS = {
  isolate: { clients: true },
  "silent-death": { clients: true },
  "cut-from-nodes": {},
  "cut-one-link": {},
  "cut-from-site": {},
  "cut-sent": { received: false },
  "cut-received": { sent: false },
  lossy: { percent: 25 },
};
const HARSH_CUTS = {
  "cut-flapping": {},
  "cut-by-resets": { action: "reject with tcp reset" },
  "cut-large-packets": { action: "meta length > 1200 drop" },
  "cut-but-one-link": {},
};
const RELENTLESS_CUTS = { "cut-from-peers": {}, "cut-from-above": {}, "cut-from-below": {} };
const ALL_CUTS = { ...CUTS, ...HARSH_CUTS, ...RELENTLESS_CUTS };
/** What each sync of a disk in trouble may take, in milliseconds. With -1 it fails. */
const SYNCS_MS = { "slow-disk": [50, 200, 600, 1500], "hung-disk": [60_000], "failing-disk": [-1] };
const HARSH_LENGTHS_MS = [60, 200, 600, 1500, 3000, 6000, 12_000];
const CLOCK_ERRORS_S = [30, 3600, 2 * 86_400, 3650 * 86_400];
/** Edges' clocks must agree to within a session's lifetime. */
const EDGE_CLOCK_ERRORS_S = [30, 3600, 11 * 3600];
/** Shares of all channels' bitrate. The manual promises no stall down to 55%. */
const THIN_LINKS = [0.55, 0.65, 1.5];
const STOPS = ["kill", "kill", "terminate"];
const DISKS = ["empty-disk", "old-disk", "corrupt-disk"];

/** Lowers the site to each rendition, and lifts that again. @param {import("./stage.mjs").Stage} stage @param {LocalCluster} cluster @param {Random} random */
export async function keepLowering(stage, cluster, random) {
  while ((await stage.rest(random.between(3000, 12_000))) && stage.left > 0) {
    const [t, bandwidth] = [now(), random.pick([0, 0, 500_000, 2_000_000])];
    const done = await cluster.order("ceiling", FIRST_SITE, `${bandwidth}`);
    stage.record.add("ceiling", { t, end: now(), bandwidth, done });
  }
}

export class Faults {
  /**
   * @param {import("./stage.mjs").Stage} stage @param {LocalCluster} cluster
   * @param {import("./network.mjs").Network} [network]
   * @param {{ drains?: boolean, harsh?: boolean, relentless?: boolean }} [habits] Whether the operator also drains shields and edges,
   *   whether faults also flap, repeat, last from a moment to 12 s, and aim at the leader and the relays, and whether they come in lanes.
   */
  constructor(stage, cluster, network, { drains, harsh, relentless } = {}) {
    this.relentless = relentless;
    this.drains = drains;
    this.harsh = harsh;
    this.stage = stage;
    this.cluster = cluster;
    this.network = network;
  }

  /** @param {Random} seed @param {number} beyondPercent */
  async run(seed, beyondPercent) {
    const { stage } = this;
    await Promise.all([stage.rest(CALM_START_MS), sleep(CALM_START_MS / 2).then(() => this.backUp())]);
    for (let round = 0; stage.open && stage.left > CALM_END_MS; round++) {
      const random = seed.fork(round);
      if (this.network && stage.setup.fullSize && random.fork("thin").chance(25)) {
        await this.#narrow(this.network, random);
        continue;
      }
      const victims = random.chance(beyondPercent)
        ? this.#beyond(random)
        : await this.aim(this.#covered(random), random.fork("aim"));
      const together = random.chance(40);
      const struck = victims.map(async (node, i) => {
        const own = random.fork(i);
        await sleep(together ? 0 : own.between(0, 2000));
        // Two bad disks at once may lose what was published.
        await this.afflict(node, i === 0, own);
      });
      await Promise.all(struck);
      await this.backUp();
      await stage.rest(random.between(this.harsh ? 0 : 1000, stage.setup.soak ? 20_000 : 3000));
    }
  }

  /** Gives a node a fault, or several in a row, and waits for its recovery. @param {LocalNode} node @param {boolean} disk Whether its disk may suffer. @param {Random} random */
  async afflict(node, disk, random) {
    const [kind, length] = [random.pick(this.#kinds(node, disk)), random.between(1000, 7000)];
    const again =
      this.harsh && !this.stage.setup.soak && random.chance(30) && kind !== "rot" && kind !== "drain";
    const more = again ? random.pick([["pause"], ["slow"], ["kill"], ["kill", "kill", "kill"]]) : [];
    const lengths = this.relentless
      ? HARSH_LENGTHS_MS.flatMap((ms) => (ms < 2000 ? [ms, ms] : [ms]))
      : HARSH_LENGTHS_MS;
    await this.#strike(
      node,
      [kind, ...more],
      this.harsh ? random.pick(lengths) / (1 + more.length) : length,
      random,
    );
  }

  /** @param {import("./network.mjs").Network} network @param {Random} random */
  async #narrow(network, random) {
    const [t, share] = [now(), random.pick(THIN_LINKS)];
    const edges = this.cluster.all("edge").filter(({ site }) => site === FIRST_SITE);
    const bitrate = (this.stage.bytes * 8000) / (t - this.stage.began);
    const lift = await network.narrow(edges, share * bitrate);
    await this.stage.rest(Math.min(random.between(10_000, 20_000), this.stage.left - 4000));
    await lift();
    this.stage.record.add("thin", { t, end: now(), share });
    await this.stage.rest(3000);
  }

  /** Two edges may be both relays of a cell. @param {Random} random */
  #covered(random) {
    const odds = /** @type {const} */ ([
      ["origin", 100],
      ["shield", 70],
      ["edge", 60],
      ["edge", 25],
      ["router", 40],
    ]);
    const victims = odds.filter(([role, percent]) => random.chance(percent) && this.cluster.all(role).length);
    return [...new Set(victims.map(([role]) => random.pick(this.cluster.all(role))))];
  }

  /** In a harsh run, mostly takes the leader and the relays for victims. @param {LocalNode[]} victims @param {Random} random */
  async aim(victims, random) {
    if (!this.harsh || random.chance(35)) return victims;
    const { cluster } = this;
    /** @type {LocalNode[]} */
    const key = [];
    for (const node of cluster.all("origin"))
      if ((await cluster.reportOf(node))?.status.figures.leader) key.push(node);
    for (const node of cluster.all("edge"))
      if ((await metricsOf(node))?.("tidewave_edge_relay")) key.push(node);
    const aimed = victims.map(
      (victim) => random.pick(key.filter(({ role }) => role === victim.role)) ?? victim,
    );
    return [...new Set(aimed)];
  }

  /** @param {Random} random */
  #beyond(random) {
    const [origins, shields] = [this.cluster.all("origin"), this.cluster.all("shield")];
    origins.push(...origins.splice(0, random.between(0, 2)));
    return random.pick([origins.slice(0, 2), origins, [origins[0], ...shields], this.cluster.nodes]);
  }

  /** A soak never restarts the first node of a role, so that a leak can show. @param {LocalNode} node @param {boolean} disk */
  #kinds(node, disk) {
    const spared = this.stage.setup.soak && node === this.cluster.all(node.role)[0];
    const hasDisk = disk && node.role === "origin";
    const applies = (/** @type {string} */ cut) =>
      /from-site|but-one/.test(cut) ? node.role === "edge" : cut !== "silent-death" || !spared;
    const inner = this.relentless && /origin|shield/.test(node.role);
    const cuts = { ...CUTS, ...(this.harsh ? HARSH_CUTS : {}), ...(inner ? RELENTLESS_CUTS : {}) };
    return [
      ...["pause", "pause", "slow"],
      ...(this.network ? Object.keys(cuts).filter(applies) : []),
      ...(this.relentless && !spared ? ["restart"] : []),
      ...(hasDisk && node.syncMs !== undefined ? Object.keys(SYNCS_MS) : []),
      ...(spared ? [] : STOPS),
      ...(hasDisk ? ["rot"] : []),
      ...(hasDisk && node.small ? Array(5).fill("full-disk") : []),
      ...(this.drains && /shield|edge/.test(node.role) ? Array(4).fill("drain") : []),
      ...(node.env?.FAKETIME_TIMESTAMP_FILE ? Array(5).fill("wrong-clock") : []),
      ...(hasDisk && !spared ? [...DISKS, ...DISKS] : []),
    ];
  }

  async backUp() {
    for (const origin of this.cluster.all("origin")) await disks.backUp(origin.data_dir);
  }

  /** A further fault comes before the node has recovered. @param {LocalNode} node @param {string[]} kinds @param {number} length @param {Random} random */
  async #strike(node, kinds, length, random) {
    for (const [i, kind] of kinds.entries()) {
      const t = now();
      if (i) await sleep(random.between(1, 500));
      const down = await this.#inflict(
        node,
        kind,
        Math.max(0, Math.min(length, this.stage.left - 3000)),
        random,
      );
      this.stage.record.add("fault", { t, end: now(), kind, nodes: [node.name], down });
    }
    if (node.role === "origin") return this.#awaitRepair(node, kinds[0]);
    const t = now();
    const ready = await this.cluster.ready([node]);
    if (this.relentless) this.stage.record.add("comeback", { t, end: now(), node: node.name, ready });
  }

  /**
   * Gives the time for which the fault surely held.
   * @param {LocalNode} node @param {string} kind @param {number} length @param {Random} random
   */
  async #inflict(node, kind, length, random) {
    const { cluster, network } = this;
    const down = { t: now(), end: now() };
    const hold = async (ms = length) => {
      down.t = now();
      await sleep(ms);
      down.end = now();
    };
    if (kind === "rot") {
      await disks.corrupt(node.data_dir, random);
    } else if (kind === "pause" || kind === "slow") {
      for (const until = now() + length; now() < until; await sleep(20)) {
        cluster.signal(node, "SIGSTOP");
        await hold(kind === "pause" ? length : random.between(50, 600));
        cluster.signal(node, "SIGCONT");
      }
    } else if (kind === "drain") {
      await cluster.order("drain", node.name);
      await sleep(length);
      while (!(await cluster.order("undrain", node.name)) && this.stage.open) await sleep(200);
    } else if (kind === "restart") {
      if (node.role === "origin") await cluster.countFetches(node);
      await cluster.order("restart", node.name);
    } else if (kind in SYNCS_MS) {
      cluster.slowDisk(node, random.pick(SYNCS_MS[/** @type {keyof SYNCS_MS} */ (kind)]));
      await sleep(length);
      cluster.slowDisk(node, Number(node.syncMs));
    } else if (kind === "full-disk") {
      const free = await disks.fill(node.data_dir);
      await sleep(length);
      await free();
    } else if (kind === "wrong-clock") {
      cluster.shiftClock(
        node,
        random.pick([-1, 1]) *
          random.pick(/edge|router/.test(node.role) ? EDGE_CLOCK_ERRORS_S : CLOCK_ERRORS_S),
      );
      await sleep(length);
      cluster.shiftClock(node, 0);
      await sleep(2000);
    } else if (network && kind in ALL_CUTS) {
      const others = cluster.nodes.filter((other) => other !== node);
      const parents = cluster
        .all(/edge|router/.test(node.role) ? "shield" : "origin")
        .filter((one) => one !== node);
      const neighbours = others.filter(({ role, site }) => role === "edge" && site === node.site);
      const link = random.pick(parents);
      const far =
        {
          "cut-one-link": [link],
          "cut-but-one-link": others.filter((one) => one !== link),
          "cut-from-site": neighbours,
          "cut-from-peers": others.filter(({ role }) => role === node.role),
          "cut-from-above": parents,
          "cut-from-below": others.filter(({ role }) => role !== "origin" && role !== node.role),
        }[kind] ?? others;
      const [until, flaps] = [now() + length, kind === "cut-flapping"];
      do {
        const heal = await network.cut(node, far, ALL_CUTS[/** @type {keyof ALL_CUTS} */ (kind)]);
        if (kind === "silent-death") await cluster.stop(node);
        await hold(flaps ? random.between(100, 1500) : length);
        await heal();
        if (flaps) await sleep(random.between(50, 800));
      } while (flaps && now() < until);
      if (kind === "silent-death") cluster.start(node);
    } else {
      if (node.role === "origin") await cluster.countFetches(node);
      await cluster.stop(node, kind === "terminate" ? "SIGTERM" : "SIGKILL");
      if (kind === "empty-disk") await disks.empty(node.data_dir);
      if (kind === "old-disk") await disks.restore(node.data_dir);
      if (kind === "corrupt-disk") await disks.corrupt(node.data_dir, random);
      await hold(random.chance(25) ? 0 : length);
      cluster.start(node);
    }
    return down;
  }

  /** Believes the origin's files, not its word. @param {LocalNode} origin @param {string} kind */
  async #awaitRepair(origin, kind) {
    const { stage, cluster } = this;
    const t = now();
    const recent = [...stage.published].filter(([, at]) => t - at < stage.setup.retention - REPAIR_LIMIT_MS);
    let missing = recent.map(([sha]) => sha);
    const restarted = DISKS.includes(kind) || STOPS.includes(kind);
    const due = new Set(recent.filter(([, at]) => restarted || at < t - IN_FLIGHT_MS).map(([sha]) => sha));
    let lacked = -1;
    let whole = false;
    while (!whole && now() < t + REPAIR_LIMIT_MS) {
      await sleep(200);
      const asked = now();
      const ready = await cluster.isReady(origin);
      const claims = ready && (await metricsOf(origin))?.("tidewave_origin_copies_missing") === 0;
      missing = await disks.lacking(origin.data_dir, missing);
      whole = claims && !missing.length;
      if (!claims || lacked >= 0 || (kind === "rot" && !whole && asked < t + SCRUB_MS)) continue;
      const bad = missing.filter((sha) => due.has(sha)).length;
      if (kind === "rot") stage.record.add("rot", { t, end: asked, node: origin.name, unnoticed: bad });
      lacked = kind === "rot" ? 0 : bad;
    }
    stage.record.add("repair", { t, end: now(), node: origin.name, lacked, whole });
  }
}
