// Upgrades a running cluster by the steps in the changelog.
import fs from "node:fs";
import { Client } from "./client.mjs";
import { CALM_START_MS } from "./faults.mjs";
import { PROBE_MS } from "./probes.mjs";
import { now } from "./record.mjs";
import { request } from "./request.mjs";
import { BANDWIDTHS } from "./stage.mjs";

/** @import { LocalCluster } from "./cluster.mjs" */
/** @import { Stage } from "./stage.mjs" */

/** Replaces the program as a package does, with a new file. @param {string} program @param {string} path */
export function install(program, path) {
  fs.copyFileSync(program, `${path}.new`);
  fs.renameSync(`${path}.new`, path);
}

/**
 * Records what the old release lists in its time, for the judge to compare, and gives the session's paths.
 * @param {Stage} stage @param {string} channel
 */
async function followOldRelease(stage, channel) {
  const client = new Client(stage, "probe", channel);
  const [edge] = stage.all("edge");
  /** @type {import("./client.mjs").Variant[]} */
  let variants = [];
  while ((await stage.rest(PROBE_MS)) && now() < stage.began + CALM_START_MS) {
    if (variants.length < BANDWIDTHS.length) ({ variants } = await client.join(edge));
    await Promise.all(variants.map((variant) => client.playlist(edge, variant)));
  }
  client.close();
  return variants.map(({ path }) => path);
}

/**
 * Stops and starts every node while the packagers go on. Sessions from before must then get 403.
 * @param {Stage} stage @param {LocalCluster} cluster @param {string} program @param {string[]} channels
 */
export async function upgrade(stage, cluster, program, channels) {
  const { nodes } = cluster;
  const paths = (await Promise.all(channels.map((channel) => followOldRelease(stage, channel)))).flat();
  install(program, nodes[0].command[0]);
  const failed = (await cluster.order("check")) ? [] : ["check"];
  if (!paths.length) failed.push("a session on the old release");
  const t = now();
  await Promise.all(nodes.map((node) => cluster.stop(node, "SIGTERM")));
  nodes.forEach((node) => cluster.start(node));
  const ready = await Promise.all(nodes.map((node) => cluster.ready([node])));
  failed.push(...nodes.filter((_, i) => !ready[i]).map(({ name }) => name));
  stage.record.add("fault", { t, end: now(), kind: "upgrade", nodes: nodes.map(({ name }) => name) });
  for (const path of paths) {
    const { status } = await request(stage.all("edge")[0].url + path, { patience: 5000 });
    if (status !== 403) failed.push(`an old session, which got ${status}`);
  }
  stage.record.add("upgrade", { t, end: now(), failed });
}
