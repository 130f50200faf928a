// Edges on machines of their own, with floating addresses that keepalived moves.
import { spawnSync } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { BRIDGE_ADDRESS } from "./lan.mjs";
import { ROOT, Workspace } from "./process.mjs";
import { configure } from "./site.mjs";

/** @typedef {import("./cluster.mjs").Cluster} Cluster */
/** @typedef {import("./lan.mjs").Machine} Machine */

const PORT = 8080;
export const FLOATING = ["10.78.0.21", "10.78.0.22"];
// When the first process of a PID namespace ends, so does all that keepalived has forked.
export const UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"];

/**
 * @param {Cluster} cluster
 * @param {Machine[]} machines One for each edge.
 */
export async function layOut(cluster, machines) {
  for (const shield of cluster.shields) {
    await configure(cluster, shield, { host: BRIDGE_ADDRESS, listen: "0.0.0.0", admin_listen: "0.0.0.0" });
  }
  for (const [index, edge] of cluster.edges.entries()) {
    const { address, prefix } = machines[index];
    const everywhere = { listen: "0.0.0.0", admin_listen: "0.0.0.0" };
    await configure(cluster, edge, {
      host: address,
      port: PORT,
      floating_address: FLOATING[index],
      ...everywhere,
    });
    edge.url = `http://${address}:${PORT}`;
    edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", address);
    edge.entry.command.unshift(...prefix);
  }
}

/**
 * @param {Cluster} cluster
 * @param {string} name
 * @param {Machine} machine
 */
export async function startKeepalived(cluster, name, machine) {
  const script = join(ROOT, "packaging/prepare-floating-addresses");
  const file = cluster.workspace.path(`${name}.conf`);
  await writeFile(
    file,
    await cluster.command("keepalived", "--name", name, "--interface", "eth0", "--script", script),
  );
  const files = ["--use-file", file, "--pid", `${file}.pid`, "--vrrp_pid", `${file}.vrrp.pid`];
  const child = cluster.workspace.start([
    ...machine.prefix,
    "keepalived",
    "--dont-fork",
    "--log-console",
    "--vrrp",
    ...files,
  ]);
  // Its own children would keep the pipes open.
  child.process.on("exit", () =>
    [child.process.stdout, child.process.stderr].forEach((pipe) => pipe.destroy()),
  );
}

/**
 * Runs a file of tests again, with TIDEWAVE_OWN_NETWORK set, and gives its output.
 * @param {import("node:test").TestContext} t
 * @param {string} url
 */
export async function runInOwnNetwork(t, url) {
  const command = [...UNSHARE, process.execPath, "--test-reporter=tap", new URL(url).pathname];
  const env = { TIDEWAVE_OWN_NETWORK: "1", NODE_TEST_CONTEXT: "" };
  return (await Workspace.open(t)).start(command, env).finished();
}

export function canMakeNetworks() {
  return spawnSync(UNSHARE[0], [...UNSHARE.slice(1), "nft", "add table inet probe"]).status === 0;
}
