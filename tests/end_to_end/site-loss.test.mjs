// Real players lose their site in three ways at once, and play on from another region.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";
import { TestCard } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

const REGIONS = ["home", "home", "home", "east", "west"];

/**
 * A silent site's viewers get a segment within 10 s. The others have promise 4's deadline, and ffmpeg, which has no
 * buffer, also waits for each segment to be made.
 * @param {string} name
 */
const longestFreezeMs = (name) =>
  name.endsWith("silent") ? 10_000 : name.startsWith("ffmpeg") ? 6000 : 4000;

/**
 * Gives the edge a way to the shield that can be cut, and returns what cuts it.
 * @param {import("node:test").TestContext} t
 * @param {Cluster} cluster
 * @param {import("./support/cluster.mjs").Node} edge
 */
async function ownUplink(t, cluster, edge) {
  const shieldPort = Number(new URL(cluster.shields[0].url).port);
  let isCut = false;
  const relay = createServer((near) => {
    const far = connect(shieldPort, "127.0.0.1");
    for (const [from, to] of [
      [near, far],
      [far, near],
    ]) {
      from.setNoDelay().on("data", (bytes) => isCut || to.write(bytes));
      from.on("error", () => {}).on("close", () => to.destroy());
    }
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  t.after(() => relay.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (relay.address());
  const file = cluster.config.replace(/\.toml$/, "-cut.toml");
  await writeFile(
    file,
    (await readFile(cluster.config, "utf8")).replace(`port = ${shieldPort}\n`, `port = ${port}\n`),
  );
  edge.entry.command = edge.entry.command.map((word) => (word === cluster.config ? file : word));
  return () => (isCut = true);
}

test("players outlast their site", async (t) => {
  let cutUplink = () => {};
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges: REGIONS.length,
    init: ["--sites", `${REGIONS.length}`],
    toml: REGIONS.map((region, index) => `[sites.site-${index}]\nregion = "${region}"\n`).join(""),
    prepare: async (made) => {
      // Shaka Player tells pathways apart by their hosts alone.
      for (const [index, edge] of made.edges.entries()) {
        const host = `127.0.0.${index + 2}`;
        await configure(made, edge, { host, listen: host, admin_listen: host });
        edge.url = edge.url.replace("127.0.0.1", host);
        edge.entry.admin_url = edge.entry.admin_url.replace("127.0.0.1", host);
      }
      cutUplink = await ownUplink(t, made, made.edges[2]);
    },
  });
  const [killed, silent, cutOff, east, west] = cluster.edges;
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const open = await openPlayers(t, cluster.workspace, []);
  await each(["ts", "fmp4"], async (channel) => {
    const session = await Session.join(`${cluster.masterUrl(channel)}?stay`);
    await session.watchUntil("three segments", ({ entries }) => entries.length >= 3);
  });
  for (const edge of [killed, silent, cutOff])
    await until("two backups", async () =>
      (await ask(cluster.masterUrl("ts", edge))).text.includes("backup2"),
    );

  /** @type {Record<string, import("./support/players.mjs").Player>} */
  const steered = {};
  await each(Object.entries({ killed, silent, "cut off": cutOff }), async ([fate, edge]) => {
    const [one, other] = edge === silent ? ["ts", "fmp4"] : ["fmp4", "ts"];
    steered[`hls.js, ${fate}`] = await open.browser("hls.js", cluster.masterUrl(one, edge));
    steered[`Shaka, ${fate}`] = await open.browser("Shaka", cluster.masterUrl(other, edge));
  });
  const url = cluster.masterUrl("ts", cutOff);
  const players = {
    ...steered,
    "Chromium, cut off": await open.browser("Chromium", url),
    "ffmpeg, cut off": open.ffmpeg(url),
    "playbin3, cut off": open.gstreamer("playbin3", url),
  };
  const freezes = timeFreezes(t, players);
  /** What is encoded from now on cannot have been in any buffer. @param {typeof steered} some */
  const playOn = (some) => {
    const goal = card.liveFrame;
    return each(Object.values(some), (player) =>
      player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal),
    );
  };
  await each(Object.values(players), (player) => player.shows("start", () => true));
  freezes();

  await t.test("one is killed, one goes silent and one is cut off", async (subtest) => {
    silent.pause();
    cutUplink();
    await killed.kill();
    await playOn(players);
    subtest.diagnostic(`longest freeze: ${freezes(longestFreezeMs)}`);
    assert.ok((await cutOff.metric("tidewave_edge_evacuated_requests_total")) > 0);
  });

  await t.test("then the busier of their backups is killed", async (subtest) => {
    const [inEast, inWest] = await Promise.all(
      [east, west].map((edge) => edge.metric("tidewave_edge_viewers")),
    );
    const freezesOfSteered = timeFreezes(subtest, steered);
    await (inEast > inWest ? east : west).kill();
    await playOn(steered);
    subtest.diagnostic(`longest freeze: ${freezesOfSteered(longestFreezeMs)}`);
  });
});
