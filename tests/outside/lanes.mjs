// Faults without rounds. Each lane has one victim at a time, and takes the next as soon as the promises allow.
import { setTimeout as sleep } from "node:timers/promises";
import { CALM_END_MS, CALM_START_MS } from "./faults.mjs";

/** @import { LocalNode } from "./cluster.mjs" */
/** @import { Faults } from "./faults.mjs" */
/** @import { Random } from "./random.mjs" */

/** @type {LocalNode["role"][]} */
const LANES = ["origin", "shield", "edge", "edge", "router"];
const PAUSES_MS = [0, 0, 0, 200, 1000, 3000];
/** An upload is on its way to two disks for about this long, if they sync slowly. */
const UPLOAD_MS = 120;

/**
 * Most faults of origins come while an upload is under way, or just as a packager has died.
 * @param {import("./stage.mjs").Stage} stage @param {Random} random
 */
async function awaitMoment(stage, random) {
  const moment = random.pick(["upload", "death", undefined]);
  if (!moment) return;
  await Promise.race([stage.rest(2500), new Promise((resolve) => stage.moments.once(moment, resolve))]);
  await sleep(random.between(0, UPLOAD_MS));
}

/** @param {Faults} faults @param {LocalNode["role"]} role @param {Set<LocalNode>} busy @param {Random} seed */
async function runLane(faults, role, busy, seed) {
  const { stage, cluster } = faults;
  for (let turn = 0; cluster.all(role).length; turn++) {
    const random = seed.fork(turn);
    if (!(await stage.rest(random.pick(PAUSES_MS))) || stage.left < CALM_END_MS) return;
    if (role === "origin" && random.chance(30)) await faults.backUp();
    const [node] = await faults.aim([random.pick(cluster.all(role))], random.fork("aim"));
    if (role === "origin") await awaitMoment(stage, random);
    if (busy.has(node)) continue;
    busy.add(node);
    await faults.afflict(node, true, random);
    busy.delete(node);
  }
}

/** Every node reloads its settings now and then. @param {Faults} faults @param {Set<LocalNode>} busy @param {Random} random */
async function keepReloading({ stage, cluster }, busy, random) {
  while ((await stage.rest(random.between(5000, 20_000))) && stage.left > CALM_END_MS)
    for (const node of cluster.nodes.filter((one) => !busy.has(one))) cluster.signal(node, "SIGHUP");
}

/** @param {Faults} faults @param {Random} random */
export async function runLanes(faults, random) {
  await faults.stage.rest(CALM_START_MS / 2);
  await Promise.all([faults.stage.rest(CALM_START_MS / 2), faults.backUp()]);
  const busy = new Set();
  await Promise.all([
    ...LANES.map((role, i) => runLane(faults, role, busy, random.fork(i))),
    keepReloading(faults, busy, random.fork("reloads")),
  ]);
}
