// Three sites of two edges, which viewers reach over TLS by their sites' names, on paths with delay and loss.
//
// Each edge has a machine of lan.mjs, and a second address there for viewers. Their packets pass
// tests/support/delay_line.cc and a gateway. Use it only in network and mount namespaces of the test's own.
import { writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";

import { Cluster } from "./cluster.mjs";
import { BRIDGE_ADDRESS, Machine } from "./lan.mjs";
import { TIDEWAVE, Workspace, until } from "./process.mjs";
import { configure } from "./site.mjs";

/** @typedef {import("./cluster.mjs").Node} Node */

/** From the viewers to each site, one way. */
export const DELAYS_MS = { home: 10, east: 40, west: 40 };
const SITES = Object.keys(DELAYS_MS);
const [PORT, TLS_PORT] = [8080, 8443];
const VIEWERS = "10.88.0.2";
const FIRST_EDGE = 11;

/** @param {string} site */
export const urlOf = (site) => `https://${site}.live.test:${TLS_PORT}`;

/** @param {string} site */
const siteTable = (site) => `[sites.${site}]\nurl = "${urlOf(site)}"\nregion = "${site}"\n`;

export class WanEdge {
  /**
   * @param {Node} node
   * @param {Machine} machine
   * @param {number} number Of both its addresses.
   * @param {import("./process.mjs").Child} line
   */
  constructor(node, machine, number, line) {
    this.node = node;
    this.machine = machine;
    this.number = number;
    this.line = line;
    this.publicAddress = `10.79.0.${number}`;
  }

  /** Concerns only viewers. @param {number} delayMs */
  setPath(delayMs, lossPercent = 0) {
    this.line.process.stdin.write(`${this.number} ${delayMs} ${lossPercent}\n`);
  }
}

/**
 * @param {import("node:test").TestContext} t
 * @param {string} [toml] Appended to cluster.toml.
 */
export async function startWan(t, toml = "") {
  const network = await Workspace.open(t);
  const run = (/** @type {string} */ script, /** @type {string[]} */ prefix = []) =>
    network.start([...prefix, "sh", "-ec", script]).finished();
  await Machine.makeBridge(network);
  const gateway = await Machine.plugIn(network, 2);
  const line = network.start([join(dirname(TIDEWAVE), "delay-line")]);
  await until("the delay line", () => line.output || !line.running);
  if (!line.running) await line.finished();
  await run(`ip link set far netns ${gateway.pid}; ip link set near up txqueuelen 10000
    ip address add ${VIEWERS} dev near; ip route add 10.79.0.0/24 dev near`);
  await run(
    `echo 1 > /proc/sys/net/ipv4/ip_forward; ip link set far up txqueuelen 10000
    ip route add ${VIEWERS} dev far; ip route add 10.79.0.0/24 dev eth0`,
    gateway.prefix,
  );

  /** @type {Record<string, WanEdge[]>} */
  const sites = Object.fromEntries(SITES.map((site) => [site, []]));
  const everywhere = { listen: "0.0.0.0", admin_listen: "0.0.0.0" };
  /** @param {Cluster} cluster */
  const prepare = async (cluster) => {
    await run(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=live.test \
      -addext 'subjectAltName=DNS:*.live.test' -keyout https.key -out https.pem
      cp https.pem https.key '${cluster.workspace.path("cluster/secrets")}'`);
    process.env.SSL_CERT_FILE = network.path("https.pem");
    await configure(cluster, cluster.shields[0], { host: BRIDGE_ADDRESS, ...everywhere });
    let hosts = "127.0.0.1 localhost\n";
    for (const [index, node] of cluster.edges.entries()) {
      const site = /** @type {keyof typeof DELAYS_MS} */ (SITES[Math.floor(index / 2)]);
      const machine = await Machine.plugIn(network, FIRST_EDGE + index);
      const edge = new WanEdge(node, machine, FIRST_EDGE + index, line);
      const { address, prefix } = machine;
      await run(
        `ip address add ${edge.publicAddress}/24 dev eth0; ip route add ${VIEWERS} via ${gateway.address}`,
        prefix,
      );
      await configure(cluster, node, { host: address, port: PORT, tls_port: TLS_PORT, site, ...everywhere });
      node.url = `http://${address}:${PORT}`;
      node.entry.admin_url = node.entry.admin_url.replace("127.0.0.1", address);
      node.entry.command.unshift(...prefix);
      edge.setPath(DELAYS_MS[site]);
      sites[site].push(edge);
      hosts += `${edge.publicAddress} ${site}.live.test\n`;
    }
    await writeFile(network.path("hosts"), hosts);
    await run("mount --bind hosts /etc/hosts");
  };
  Object.assign(process.env, { RESOLV_MULTI: "on", no_proxy: "*" });
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges: 2 * SITES.length,
    init: ["--tls"],
    toml: SITES.map(siteTable).join("") + toml,
    prepare,
  });

  /**
   * As keepalived or anycast would. The heir resets whatever comes for the old connections.
   * @param {WanEdge} edge
   * @param {WanEdge} heir
   */
  const moveAddress = async (edge, heir) => {
    await run(`ip address add ${edge.publicAddress} dev eth0`, heir.machine.prefix);
    await run(`ip neighbour flush to ${edge.publicAddress}`, gateway.prefix);
  };
  return { cluster, sites, moveAddress };
}
