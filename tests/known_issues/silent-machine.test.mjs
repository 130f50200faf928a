// A player waits for a reply when its edge's machine goes silent. It sends nothing, so the machine that takes
// the address over has nothing to reset.
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import {
  FLOATING,
  canMakeNetworks,
  layOut,
  runInOwnNetwork,
  startKeepalived,
} from "../end_to_end/support/floating.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { Machine } from "../end_to_end/support/lan.mjs";
import { LossyUplink } from "../end_to_end/support/lossy-uplink.mjs";
import { openPlayers } from "../end_to_end/support/players.mjs";
import { Workspace, until } from "../end_to_end/support/process.mjs";
import { TestCard } from "../end_to_end/support/test-card.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";

/** @param {import("node:test").TestContext} t */
async function playIntoSilence(t) {
  const network = await Workspace.open(t);
  await Machine.makeBridge(network);
  const machines = [await Machine.plugIn(network, 11), await Machine.plugIn(network, 12)];
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, prepare: (made) => layOut(made, machines) });
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  // keepalived could move the address when the shield is paused below, perhaps before a request has come.
  await network.start([...machines[0].prefix, "ip", "address", "add", FLOATING[0], "dev", "eth0"]).finished();
  const session = await until("the channel", () => Session.join(cluster.masterUrl("ts")));
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const url = new URL(cluster.masterUrl("ts"));
  url.hostname = FLOATING[0];
  const player = (await openPlayers(t, cluster.workspace, [])).ffmpeg(url.href);
  await player.shows("start", () => true);

  // Without a shield the edges hold playlist requests, so that one is surely under way.
  cluster.shields[0].pause();
  await sleep(3000);
  await until("a request to be held", () => cluster.edges[0].metric("tidewave_edge_waiting_requests"));
  await machines[0].goSilent();
  cluster.shields[0].resume();
  await startKeepalived(cluster, cluster.edges[1].name, machines[1]);
  await until("the second machine to take the address", () => machines[1].holds(FLOATING[0]));
  const goal = card.liveFrame;
  await sleep(10_000);
  t.diagnostic(player.pictures.some(({ frame }) => frame > goal) ? "it played on" : "it froze");
}

if (process.env.TIDEWAVE_OWN_NETWORK) {
  test("ffmpeg waits for a reply from a machine that goes silent", playIntoSilence);
} else {
  const skip = !canMakeNetworks() && "it needs root, network namespaces and nftables";
  test("ffmpeg plays on when a machine goes silent, in a network of its own", { skip }, async (t) => {
    const output = await runInOwnNetwork(t, import.meta.url);
    expectKnownIssue(t, "request-to-a-silent-machine", /it (played on|froze)/.exec(output)?.[1], {
      wanted: (fate) => fate === "played on",
      today: (fate) => fate === "froze",
    });
  });
}
