// One ISP's viewers are seen to rebuffer, and are lowered, and no others.
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, urlsIn } from "./support/edge.mjs";
import { ipDatabase, ispRecord } from "./support/ip-database.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";
import { LOWEST, TOP, TestCard } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

const [TAGUS, CABLE] = ["127.1.0.1", "127.2.0.1"];

/** @param {import("node:test").TestContext} t @param {number} sites */
function startCluster(t, sites) {
  return Cluster.start(t, {
    ...{ shields: 1, edges: sites, init: ["--sites", `${sites}`] },
    prepare: async (made) => {
      const file = made.workspace.path("isps.mmdb");
      const records = {
        "127.1.0.0/16": ispRecord(64500, "Tagus Telecom"),
        "127.2.0.0/16": ispRecord(64501, "Lisbon Cable"),
      };
      await writeFile(file, ipDatabase(records));
      for (const edge of made.edges) await configure(made, edge, { asn_database: file });
    },
  });
}

/**
 * The same URL by way of a NAT with that address.
 * @param {import("node:test").TestContext} t
 * @param {string} localAddress
 * @param {string} url
 */
async function from(t, localAddress, url) {
  const { hostname: host, port, pathname } = new URL(url);
  const nat = createServer((viewer) =>
    pipeline(viewer, connect({ host, port: Number(port), localAddress }), viewer, () => {}),
  );
  await once(nat.listen(0, "127.0.0.1"), "listening");
  t.after(() => void nat.close());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (nat.address()).port}${pathname}`;
}

describe("an ISP", () => {
  test("stock hls.js is lowered in that ISP only, at every site, and raised with an origin down", async (t) => {
    const cluster = await startCluster(t, 2);
    new TestCard(cluster, await LossyUplink.open(t, cluster));
    const players = await openPlayers(t, cluster.workspace, []);
    const urls = [cluster.masterUrl("ts", cluster.edges[0]), cluster.masterUrl("fmp4", cluster.edges[1])];
    await each(urls, async (url) =>
      (await Session.join(url)).watchUntil("four segments", ({ entries }) => entries.length >= 4),
    );
    const play = async (/** @type {string} */ address, url = urls[0]) =>
      players.browser("hls.js", await from(t, address, url));
    const lowered = [await play(TAGUS), await play(TAGUS, urls[1])];
    const spared = await play(CABLE);
    await each([...lowered, spared], async (player) => {
      await player.choose(TOP);
      await player.shows("reach the top", ({ rendition }) => rendition === TOP);
    });
    const seen = spared.pictures.length;

    await cluster.command("ceiling", "--isp", "AS64500", "200k");
    await each(lowered, (player) => player.shows("be lowered", ({ rendition }) => rendition === LOWEST));
    assert.match(await cluster.command("status"), /live, lowered at AS 64500/);
    await cluster.origins[2].kill();
    await cluster.command("ceiling", "--isp", "64500", "0");
    await each(lowered, (player) => player.shows("rise", ({ rendition }) => rendition === TOP));
    await spared.shows("play on", () => true);
    assert.deepEqual(new Set(spared.pictures.slice(seen).map(({ rendition }) => rendition)), new Set([TOP]));
  });

  test("`status` and the metrics name it when its viewers rebuffer", async (t) => {
    const cluster = await startCluster(t, 1);
    await RandomChannel.start(cluster, "match", 40);
    let isOver = false;
    /** Each segment lasts 2 s. @param {string} localAddress @param {number} pause */
    const watch = async (localAddress, pause) => {
      const master = cluster.masterUrl("match").replace("master", "rewind");
      const [playlist] = urlsIn((await ask(master, { localAddress })).text, master);
      for (const segment of urlsIn((await ask(playlist, { localAddress })).text, playlist)) {
        if (isOver) return;
        await ask(segment, { localAddress });
        await sleep(pause);
      }
    };
    const viewers = Array.from({ length: 25 }, () => [watch(TAGUS, 3000), watch(CABLE, 1500)]).flat();
    const warning =
      /viewers of Tagus Telecom \(AS64500\) rebuffer .* run `tidewave ceiling --isp 64500 RATE`/;
    const status = await until("the warning", async () => {
      const text = await cluster.command("status");
      return warning.test(text) && text;
    });
    isOver = true;
    await Promise.all(viewers);
    assert.doesNotMatch(status, /viewers of Lisbon Cable/);
    const { text } = await ask(`${cluster.edges[0].entry.admin_url}/metrics`);
    assert.match(text, /rebuffering_seconds_total\{asn="64500",isp="Tagus Telecom"\} [1-9]/);

    for (const words of [
      "--isp 0 1M",
      "--isp x 1M",
      "--isp 4294967296 1M",
      "--isp 7 site-0 1M",
      "--isp 7 fast",
      "1M",
    ])
      await assert.rejects(cluster.command("ceiling", ...words.split(" ")), /ended with 2/);
    for (let asn = 1; asn <= 32; ++asn) await cluster.command("ceiling", "--isp", `${asn}`, "1M");
    await assert.rejects(cluster.command("ceiling", "--isp", "33", "1M"), /at most 32 ISPs/);
  });
});
