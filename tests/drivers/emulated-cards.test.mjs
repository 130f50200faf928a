// An edge under real drivers, on the cards that QEMU emulates. It needs root, qemu-system-x86 and busybox-static:
//
//   apt-get download linux-image-6.1.0-61-amd64; dpkg -x linux-image-*.deb /tmp/kernel
//   KERNEL=/tmp/kernel unshare --net node --test tests/drivers/emulated-cards.test.mjs
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { Agent, get } from "node:http";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { BRIDGE_ADDRESS, Machine } from "../end_to_end/support/lan.mjs";
import { ROOT, Workspace } from "../end_to_end/support/process.mjs";
import { configure } from "../end_to_end/support/site.mjs";
import { Session, readPlaylist } from "../end_to_end/support/viewer.mjs";

const KERNEL = process.env.KERNEL ?? assert.fail("set KERNEL to an unpacked linux-image package");
const DIRECT = "tidewave_edge_direct_connections";
const SEGMENT = Buffer.concat(
  Array.from({ length: 5000 }, () => [Buffer.from("471fff10", "hex"), randomBytes(184)]).flat(),
);
let machines = 10;

test("the network is made", async (t) => {
  const workspace = await Workspace.open(t);
  await Machine.makeBridge(workspace);
  await workspace
    .start(["sh", "-ec", "ip tuntap add tap0 mode tap; ip link set tap0 master lan up"])
    .finished();
});

/**
 * @param {import("node:test").TestContext} t
 * @param {string} card
 * @param {Record<string, string>} settings
 */
async function bootEdge(t, card, settings) {
  const address = `10.78.0.${++machines}`;
  const everywhere = { listen: "::", admin_listen: "::" };
  const cluster = await Cluster.create(await Workspace.open(t));
  const [edge] = cluster.edges;
  for (const shield of cluster.shields)
    await configure(cluster, shield, { host: BRIDGE_ADDRESS, ...everywhere });
  await configure(cluster, edge, { host: address, port: 80, ...everywhere, ...settings });
  edge.url = `http://${address}`;
  edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", address);
  edge.entry.command.unshift(
    join(ROOT, "tests/drivers/boot"),
    KERNEL,
    card,
    address,
    dirname(cluster.config),
  );
  for (const node of cluster.nodes) node.start();
  // An emulated machine starts more slowly than ready() allows.
  for (const began = Date.now(); !edge.log.includes("started"); await sleep(200))
    assert.ok(edge.child?.running && Date.now() - began < 120_000, edge.log);
  await Promise.all(cluster.nodes.map((node) => node.ready()));

  const packager = cluster.packager("match");
  await packager.putMaster({ only: 4_000_000 });
  for (let number = 0; number < 4; number++) await packager.publish("only", number, SEGMENT);

  /** Each call of what it gives fetches a segment, on the same connection while that lasts. */
  const viewer = async (base = edge.url) => {
    const [rendition] = (await Session.join(cluster.masterUrl("match"))).variants;
    const { pathname, search } = new URL((await readPlaylist(rendition.url)).segments[0].uri, rendition.url);
    const agent = new Agent({ keepAlive: true, maxSockets: 1 });
    t.after(() => agent.destroy());
    return async () => {
      const [reply] = await once(get(base + pathname + search, { agent }), "response");
      const { socket } = reply;
      assert.ok(SEGMENT.equals(Buffer.concat(await reply.toArray())));
      return /** @type {import("node:net").Socket} */ (socket);
    };
  };
  return { cluster, edge, viewer };
}

for (const card of ["virtio-net-pci", "e1000e", "vmxnet3"]) {
  test(`the direct transport on ${card}`, { timeout: 300_000 }, async (t) => {
    const { cluster, edge, viewer } = await bootEdge(t, card, {
      transport: "direct",
      network_cards: "eth0, eth1",
    });
    const fetchSegment = await viewer();
    const first = await fetchSegment();
    assert.equal(await edge.metric(DIRECT), 1, edge.log);

    // libslirp offers no SACK.
    await (
      await viewer("http://127.0.0.1:8080")
    )();
    assert.equal(await edge.metric(DIRECT), 1);

    const shape = (/** @type {string} */ how) => cluster.workspace.start(["sh", "-ec", how]).finished();
    await shape(`nft 'table inet loss { chain in { type filter hook input priority 0;
      tcp sport 80 numgen random mod 10 0 drop; }; }'`);
    try {
      for (let round = 0; round < 5; round++) assert.equal(await fetchSegment(), first);
    } finally {
      await shape("nft delete table inet loss");
    }

    await cluster.command("restart", "edge-0");
    const socket = await (await viewer())();
    assert.ok((await edge.metric(DIRECT)) >= 1, edge.log);

    socket.setKeepAlive(false);
    await sleep(300); // Its last acknowledgement must not be what brings the reset.
    const reset = once(socket, "error");
    edge.child?.process.stdin.write("\n");
    assert.equal((await reset)[0].code, "ECONNRESET");
  });

  test(`the defaults on ${card}`, { timeout: 300_000 }, async (t) => {
    const { cluster, edge, viewer } = await bootEdge(t, card, {});
    const fetchSegment = await viewer();
    for (let round = 0; round < 5; round++) await fetchSegment();
    assert.equal(await edge.metric(DIRECT), 0);
    assert.match(await cluster.command("status"), /acknowledgement filter in XDP: XDP has not been tried/);
  });
}
