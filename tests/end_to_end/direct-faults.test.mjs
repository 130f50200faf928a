// An edge with the direct transport, on hosts and networks that are in its way.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile, readdir } from "node:fs/promises";
import { Agent, get } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { UNSHARE, canMakeNetworks } from "./support/floating.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { BRIDGE_ADDRESS, Machine } from "./support/lan.mjs";
import { words } from "./support/media.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { startRehearsal } from "./support/rehearse.mjs";
import { configure } from "./support/site.mjs";
import { Session, readPlaylist } from "./support/viewer.mjs";

const DIRECT = "tidewave_edge_direct_connections";
const CAP_NET_BIND_SERVICE = 1n << 10n;
// CAP_NET_ADMIN, CAP_NET_RAW, CAP_PERFMON and CAP_BPF.
const GRANTED = (1n << 12n) | (1n << 13n) | (1n << 38n) | (1n << 39n);
const SEGMENT = Buffer.concat(
  Array.from({ length: 500 }, () => [Buffer.from("471fff10", "hex"), randomBytes(184)]).flat(),
);
const FIREWALL = `nft 'table inet firewall { chain in { type filter hook input priority 0;
  ct state invalid drop; ct state established accept; }; }'`;

/** @typedef {import("node:test").TestContext} Test */

let machines = 10;

/**
 * An edge on a machine of its own, with a channel.
 * @param {Test} t
 * @param {{ script?: string, limits?: string }} [host] What its machine runs first, and what goes before its command.
 */
async function startEdge(t, { script = "", limits = "env" } = {}) {
  const network = await Workspace.open(t);
  const machine = await Machine.plugIn(network, ++machines);
  const run = (/** @type {string} */ lines, prefix = machine.prefix) =>
    network.start([...prefix, "sh", "-ec", lines], { ADDRESS: machine.address }).finished();
  await run(`ip address add fd77::${machines}/64 dev eth0 nodad; ${script}`);
  const everywhere = { listen: "::", admin_listen: "::" };
  const prepare = async (/** @type {Cluster} */ made) => {
    for (const shield of made.shields) await configure(made, shield, { host: BRIDGE_ADDRESS, ...everywhere });
    const [edge] = made.edges;
    const direct = { transport: "direct", network_cards: "eth0" };
    await configure(made, edge, { host: machine.address, port: 80, ...everywhere, ...direct });
    edge.url = `http://${machine.address}`;
    edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", machine.address);
    edge.entry.command.unshift(...machine.prefix, ...words(limits));
  };
  const cluster = await Cluster.start(t, { prepare });
  const packager = cluster.packager("match");
  await packager.putMaster({ only: 400_000 });
  for (let number = 0; number < 4; number++) await packager.publish("only", number, SEGMENT);
  const [rendition] = (await Session.join(cluster.masterUrl("match"))).variants;
  const path = new URL((await readPlaylist(rendition.url)).segments[0].uri, rendition.url).href.slice(
    cluster.edges[0].url.length,
  );

  /** Each call of what it gives fetches a segment, on the same connection while that lasts. */
  const viewer = (host = machine.address) => {
    const agent = new Agent({ keepAlive: true, maxSockets: 1 });
    t.after(() => agent.destroy());
    return async (headers = {}) => {
      const [reply] = await once(
        get({ host, path, agent, headers, signal: AbortSignal.timeout(20_000) }),
        "response",
      );
      const { socket } = reply;
      assert.ok(SEGMENT.equals(Buffer.concat(await reply.toArray())));
      return /** @type {import("node:net").Socket} */ (socket);
    };
  };
  const status = async () => {
    const command = cluster.workspace.start([TIDEWAVE, "status", "--config", cluster.config]);
    await command.ended;
    return command.output;
  };
  const [edge] = cluster.edges;
  const proc = (/** @type {string} */ path) => `/proc/${edge.child?.process.pid}/${path}`;
  /** Those that any of its threads has. */
  const capabilities = async () => {
    let all = 0n;
    for (const thread of await readdir(proc("task")))
      all |= BigInt(
        `0x${/CapPrm:\s+(\w+)/.exec(await readFile(proc(`task/${thread}/status`), "utf8"))?.[1]}`,
      );
    return all;
  };
  const childNamed = async (/** @type {string} */ name) => {
    for (const child of words(await readFile(proc(`task/${edge.child?.process.pid}/children`), "utf8")))
      if ((await readFile(`/proc/${child}/comm`, "utf8")).trim() === name) return Number(child);
    assert.fail(`the edge has no child ${name}`);
  };
  const hosts = [machine.address, `fd77::${machines}`];
  return { cluster, edge, machine, hosts, run, viewer, status, capabilities, childNamed };
}

