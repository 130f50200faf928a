// Upgrades a running cluster node by node, as between programs whose versions differ only in the last number.
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { now } from "./record.mjs";

/** @import { LocalCluster, LocalNode } from "./cluster.mjs" */
/** @import { Stage } from "./stage.mjs" */

/** A node that stops gives replies under way this long. */
const STOPPING_MS = 1000;

/** Replaces the program as a package does, with a new file. @param {string} program @param {string} path */
export function install(program, path) {
  fs.copyFileSync(program, `${path}.new`);
  fs.renameSync(`${path}.new`, path);
}

/**
 * Records a node's restart as a fault: from when it was last ready on the old program until it is ready on the new.
 * @param {Stage} stage @param {LocalCluster} cluster @param {LocalNode} node @param {() => boolean} going
 */
async function watchRestart(stage, cluster, node, going) {
  const isOld = () => fs.readlinkSync(`/proc/${cluster.pid(node)}/exe`).endsWith("(deleted)");
  let t = now();
  for (; cluster.pid(node) && isOld(); await sleep(50)) {
    if (!going()) return false;
    if ((await cluster.isReady(node)) && cluster.pid(node) && isOld()) t = now();
  }
  const ready = await cluster.ready([node]);
  stage.record.add("fault", { t: t - STOPPING_MS, end: now(), kind: "upgrade", nodes: [node.name] });
  if (node.role === "origin")
    stage.record.add("repair", { t: now(), end: now(), node: node.name, lacked: 0, whole: ready });
  return ready;
}

/** @param {Stage} stage @param {LocalCluster} cluster @param {string} program */
export async function upgrade(stage, cluster, program) {
  const t = now();
  install(program, cluster.nodes[0].command[0]);
  let going = true;
  const restarts = cluster.nodes.map((node) => watchRestart(stage, cluster, node, () => going));
  const failed = (await cluster.order("restart")) ? [] : ["restart"];
  going = false;
  const restarted = await Promise.all(restarts);
  failed.push(...cluster.nodes.filter((_, i) => !restarted[i]).map(({ name }) => name));
  stage.record.add("upgrade", { t, end: now(), failed });
}
