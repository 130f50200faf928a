// Real clients on edges that send TCP themselves, each on a machine of its own on an Ethernet.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import { test } from "node:test";

import { HlsJs, openBrowser } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { UNSHARE, canMakeNetworks } from "./support/floating.mjs";
import { BRIDGE_ADDRESS, Machine } from "./support/lan.mjs";
import { FfmpegPlayer, words } from "./support/media.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";
import { TOP, testCardCommand } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

const DIRECT = "tidewave_edge_direct_connections";
const FAR_ADDRESS = "192.0.2.12";

/**
 * The first machine reaches the second's far addresses through a router with a small MTU.
 * @param {Workspace} network
 */
async function makeMachines(network) {
  await Machine.makeBridge(network);
  const [first, second] = [await Machine.plugIn(network, 11), await Machine.plugIn(network, 12)];
  /** @param {string[]} prefix @param {string} script */
  const run = (prefix, script) => network.start([...prefix, "sh", "-ec", script]).finished();
  await run(
    [],
    `cd /proc/sys/net; echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding
    echo 0 | tee ipv4/conf/all/send_redirects ipv4/conf/lan/send_redirects
    ip address add fd77::1/64 dev lan nodad; ip route add ${FAR_ADDRESS} dev lan mtu lock 1000`,
  );
  await run(
    first.prefix,
    `ip address add fd77::11/64 dev eth0 nodad; ip route add default via ${BRIDGE_ADDRESS}`,
  );
  await run(second.prefix, `ip address add ${FAR_ADDRESS} dev eth0`);
  return [first, second];
}

/**
 * @param {Cluster} cluster
 * @param {Machine[]} machines One for each edge.
 */
async function layOut(cluster, machines) {
  for (const shield of cluster.shields)
    await configure(cluster, shield, { host: BRIDGE_ADDRESS, listen: "::", admin_listen: "::" });
  for (const [index, edge] of cluster.edges.entries()) {
    const { address, prefix } = machines[index];
    await configure(cluster, edge, {
      host: address,
      listen: "::",
      admin_listen: "::",
      port: 80,
      tls_port: 443,
      loops: 2,
      transport: "direct",
      network_cards: "eth0",
      backup_url: index === 0 ? `https://${machines[1].address}` : "",
    });
    edge.url = `http://${address}`;
    edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", address);
    edge.entry.command.unshift(...prefix);
  }
}

