// Edges that share one name and one port, as a real site's do. Only the players know the name: each runs in a mount
// namespace of its own, with another hosts file.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { networkInterfaces } from "node:os";

const NAME = "live.test";

/** @typedef {import("./cluster.mjs").Cluster} Cluster */
/** @typedef {import("./cluster.mjs").Node} Node */

/**
 * Sets keys in a node's table, before it starts.
 * @param {Cluster} cluster
 * @param {Node} node
 * @param {Record<string, string | number>} settings
 */
export async function configure(cluster, node, settings) {
  const tables = (await readFile(cluster.config, "utf8")).split("[[node]]\n");
  const index = tables.findIndex((table) => table.includes(`name = "${node.name}"`));
  const kept = tables[index].split("\n").filter((line) => !(line.split(" ")[0] in settings));
  const added = Object.entries(settings).map(([key, value]) => `${key} = ${JSON.stringify(value)}`);
  tables[index] = [...added, ...kept].join("\n");
  await writeFile(cluster.config, tables.join("[[node]]\n"));
}

/**
 * Moves the edges to the first one's ports, each on a loopback address of its own.
 * @param {Cluster} cluster
 * @param {Node[]} edges They have a `tls_port`, and have not started.
 */
export async function shareName(cluster, edges) {
  const [port, tlsPort] = [edges[0].url, `${edges[0].entry.tls_url}`].map((url) => Number(new URL(url).port));
  const addresses = edges.map((_, index) => `127.0.0.${index + 1}`);
  for (const [index, edge] of edges.entries()) {
    const address = addresses[index];
    await configure(cluster, edge, {
      host: address,
      listen: address,
      admin_listen: address,
      port,
      tls_port: tlsPort,
    });
    edge.url = `http://${address}:${port}`;
    edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", address);
  }
  await writeFile(
    cluster.workspace.path("hosts"),
    addresses.map((address) => `${address} ${NAME}\n`).join(""),
  );
}

/**
 * Where players find the edges of `shareName`. `prefix` goes before a command that is to know the name.
 * @param {Cluster} cluster
 */
export function sharedName(cluster) {
  const own = Object.values(networkInterfaces()).flat();
  assert.ok(
    own.some((each) => each?.family === "IPv4" && each.address !== "127.0.0.1"),
    "GStreamer resolves no name on a machine with only 127.0.0.1: try `ip addr add 127.0.0.2/8 dev lo`",
  );
  const [{ url, entry }] = cluster.edges;
  const mountAndRun = 'mount --bind "$0" /etc/hosts && RESOLV_MULTI=on no_proxy="*" exec "$@"';
  return {
    url: url.replace("127.0.0.1", NAME),
    tlsUrl: `${entry.tls_url}`.replace("127.0.0.1", NAME),
    prefix: [
      "unshare",
      "--map-root-user",
      "--mount",
      "sh",
      "-c",
      mountAndRun,
      cluster.workspace.path("hosts"),
    ],
  };
}
