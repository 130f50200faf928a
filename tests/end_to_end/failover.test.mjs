// Real players come through a router to edges on machines of their own, whose addresses keepalived moves. They
// must play on when they are moved, and when the edge that they were sent to dies in any way.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { editAndReload } from "./support/edge.mjs";
import { FLOATING, canMakeNetworks, layOut, runInOwnNetwork, startKeepalived } from "./support/floating.mjs";
import { Machine } from "./support/lan.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { Workspace, until } from "./support/process.mjs";
import { TestCard } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

/** @param {import("node:test").TestContext} t */
async function playThroughFailures(t) {
  const network = await Workspace.open(t);
  await Machine.makeBridge(network);
  const machines = [await Machine.plugIn(network, 11), await Machine.plugIn(network, 12)];
  const init = ["--routers", "1", "--edge-max-viewers", "100"];
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges: 2,
    init,
    prepare: (made) => layOut(made, machines),
  });
  const [first, second] = cluster.edges;
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  await each([0, 1], (index) => startKeepalived(cluster, cluster.edges[index].name, machines[index]));
  await second.kill();
  const session = await until("the channel", () => Session.join(cluster.masterUrl("ts")));
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  await until("the first machine to hold its address", () => machines[0].holds(FLOATING[0]));

  const open = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("ts", cluster.routers[0]);
  const players = {
    "hls.js": await open.browser("hls.js", url),
    Shaka: await open.browser("Shaka", url),
    Chromium: await open.browser("Chromium", url),
    ffmpeg: open.ffmpeg(url),
    playbin3: open.gstreamer("playbin3", url),
    playbin: open.gstreamer("playbin", url),
  };
  const freezes = timeFreezes(t, players);

  /** What is encoded after the step cannot have been in any buffer. @param {string} name @param {() => unknown} act */
  const step = (name, act) =>
    t.test(name, async (subtest) => {
      await act();
      const goal = card.liveFrame;
      await each(Object.values(players), (player) =>
        player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal),
      );
      subtest.diagnostic(`longest freeze: ${freezes()}`);
    });

  await step("start through the router, which then dies", async () => {
    await each(Object.values(players), (player) => player.shows("start", () => true));
    await cluster.routers[0].kill();
    await second.restart();
    await until("the second machine to hold its address", () => machines[1].holds(FLOATING[1]));
  });
  await step("their edge is killed", () => first.kill());
  await step("it returns, and takes its address back", async () => {
    await first.restart();
    await until("the address to return", () => machines[0].holds(FLOATING[0]));
  });
  await step("it has too many viewers, and moves them", async () => {
    await editAndReload(cluster, "cluster.toml", (text) =>
      text.replace('name = "edge-0"', "$&\nmax_viewers = 1"),
    );
    await until(
      "five to be moved",
      async () => (await first.metric("tidewave_edge_moved_viewers_total")) >= 5,
    );
  });
  await step("the machine that they were moved to goes silent", () => machines[1].goSilent());
}

if (process.env.TIDEWAVE_OWN_NETWORK) {
  test("redirected and moved players survive their edge", playThroughFailures);
} else {
  const skip = !canMakeNetworks() && "it needs root, network namespaces and nftables";
  test("players survive failures, in a network of their own", { skip }, async (t) => {
    const output = await runInOwnNetwork(t, import.meta.url);
    assert.match(output, /^# pass 6$/m);
    for (const line of output.match(/(?<=# )longest freeze.*/g) ?? []) t.diagnostic(line);
  });
}