/**
 * @param {Parameters<typeof startEdge>[1]} host
 * @param {RegExp} why
 */
const fallsBack = (host, why) => async (/** @type {Test} */ t) => {
  const { cluster, edge, viewer, status, capabilities } = await startEdge(t, host);
  await viewer()();
  assert.equal(await edge.metric(DIRECT), 0);
  assert.match(await status(), new RegExp(`edge-0: uses the kernel's TCP.*${why.source}`));
  assert.equal((await capabilities()) & GRANTED, 0n);
  await cluster.command("restart", "edge-0");
};

/**
 * A viewer whose requests a router cuts into fragments. Its first has been answered.
 * @param {Test} t
 * @param {string} firewall
 */
async function viewInFragments(t, firewall) {
  const far = `192.0.2.${machines}`;
  const { edge, machine, run, viewer } = await startEdge(t, {
    script: `${firewall}; ip address add ${far} dev eth0`,
  });
  const router = await Machine.plugIn(machine.workspace, ++machines);
  await run(
    `cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects conf/*/rp_filter
    ip route add ${far} via $ADDRESS mtu lock 1400`,
    router.prefix,
  );
  await run(`ip route add ${far} via ${router.address} mtu lock 1500; ip link set lan gso_max_segs 1`, []);
  const fetchSegment = viewer(far);
  const askAgain = () => fetchSegment({ Cookie: `a=${"x".repeat(2000)}` });
  const socket = await askAgain();
  assert.equal(await edge.metric(DIRECT), 1);
  return { askAgain, socket, run };
}

const without = (/** @type {string} */ capability) => ({
  limits: `setpriv --bounding-set -sys_admin,-${capability} --inh-caps -all`,
});