/** @param {import("node:test").TestContext} t */
async function watchDirectly(t) {
  const machines = await makeMachines(await Workspace.open(t));
  const [cluster, openPage] = await Promise.all([
    Cluster.start(t, { edges: 2, init: ["--tls"], prepare: (made) => layOut(made, machines) }),
    openBrowser(t, { args: ["--no-proxy-server"] }),
  ]);
  const { workspace } = cluster;
  const [edge, backup] = cluster.edges;
  workspace.start(testCardCommand("ts", cluster.ingestUrl("match")));
  const master = cluster.masterUrl("match");
  const masters = [master, master.replace("http:", "https:")];
  const top = (await Session.join(master)).variants[TOP];
  await top.reload();
  const { url, bytes } = top.entries[0];

  /** The kernel must have sent next to nothing of it. @param {string} options @param {string[]} [prefix] */
  async function curl(options, from = url, prefix = []) {
    const sentByKernel = async () => {
      const counters = workspace.start([...machines[0].prefix, ...words("nstat -asz TcpExtTCPOrigDataSent")]);
      return Number(/Sent +(\d+)/.exec(await counters.finished())?.[1]);
    };
    const files = ["a", "b", "c", "d"];
    const targets = files.flatMap((file) => ["-o", file, from]);
    const before = await sentByKernel();
    await workspace.start([...prefix, ...words(`curl -sSfk -m 60 ${options}`), ...targets]).finished();
    for (const file of files) assert.ok(bytes.equals(await readFile(workspace.path(file))), options);
    assert.ok((await sentByKernel()) - before < (2 * bytes.length) / 1500, options);
  }

  await t.test("curl gets every byte", async () => {
    await curl("--http1.1");
    for (const options of ["--http1.1", "--http2", "--http2 --connect-to ::[fd77::11]:"])
      await curl(options, url.replace("http:", "https:"));
    await curl(`--interface ${FAR_ADDRESS}`, url, machines[1].prefix);
  });

  await t.test("a port that the host redirects is served too", async () => {
    const rules =
      "table ip nat { chain in { type nat hook prerouting priority 0; tcp dport 8080 redirect to :80; }; }";
    await workspace.start([...machines[0].prefix, "nft", rules]).finished();
    await workspace.start([...words("curl -sSf -m 20 -o a --connect-to :::8080"), url]).finished();
    assert.ok(bytes.equals(await readFile(workspace.path("a"))));
  });

  const browsers = await Promise.all(masters.map(async (each) => HlsJs.play(await openPage(), each)));
  await t.test("ffmpeg and Chromium play", async () => {
    const players = masters.map(
      (each) => new FfmpegPlayer(workspace, each.replace(machines[0].address, machines[1].address)),
    );
    await Promise.all([...browsers, ...players].map((player) => player.playFor(3)));
    assert.ok((await edge.metric(DIRECT)) >= browsers.length);
    assert.ok((await backup.metric(DIRECT)) >= players.length);
    for (const player of players) player.assertMissedNothing();
    await Promise.all(players.map((player) => player.child.stop()));
    await until("their connections to end", async () => (await backup.metric(DIRECT)) === 0);
  });

  await t.test("a killed edge resets even a silent viewer, and Chromium plays on", async () => {
    const silent = connect(80, machines[0].address);
    t.after(() => silent.destroy());
    let received = 0;
    silent.on("data", (data) => (received += data.length));
    silent.write(`GET ${url.slice(edge.url.length)} HTTP/1.1\r\nHost: edge\r\n\r\n`);
    await until("the segment", () => received > bytes.length);
    await browsers[0].playFor(0.5); // Its last acknowledgement must not be what brings the reset.
    const [[error]] = await Promise.all([
      once(silent, "error", { signal: AbortSignal.timeout(20_000) }),
      edge.kill(),
    ]);
    assert.equal(error.code, "ECONNRESET");
    await until("both to fail over", async () => (await backup.metric(DIRECT)) >= browsers.length);
    for (const browser of browsers) {
      const { time } = await browser.state();
      await until("more video", async () => (await browser.state()).time > time + 1);
      assert.ok((await browser.state()).errors.every(({ fatal }) => !fatal));
    }
  });

  await t.test("it starts again", async () => {
    await edge.restart();
    await curl("--http1.1");
  });

  await t.test("`tidewave restart` refuses no connection, and it then sends directly again", async () => {
    const restart = workspace.start([TIDEWAVE, "restart", edge.name, "--config", cluster.config]);
    const downloads = async () => {
      while (restart.running) assert.ok(bytes.equals((await ask(url)).body));
    };
    await Promise.all([downloads(), downloads(), restart.finished()]);
    await curl("--http1.1");
  });
}

if (process.env.TIDEWAVE_OWN_NETWORK) {
  test("clients use the direct transport", watchDirectly);
} else {
  const skip = !canMakeNetworks() && "it needs root, network namespaces and nftables";
  test("clients use the direct transport, in a network of their own", { skip }, async (t) => {
    const command = [...UNSHARE, process.execPath, "--test-reporter=tap", new URL(import.meta.url).pathname];
    const env = { TIDEWAVE_OWN_NETWORK: "1", NODE_TEST_CONTEXT: "", no_proxy: "*" };
    assert.match(await (await Workspace.open(t)).start(command, env).finished(), /^# pass 7$/m);
  });
}
