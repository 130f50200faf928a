// keepalived gives a site's addresses to its ready edges, and failing those to any whose port is open.
// If there is none, a machine refuses connections there.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { FLOATING, canMakeNetworks, layOut, runInOwnNetwork, startKeepalived } from "./support/floating.mjs";
import { Machine } from "./support/lan.mjs";
import { Workspace, until } from "./support/process.mjs";

// For an edge to go stale, and for keepalived to act on that.
const SETTLING_MS = 5000;

/** @param {import("node:test").TestContext} t */
async function followAddresses(t) {
  const network = await Workspace.open(t);
  await Machine.makeBridge(network);
  const machines = [await Machine.plugIn(network, 11), await Machine.plugIn(network, 12)];
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, prepare: (made) => layOut(made, machines) });
  for (const [index, { name }] of cluster.edges.entries())
    await startKeepalived(cluster, name, machines[index]);

  /** @param {string} when @param {number[]} holders The only machine that holds each address. */
  const areHeld = (when, holders) =>
    until(
      `the addresses to be at ${holders} when ${when}`,
      async () => {
        for (const [index, machine] of machines.entries()) {
          for (const [which, address] of FLOATING.entries())
            assert.equal(await machine.holds(address), holders[which] === index, `${address} at ${index}`);
        }
        return true;
      },
      30,
    );
  await areHeld("both are ready", [0, 1]);

  cluster.shields[0].pause();
  await sleep(SETTLING_MS);
  await areHeld("both are stale", [0, 1]);
  cluster.edges[0].pause();
  await areHeld("one hangs and the other is stale", [1, 1]);
  cluster.edges[0].resume();
  cluster.shields[0].resume();
  for (const edge of cluster.edges) await edge.ready();
  await areHeld("both are back", [0, 1]);

  await cluster.command("drain", "edge-1");
  await areHeld("one is drained", [0, 0]);
  await cluster.edges[0].kill();
  await areHeld("only the drained one is left", [1, 1]);

  await cluster.edges[1].kill();
  await sleep(SETTLING_MS);
  await areHeld("none is left", [1, 1]);
  // The first tries are ignored, as a takeover might have been under way.
  const began = performance.now();
  const [error] = await once(connect(Number(new URL(cluster.edges[0].url).port), FLOATING[0]), "error", {
    signal: AbortSignal.timeout(10_000),
  });
  assert.equal(error.code, "ECONNREFUSED");
  assert.ok(performance.now() - began > 2000);
}

if (process.env.TIDEWAVE_OWN_NETWORK) {
  test("a site keeps its addresses while an edge can answer", followAddresses);
} else {
  const skip = !canMakeNetworks() && "it needs root, network namespaces and nftables";
  test("a site keeps its addresses, in a network of its own", { skip }, async (t) => {
    assert.match(await runInOwnNetwork(t, import.meta.url), /^# pass 1$/m);
  });
}