/** @type {Record<string, (t: Test) => Promise<void>>} */
const CASES = {
  "it runs without CAP_NET_RAW": fallsBack(without("net_raw"), /CAP_NET_RAW/),
  "it runs without CAP_NET_ADMIN": fallsBack(without("net_admin"), /CAP_NET_ADMIN/),
  // A veth needs a receive queue for each of its peer's transmit queues.
  "it runs on a card that refuses XDP": fallsBack(
    {
      script: `ip link set eth0 down; ip link set eth0 name plain up
        ip link add eth0 numrxqueues 1 numtxqueues 1 type veth peer name wide numtxqueues 2; ip link set eth0 up`,
    },
    /driver of eth0 refuses XDP/,
  ),

  async "status names the bridge above the card"(t) {
    const { viewer, status } = await startEdge(t, {
      script: `ip address flush dev eth0; ip link add upper up type bridge; ip link set eth0 master upper
        ip address add $ADDRESS/24 dev upper`,
    });
    await viewer()();
    assert.match(await status(), /viewers arrive by upper, so name that in `network_cards`/);
  },

  async "a firewall's table keeps nothing of its connections"(t) {
    const { edge, hosts, run, viewer } = await startEdge(t, { script: FIREWALL });
    const sockets = [await viewer(hosts[0])(), await viewer(hosts[1])()];
    assert.equal(await edge.metric(DIRECT), 2);
    const lasting = (await run("cat /proc/net/nf_conntrack"))
      .split("\n")
      .filter((line) => /ESTABLISHED/.test(line));
    assert.ok(lasting.length > 0, "the other entries are gone");
    for (const { localPort } of sockets)
      assert.doesNotMatch(lasting.join("\n"), new RegExp(`sport=${localPort} dport=80 `));
  },

  async "a restart never leaves the card without a program"(t) {
    const { cluster, edge, machine, viewer } = await startEdge(t);
    const watcher = cluster.workspace.start([
      ...machine.prefix,
      ...["sh", "-c", "while ip link show eth0 | grep -q xdp; do :; done"],
    ]);
    await cluster.command("restart", "edge-0");
    await viewer()();
    assert.equal(await edge.metric(DIRECT), 1);
    assert.ok(watcher.running);
  },

  async "a killed edge resets its viewers, though its link is out for a second"(t) {
    const { edge, machine, run, viewer } = await startEdge(t, { script: FIREWALL });
    const socket = await viewer()();
    socket.setKeepAlive(false);
    assert.equal(await edge.metric(DIRECT), 1);
    await sleep(300); // Its last acknowledgement must not be what brings the reset.
    await machine.goSilent();
    const reset = once(socket, "error", { signal: AbortSignal.timeout(20_000) });
    edge.child?.process.kill("SIGKILL");
    await sleep(1000);
    await run(`ip link set ${machine.port} master lan`, []);
    assert.equal((await reset)[0].code, "ECONNRESET");
  },

  async "requests may come in fragments"(t) {
    const { askAgain, socket, run } = await viewInFragments(t, FIREWALL);
    assert.equal(await askAgain(), socket);
    assert.match(await run("nstat -asz IpReasmOKs"), /OKs +2 /);
  },

  async "fragments pass a firewall that takes up no connection midway"(t) {
    const strict = `${FIREWALL}; echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose`;
    const { askAgain, run } = await viewInFragments(t, strict);
    let isAnswered = false;
    askAgain().then(
      () => (isAnswered = true),
      () => {},
    );
    // The first request, the second, and three repeats of that.
    const joined = async () => Number(/OKs +(\d+)/.exec(await run("nstat -asz IpReasmOKs"))?.[1]);
    await until("an answer, or repeats", async () => isAnswered || (await joined()) >= 5);
    expectKnownIssue(t, "direct-fragments-meet-a-firewall", isAnswered, {
      wanted: (answered) => answered,
      today: (answered) => !answered,
    });
  },

  async "a killed edge keeps its program until it has sent its resets"(t) {
    const { edge, run, viewer, childNamed } = await startEdge(t);
    const socket = await viewer()();
    const guard = await childNamed("tidewave-resets");
    const reset = once(socket, "error");
    process.kill(guard, "SIGSTOP");
    try {
      await edge.kill();
      assert.match(await run("ip link show eth0"), /xdp/);
    } finally {
      process.kill(guard, "SIGCONT");
    }
    await reset;
    await edge.restart();
    await viewer()();
    assert.equal(await edge.metric(DIRECT), 1);
  },

  async "packets may come by another device"(t) {
    const { edge, hosts, machine, run, viewer } = await startEdge(t);
    const viewers = hosts.map((host) => viewer(host));
    const sockets = [await viewers[0](), await viewers[1]()];
    assert.equal(await edge.metric(DIRECT), 2);
    await run(
      `ip link add side up type veth peer name eth1 netns ${machine.prefix[1].slice("--net=".length)}`,
      [],
    );
    await run(
      "ip link set eth1 address 02:00:00:00:00:02 up; echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter",
    );
    for (const host of hosts)
      await run(
        `ip neighbour add ${host} dev side lladdr 02:00:00:00:00:02; ip route add ${host} dev side`,
        [],
      );
    for (const [index, fetchSegment] of viewers.entries()) assert.equal(await fetchSegment(), sockets[index]);
  },

  async "it stops taking connections over if its packets do not arrive"(t) {
    // Only the kernel's packets pass this rule, which marks them for the next.
    const script = `nft 'table inet marks { chain out { type filter hook output priority 0; meta mark set 1; }; }'
      nft 'table netdev filter { chain out { type filter hook egress device eth0 priority 0; tcp sport 80 meta mark 0 drop; }; }'`;
    const { edge, viewer, status } = await startEdge(t, { script });
    const probe = assert.rejects(viewer()(), { code: "ECONNRESET" });
    await until("the probe", async () => (await edge.metric(DIRECT)) === 1);
    await viewer()();
    await probe;
    await viewer()();
    assert.equal(await edge.metric(DIRECT), 0);
    assert.match(await status(), /uses the kernel's TCP.*do not answer/);
  },

  async "a rehearsal does not pass the kernel's TCP off as the direct transport"(t) {
    const args = ["home-links-direct", "--small"];
    const limits = words("setpriv --bounding-set -net_raw --inh-caps -all");
    const child = startRehearsal(await Workspace.open(t), args, limits);
    assert.notEqual(await child.ended, 0);
    assert.match(child.output, /the direct transport is off.*CAP_NET_RAW/);
  },

  async "it and its guard may only open low ports, also after a restart with more loops"(t) {
    // As under the package's unit.
    const granted = "-all,+bpf,+perfmon,+net_admin,+net_raw,+net_bind_service";
    const limits = `setpriv --securebits +noroot --inh-caps ${granted} --ambient-caps ${granted} --no-new-privs`;
    const { cluster, edge, viewer, capabilities, childNamed } = await startEdge(t, { limits });
    const broker = await childNamed("tidewave-broker");
    const check = async () => {
      await viewer()();
      await until("the hand-over", async () => (await edge.metric(DIRECT)) === 1);
      assert.equal(await capabilities(), CAP_NET_BIND_SERVICE);
      const guard = await readFile(`/proc/${await childNamed("tidewave-resets")}/status`, "utf8");
      assert.equal(BigInt(`0x${/CapPrm:\s+(\w+)/.exec(guard)?.[1]}`), CAP_NET_BIND_SERVICE);
      assert.equal(await childNamed("tidewave-broker"), broker);
    };
    await check();
    await configure(cluster, edge, { loops: 3 });
    await cluster.command("restart", "edge-0");
    await check();
    const stat = () => readFile(`/proc/${broker}/stat`, "utf8").catch(() => "");
    await edge.kill();
    await until("the broker to end", async () => !/tidewave-broker\) [^Z]/.test(await stat()));
  },

  async "a paused broker costs one viewer a new connection"(t) {
    const { edge, viewer, status, childNamed } = await startEdge(t);
    const earlier = viewer();
    const socket = await earlier();
    const broker = await childNamed("tidewave-broker");
    process.kill(broker, "SIGSTOP");
    try {
      const stat = () => readFile(`/proc/${broker}/stat`, "utf8");
      await until("the pause", async () => /\) T /.test(await stat()));
      await assert.rejects(viewer()(), { code: "ECONNRESET" });
      await viewer()();
      assert.equal(await earlier(), socket);
      assert.equal(await edge.metric(DIRECT), 1);
      assert.match(await status(), /uses the kernel's TCP.*tidewave-broker does not answer/);
    } finally {
      process.kill(broker, "SIGCONT");
    }
    await until("another hand-over", async () => (await viewer()()) && (await edge.metric(DIRECT)) > 1);
    assert.doesNotMatch(await status(), /uses the kernel's TCP/);
  },

  async "a restart does not hold viewers up for a paused broker"(t) {
    const { cluster, edge, viewer, status, childNamed } = await startEdge(t);
    const broker = await childNamed("tidewave-broker");
    process.kill(broker, "SIGSTOP");
    try {
      const restart = cluster.command("restart", "edge-0");
      await until("the restart", () => /"restarting"/.test(edge.log));
      const began = performance.now();
      await viewer()();
      assert.ok(performance.now() - began < 4000, "a segment must be fetchable within 4 s");
      await restart;
      assert.match(await status(), /tidewave-broker does not answer/);
    } finally {
      process.kill(broker, "SIGCONT");
    }
  },

  async "it serves on when its broker is killed"(t) {
    const { cluster, edge, viewer, status, childNamed } = await startEdge(t);
    const earlier = viewer();
    const socket = await earlier();
    const broker = await childNamed("tidewave-broker");
    process.kill(broker, "SIGKILL");
    const threads = async () => (await readdir(`/proc/${broker}/task`)).length;
    const stat = () => readFile(`/proc/${broker}/stat`, "utf8");
    await until("its end", async () => (await threads()) === 1 && /\) Z /.test(await stat()));
    await viewer()();
    assert.equal(await earlier(), socket);
    assert.equal(await edge.metric(DIRECT), 1);
    assert.match(await status(), /tidewave-broker does not answer/);
    await cluster.command("restart", "edge-0");
    await viewer()();
    assert.match(await status(), /tidewave-broker does not answer/);
  },
};

if (process.env.TIDEWAVE_OWN_NETWORK) {
  test("the network is made", async (t) => {
    const workspace = await Workspace.open(t);
    await Machine.makeBridge(workspace);
    await workspace.start(words("ip address add fd77::1/64 dev lan nodad")).finished();
  });
  for (const [name, play] of Object.entries(CASES)) test(name, play);
} else {
  const skip = !canMakeNetworks() && "it needs root, network namespaces and nftables";
  test("the direct transport meets faults, in a network of its own", { skip }, async (t) => {
    const command = [...UNSHARE, process.execPath, "--test-reporter=tap", new URL(import.meta.url).pathname];
    const env = { TIDEWAVE_OWN_NETWORK: "1", NODE_TEST_CONTEXT: "", no_proxy: "*" };
    const passes = new RegExp(`^# pass ${Object.keys(CASES).length + 1}$`, "m");
    assert.match(await (await Workspace.open(t)).start(command, env).finished(), passes);
  });
}
