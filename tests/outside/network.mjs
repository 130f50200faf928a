// Cuts links with nftables, and narrows them with tc. Only for a network namespace that the run has made for itself.
// Each node runs in a group of its own, by which the connections that it opens are marked.
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";

/** @import { LocalCluster, LocalNode } from "./cluster.mjs" */

/** @param {string[]} commands */
const nft = (commands) => promisify(execFile)("nft", [commands.join("; ")]);

/** @param {string} command */
const run = (command) => promisify(execFile)(command.split(" ")[0], command.split(" ").slice(1));

export class Network {
  #cuts = 0;

  /** @param {LocalCluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
  }

  /** Must come before the nodes start. */
  async prepare() {
    const rules = this.cluster.nodes.map((node, i) => {
      node.group = 61_000 + i;
      return `add rule inet outside mark_calls meta skgid ${node.group} ct direction original ct mark set ${node.group}`;
    });
    const chain = "add chain inet outside mark_calls { type filter hook output priority 0; }";
    // A client may get the port of a node's failed call, and with it that call's mark.
    const clients = `add rule inet outside mark_calls meta skgid ${process.getgid?.()} tcp flags == syn ct mark set 0`;
    await nft(["add table inet outside", chain, clients, ...rules]);
    await run("ip link set lo mtu 1500");
  }

  /**
   * Drops packets between `node` and `others`, and gives the function that heals the cut.
   * @param {LocalNode} node @param {LocalNode[]} others
   * @param {{ sent?: boolean, received?: boolean, clients?: boolean, percent?: number, action?: string }} lost
   */
  async cut(node, others, { sent = true, received = true, clients = false, percent = 100, action = "drop" }) {
    const [own, theirs] = [this.#ports([node]), this.#ports(others)];
    const callers = `{ ${[...others.map((other) => other.group), ...(clients ? [0] : [])].join(", ")} }`;
    const matches = [
      ...(sent ? [`ct mark ${node.group} tcp dport ${theirs}`, `ct mark ${callers} tcp sport ${own}`] : []),
      ...(received
        ? [`ct mark ${node.group} tcp sport ${theirs}`, `ct mark ${callers} tcp dport ${own}`]
        : []),
    ];
    const chain = `inet outside cut${this.#cuts++}`;
    const share = percent < 100 ? `numgen random mod 100 < ${percent}` : "";
    const rules = matches.map((match) => `add rule ${chain} ${match} ${share} ${action}`);
    await nft([`add chain ${chain} { type filter hook input priority 0; }`, ...rules]);
    return () => nft([`flush chain ${chain}`, `delete chain ${chain}`]);
  }

  /**
   * Sends all that the shields give these edges through one link with a queue of 100 ms, and gives the function that lifts that.
   * @param {LocalNode[]} edges @param {number} rate In bit/s.
   */
  async narrow(edges, rate) {
    await run("tc qdisc add dev lo root handle 1: htb");
    await run(`tc class add dev lo parent 1: classid 1:2 htb rate ${Math.round(rate)}`);
    await run(`tc qdisc add dev lo parent 1:2 bfifo limit ${Math.round(rate / 80)}`);
    const fills = `ct mark { ${edges.map(({ group }) => group)} } tcp sport ${this.#ports(this.cluster.all("shield"))}`;
    const chain = "inet outside thin";
    await nft([
      `add chain ${chain} { type filter hook output priority 10; }`,
      `add rule ${chain} ${fills} meta priority set 1:2`,
    ]);
    return async () => {
      await nft([`flush chain ${chain}`, `delete chain ${chain}`]);
      await run("tc qdisc del dev lo root");
    };
  }

  /** @param {LocalNode[]} nodes */
  #ports(nodes) {
    const tables = readFileSync(join(this.cluster.dir, "cluster.toml"), "utf8").split("\n[[node]]");
    const theirs = tables.filter((table) => nodes.some((node) => table.includes(`name = "${node.name}"`)));
    return `{ ${[...theirs.join("\n").matchAll(/^(?:peer_|tls_)?port = (\d+)/gm)].map(([, port]) => port).join(", ")} }`;
  }
}
