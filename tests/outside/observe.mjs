// Samples what the nodes use, and notices when the clients or their machine fall behind.
import { readdirSync, readFileSync } from "node:fs";
import fs from "node:fs/promises";
import { join } from "node:path";
import { now } from "./record.mjs";
import { request } from "./request.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { LocalCluster } from "./cluster.mjs" */

const LEAST_LAG_MS = 50;

/** @param {import("./types.js").Node} node */
export async function metricsOf(node) {
  const { status, body } = await request(`${node.admin_url}/metrics`, { patience: 1000 });
  /** @param {string} name */
  const value = (name) => Number(new RegExp(`^${name} (.+)$`, "m").exec(`${body}`)?.[1] ?? 0);
  return status === 200 ? value : undefined;
}

/** @param {string} dir */
async function sizeOf(dir) {
  let size = 0;
  for (const name of await fs.readdir(dir).catch(() => [])) {
    const stat = await fs.stat(join(dir, name)).catch(() => undefined);
    size += stat?.isDirectory() ? await sizeOf(join(dir, name)) : (stat?.size ?? 0);
  }
  return size;
}

/** The kernel's figures for a node of ours. @param {LocalCluster} cluster @param {string} name */
async function measure(cluster, name) {
  const life = cluster.pid({ name });
  const dir = cluster.nodes.find((node) => node.name === name)?.data_dir;
  const resident = /^VmRSS:\s*(\d+)/m.exec(await fs.readFile(`/proc/${life}/status`, "utf8"));
  const descriptors = (await fs.readdir(`/proc/${life}/fd`)).length;
  return { life, memory: Number(resident?.[1]) * 1024, descriptors, disk: dir ? await sizeOf(dir) : 0 };
}

/**
 * A node on another machine is taken at its word, with its descriptors in parts of a 20,000th of its limit.
 * @param {Stage} stage @param {import("./types.js").Node} node @param {LocalCluster} [cluster]
 */
export async function keepSampling(stage, node, cluster) {
  let [life, spent] = [0, 0];
  while (node.admin_url && (await stage.rest(stage.setup.soak ? 8000 : 2000))) {
    const origin = cluster?.all("origin").find(({ name }) => name === node.name);
    if (origin) await cluster?.countFetches(origin);
    const metric = await metricsOf(node);
    const t = now();
    const measured = cluster && (await measure(cluster, node.name).catch(() => undefined));
    if (!metric || (cluster && !measured?.memory)) continue;
    if (metric("process_cpu_seconds_total") < spent) life++;
    spent = metric("process_cpu_seconds_total");
    stage.record.add("sample", {
      t,
      node: node.name,
      memory: metric("process_resident_memory_bytes"),
      descriptors: Math.round(metric("tidewave_descriptor_use_ratio") * 20_000),
      disk: metric("tidewave_origin_stored_bytes"),
      fetches: metric("tidewave_origin_segment_fetches_total"),
      mostFetches: metric("tidewave_origin_fetches_per_segment_max"),
      ...measured,
      life: measured?.life ?? life,
    });
  }
}

/** @param {Stage} stage @param {string} what @param {number} t @param {number} ms */
function noteLag(stage, what, t, ms) {
  const end = now();
  if (ms > LEAST_LAG_MS) stage.record.add("lag", { t: Math.min(t, end - ms), end, what, ms });
}

/** @param {Stage} stage */
async function watchTimers(stage) {
  for (let t = now(); await stage.rest(20); t = now()) noteLag(stage, "clients", t, now() - t - 20);
}

/** @param {Stage} stage @param {LocalCluster} cluster */
async function watchDisk(stage, cluster) {
  const file = await fs.open(join(cluster.dir, "sync-probe"), "w");
  while (await stage.rest(100)) {
    const t = now();
    await file.write("x");
    await file.sync();
    noteLag(stage, "disk", t, now() - t);
  }
  await file.close();
}

/** Notices a node with a thread that was ready to run and got no core. @param {Stage} stage @param {LocalCluster} cluster */
async function watchRunQueues(stage, cluster) {
  const waited = new Map();
  for (let t = now(); await stage.rest(500); t = now()) {
    for (const node of cluster.nodes) {
      const waits = threadWaits(cluster.pid(node));
      noteLag(stage, node.name, t, Math.max(...waits.map(({ id, ms }) => ms - (waited.get(id) ?? 0))));
      for (const { id, ms } of waits) waited.set(id, ms);
    }
  }
}

/** How long each thread has waited for a core so far. Nothing, if one ends meanwhile. @param {number} [pid] */
function threadWaits(pid) {
  try {
    return readdirSync(`/proc/${pid}/task`).map((id) => ({
      id,
      ms: Number(readFileSync(`/proc/${pid}/task/${id}/schedstat`, "utf8").split(" ")[1]) / 1e6,
    }));
  } catch {
    return [];
  }
}

/** @param {Stage} stage @param {LocalCluster} [cluster] */
export async function watchForLag(stage, cluster) {
  await Promise.all([
    watchTimers(stage),
    ...(cluster ? [watchDisk(stage, cluster), watchRunQueues(stage, cluster)] : []),
  ]);
}
