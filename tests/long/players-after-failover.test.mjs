// Faults of stock players, after which they stop although an edge could serve them.
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer, get } from "node:http";
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { LossyUplink } from "../end_to_end/support/lossy-uplink.mjs";
import { openPlayers } from "../end_to_end/support/players.mjs";
import { freePort, until } from "../end_to_end/support/process.mjs";
import { configure, shareName } from "../end_to_end/support/site.mjs";
import { TOP, TestCard } from "../end_to_end/support/test-card.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";

/**
 * @param {import("../end_to_end/support/players.mjs").Player} player
 * @param {TestCard} card
 */
function fateOf(player, card) {
  const goal = card.liveFrame + 20;
  return player.shows("play on", ({ frame }) => frame > goal).then(() => "played on", String);
}

/** @param {string} fate */
const wanted = (fate) => fate === "played on";

/** @param {string} url */
async function awaitStream(url) {
  await (await Session.join(url)).watchUntil("four segments", ({ entries }) => entries.length >= 4);
}

test("ffmpeg plays on after half an fMP4 segment", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 1 });
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const open = await openPlayers(t, cluster.workspace, []);
  await awaitStream(cluster.masterUrl("fmp4"));
  let isCutDue = false;
  const relay = createServer(({ url, headers }, response) => {
    get(cluster.edges[0].url + url, { headers }, async (reply) => {
      response.writeHead(Number(reply.statusCode), reply.headers);
      const isVideo = Number(reply.headers["content-length"]) > 100_000;
      if (!isCutDue || !isVideo) return void reply.pipe(response);
      isCutDue = false;
      const body = Buffer.concat(await reply.toArray());
      response.write(body.subarray(0, body.length / 2), () => response.destroy());
    }).on("error", () => response.destroy());
  });
  const port = await freePort();
  await once(relay.listen(port, "127.0.0.1"), "listening");
  t.after(() => relay.close().closeAllConnections());
  const url = `http://127.0.0.1:${port}/live/fmp4/master.m3u8`;
  const player = open.ffmpeg(url);
  await player.shows("reach the top rendition", ({ rendition }) => rendition === TOP);
  isCutDue = true;
  await until("the cut", () => !isCutDue);
  expectKnownIssue(t, "half-a-segment", await fateOf(player, card), {
    wanted,
    today: (fate) => fate.includes("did not play on"),
  });
});

test("Shaka Player fails over to a backup at which one request has failed", async (t) => {
  const prepare = async (/** @type {Cluster} */ made) => {
    await shareName(made, made.edges);
    await configure(made, made.edges[0], { backup_url: made.edges[1].url });
  };
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--tls"], prepare });
  const [main, backup] = cluster.edges;
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const open = await openPlayers(t, cluster.workspace, []);
  await awaitStream(cluster.masterUrl("ts"));
  const shaka = await open.browser("Shaka", cluster.masterUrl("ts", main));
  await shaka.shows("start", () => true);
  const moveTo = (/** @type {string} */ url) => shaka.until(`move to ${url}`, () => shaka.source === url);

  await Promise.all([cluster.command("drain", main.name), moveTo(backup.url)]);
  const failed = shaka.page.waitForEvent("requestfailed");
  await shaka.page.route(/127\.0\.0\.2.*m3u8/, (route) => route.abort(), { times: 1 });
  await failed;
  await cluster.command("undrain", main.name);
  await moveTo(main.url);
  const back = card.liveFrame;
  await shaka.shows("play from its own edge", ({ frame }) => frame > back);
  await main.kill();
  expectKnownIssue(t, "shaka-shuns-its-backup", await fateOf(shaka, card), {
    wanted,
    // That is Shaka's HTTP_ERROR.
    today: (fate) => fate.includes(": 1002 "),
  });
});

test("Shaka Player asks the edge for a segment of its only audio that a CDN died before sending", async (t) => {
  const port = await freePort();
  const url = `http://127.0.0.2:${port}`;
  const key = createHash("sha256").update("key").digest("hex");
  const toml = `[cdns.big]\nkey_sha256 = "${key}"\nurl = "${url}"\nshare = 1.0\n`;
  const cluster = await Cluster.start(t, { shields: 1, edges: 1, toml });
  let diesAt = "";
  const cdn = createServer((request, response) => {
    if (diesAt && request.url?.includes(diesAt)) return cdn.close().closeAllConnections();
    get(cluster.edges[0].url + request.url, { headers: { Authorization: "Bearer key" } }, (reply) =>
      reply.pipe(response.writeHead(Number(reply.statusCode), reply.headers)),
    ).on("error", () => response.destroy());
  });
  await once(cdn.listen(port, "127.0.0.2"), "listening");
  t.after(() => cdn.close().closeAllConnections());
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const open = await openPlayers(t, cluster.workspace, []);
  await awaitStream(cluster.masterUrl("fmp4"));
  const master = await until("the CDN to be offered", async () => {
    const text = await (await fetch(cluster.masterUrl("fmp4"))).text();
    return text.includes("CONTENT-STEERING") && text;
  });
  const sound = `/${/TYPE=AUDIO.*\/(\d+)\.m3u8/.exec(master)?.[1]}-`;
  const shaka = await open.browser("Shaka", cluster.masterUrl("fmp4"));
  await shaka.shows("start", () => true);
  await shaka.until("move to the CDN", () => shaka.source === url);
  diesAt = sound;
  await until("the CDN's death", () => !cdn.listening);
  expectKnownIssue(t, "shaka-clings-to-a-dead-cdn", await fateOf(shaka, card), {
    wanted,
    today: (fate) => fate.includes(": 1002 "),
  });
});
