// Runs the unit's own command lines, and stands in for systemd.
import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { printed } from "./support/operator.mjs";
import { ROOT, TIDEWAVE, Workspace } from "./support/process.mjs";

const UNIT = await readFile(`${ROOT}packaging/tidewave-role@.service.in`, "utf8");

// Node.js has no Unix datagram sockets.
const PRINT_DATAGRAMS = `use IO::Socket::UNIX; $| = 1;
  $socket = IO::Socket::UNIX->new(Type => SOCK_DGRAM, Local => $ARGV[0]) or die $!;
  print "bound\\n"; print "$text\\n" while defined $socket->recv($text, 4096)`;

/** @typedef {import("./support/cluster.mjs").Node} Node */

/** @param {string} key @param {Cluster} cluster @param {Node} node */
function unitCommand(key, cluster, node) {
  /** @type {Record<string, string>} */
  const values = {
    "@prefix@/bin/tidewave": TIDEWAVE,
    "@role@": node.entry.role,
    "/var/lib/tidewave/cluster.toml": cluster.config,
    "%i": node.name,
    $MAINPID: `${node.child?.process.pid}`,
  };
  const [, line] = UNIT.match(new RegExp(`^${key}=(.*)$`, "m")) ?? assert.fail(`the unit has no ${key}`);
  return line.split(" ").map((word) => values[word] ?? word);
}

/** Gives the process that prints the node's notifications. @param {Cluster} cluster @param {Node} node */
async function startUnit(cluster, node) {
  const socket = cluster.workspace.path(`${node.name}.notify`);
  await rm(socket, { force: true });
  const manager = cluster.workspace.start(["perl", "-e", PRINT_DATAGRAMS, socket], { LC_ALL: "C" });
  await printed(manager, /bound/);
  node.child = cluster.workspace.start(unitCommand("ExecStart", cluster, node), { NOTIFY_SOCKET: socket });
  return manager;
}

test("each role says that it is up with no other node running, and a failed start says nothing", async (t) => {
  assert.match(UNIT, /^Type=notify$/m);
  const cluster = await Cluster.create(await Workspace.open(t), { init: ["--routers", "1"] });
  for (const [node] of [cluster.origins, cluster.shields, cluster.edges, cluster.routers]) {
    await printed(await startUnit(cluster, node), /READY=1/);
    assert.equal(await node.metric("tidewave_reload_failed"), 0);

    const holdsThePorts = node.child;
    const manager = await startUnit(cluster, node);
    assert.equal(await node.child?.ended, 1);
    await holdsThePorts?.stop();
    assert.equal(manager.output, "bound\n");
  }
});

test("a restart in place is a reload to systemd, and no stop", async (t) => {
  const cluster = await Cluster.start(t);
  const [shield] = cluster.shields;
  await shield.kill();
  const manager = await startUnit(cluster, shield);
  await shield.ready();
  await cluster.workspace.start([TIDEWAVE, "restart", "--config", cluster.config, shield.name]).finished();
  await printed(manager, /READY=1[^]*READY=1\n/);
  assert.equal(manager.output, "bound\nREADY=1\nRELOADING=1\nREADY=1\n");
});

test("the unit's reload needs no admin credential, and fails with the reason", async (t) => {
  const cluster = await Cluster.create(await Workspace.open(t));
  const [edge] = cluster.edges;
  await rm(cluster.workspace.path("cluster/secrets/admin.token"));
  await startUnit(cluster, edge);
  await printed(edge.child, /started/);
  const good = await readFile(cluster.config, "utf8");
  const reload = async (/** @type {string} */ text, /** @type {number} */ code) => {
    await writeFile(cluster.config, text);
    const command = cluster.workspace.start(unitCommand("ExecReload", cluster, edge));
    assert.equal(await command.ended, code, command.output);
    return command.output;
  };
  const withOtherPort = (/** @type {string} */ url) => good.replace(`= ${new URL(url).port}\n`, "= 1\n");

  assert.match(await reload(withOtherPort(edge.url), 1), /older configuration: .* cannot change `port`/);
  assert.equal(await edge.metric("tidewave_reload_failed"), 1);
  await reload(good, 0);
  assert.equal(await edge.metric("tidewave_reload_failed"), 0);
  assert.match(await reload(`${good}\nmax_viewer = 5\n`, 1), /cluster.toml:\d+: `max_viewer`/);
  assert.match(await reload(withOtherPort(edge.entry.admin_url), 1), /`admin_port` 1, which a reload cannot/);
});
