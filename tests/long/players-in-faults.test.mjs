// For how long real players freeze when their edge or site fails: docs/guarantees.md, "When an edge, a site or a
// region goes silent". Each case has a cluster, four cores and a network of its own. CASES is a pattern that picks some.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { newRun } from "../end_to_end/support/cluster.mjs";
import { UNSHARE, canMakeNetworks } from "../end_to_end/support/floating.mjs";
import { CorePool } from "../end_to_end/support/isolation.mjs";
import { each, openPlayers } from "../end_to_end/support/players.mjs";
import { Workspace, until } from "../end_to_end/support/process.mjs";
import { FRAME_RATE, testCardCommand } from "../end_to_end/support/test-card.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";
import { DELAYS_MS, startWan, urlOf } from "../end_to_end/support/wan.mjs";

const WATCHED_MS = 40_000;
const TAKEOVER_MS = 2000;
const SEGMENT_MS = 2000;
const MASTERS = {
  "hls.js": "ts/master.m3u8",
  Shaka: "fmp4/master.m3u8",
  "dash.js": "fmp4/manifest.mpd",
  Chromium: "ts/master.m3u8",
};

const silence = ({ machine }) => machine.goSilent();
const kill = ({ node }) => node.kill();
const slowDown = (edge) => edge.setPath(300, 10);
const atEdge = (fault) => (wan) => fault(wan.sites.home[0], wan);
const atSite = (fault) => (wan) => each(wan.sites.home, (edge) => fault(edge, wan));
const takeOverBy = (site, fail) => async (edge, wan) => {
  await fail(edge);
  await sleep(TAKEOVER_MS);
  await silence(edge);
  await wan.moveAddress(edge, wan.sites[site][1]);
  edge.setPath(DELAYS_MS[site]);
};

const FAULTS = {
  "edge killed": atEdge(kill),
  "edge silent": atEdge(silence),
  "edge taken over": atEdge(takeOverBy("home", silence)),
  "edge slow": atEdge(slowDown),
  "site killed": atSite(kill),
  "site silent": atSite(silence),
  "site taken over": atSite(takeOverBy("east", silence)),
  // A paused edge's machine acknowledges each request, so the player sends nothing that the heir could reset.
  "site taken over in mid-request": atSite(takeOverBy("east", ({ node }) => node.pause())),
  "site slow": atSite(slowDown),
  "site silent towards viewers": atSite((edge) => edge.setPath(DELAYS_MS.home, 100)),
};

const withLibrary = (fault) => ({ fault, kinds: Object.keys(MASTERS), hasLibrary: true });
const stock = (kind, fault) => ({ fault, kinds: Array(4).fill(kind), hasLibrary: false });
const CASES = {
  ...Object.fromEntries(Object.keys(FAULTS).map((fault) => [`library, ${fault}`, withLibrary(fault)])),
  "stock hls.js, edge silent": stock("hls.js", "edge silent"),
  "stock dash.js, site killed": stock("dash.js", "site killed"),
  "stock hls.js, edge silent, 2000 edges": { ...stock("hls.js", "edge silent"), idleEdges: 1994 },
  "stock dash.js, site killed, 2000 edges": { ...stock("dash.js", "site killed"), idleEdges: 1994 },
};

/** An edge that is listed and never runs. The more are listed, the more seldom news of the others travels. */
const idleEdge = (_, index) => `[[node]]
name = "idle-${index}"
role = "edge"
site = "idle-${Math.floor(index / 3)}"
host = "127.1.${Math.floor(index / 200)}.${1 + (index % 200)}"
port = 80
tls_port = 443
peer_port = 81
admin_port = 82
public_key = "${randomBytes(32).toString("hex")}"
`;

/** Runs in the page. Sums the time for which the video's clock stands still. */
function timeFreezesInPage() {
  const video = document.querySelector("video");
  let [at, time] = [performance.now(), video.currentTime];
  window.frozenMs = 0;
  setTimeout(function look() {
    if (video.currentTime === time) window.frozenMs += performance.now() - at;
    [at, time] = [performance.now(), video.currentTime];
    setTimeout(look, 100);
  }, 100);
}

/** A broadcaster's site, with a copy of the library. Gives what prepares a page there for each kind of player. */
async function openSite(t, edge) {
  const files = {};
  for (const path of ["/tidewave.js", "/tidewave-worker.js"])
    files[path] = await (await fetch(`${edge.url}/assets${path}`)).text();
  const site = createServer(({ url }, reply) =>
    reply
      .setHeader("Content-Type", files[url] ? "text/javascript" : "text/html")
      .end(files[url] ?? "<video muted></video>"),
  );
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close());
  return (kind) => async (page) => {
    await page.goto(`http://127.0.0.1:${site.address().port}`);
    await page.evaluate(async (needsWorker) => {
      const library = await import("/tidewave.js");
      if (needsWorker) await library.registerWorker("/tidewave-worker.js");
      else window.tidewave = library;
    }, kind === "Chromium");
  };
}

async function play(t, { fault, kinds, hasLibrary, idleEdges = 0 }) {
  const wan = await startWan(t, Array.from({ length: idleEdges }, idleEdge).join(""));
  const { cluster } = wan;
  for (const channel of ["ts", "fmp4"])
    cluster.workspace.start(testCardCommand(channel, cluster.ingestUrl(newRun(channel))));
  const began = performance.now();
  const open = await openPlayers(t, cluster.workspace, [], ["--ignore-certificate-errors"]);
  const prepareFor = hasLibrary ? await openSite(t, cluster.edges[0]) : () => undefined;
  await each(["ts", "fmp4"], async (channel) => {
    const session = await until("the channel", () => Session.join(`${cluster.masterUrl(channel)}?stay`));
    await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
  });
  const join = async (kind) => {
    const player = await open.browser(kind, `${urlOf("home")}/live/${MASTERS[kind]}`, {}, prepareFor(kind));
    player.sites = [];
    player.page.on("request", (request) => {
      const site = /^https:..(\w+).*\.(ts|m4s)$/.exec(request.url())?.[1];
      if (site && site !== player.sites.at(-1)) player.sites.push(site);
    });
    // An edge sends away an address that begins many sessions at once.
    await sleep(SEGMENT_MS);
    return player;
  };
  const segmentsSent = () =>
    Promise.all(cluster.edges.map((edge) => edge.metric("tidewave_edge_segment_lookups_total")));

  // A player that is elsewhere when the fault strikes would pass for nothing, so another takes its place.
  const players = [];
  for (let tries = 1; ; tries++) {
    for (const [index, kind] of kinds.entries()) players[index] ??= await join(kind);
    await each(players, (player) => player.until("play 8 s", () => player.pictures.length > 8 * FRAME_RATE));
    const before = await segmentsSent();
    await sleep(SEGMENT_MS * (1.5 + Math.random()));
    const inUse = (await segmentsSent()).flatMap((count, index) => (count > before[index] ? index : []));
    if (inUse.join() === "0") break;
    const ways = players.map(({ sites }, index) => `${kinds[index]} ${sites.join(">")}`);
    t.diagnostic(`strayed: edges ${inUse}; ${ways.filter((way) => !way.endsWith(" home"))}`);
    assert.ok(tries < 5, "all must play from the first edge");
    const away = players.filter(({ sites }) => sites.at(-1) !== "home");
    for (const player of away.length > 0 ? away : [...players]) {
      players[players.indexOf(player)] = undefined;
      await player.close();
    }
  }

  await each(players, ({ page }) => page.evaluate(timeFreezesInPage));
  await Promise.all([FAULTS[fault](wan), sleep(WATCHED_MS)]);
  const frozenMs = await Promise.all(players.map(({ page }) => page.evaluate("frozenMs")));
  const liveFrame = ((performance.now() - began) / 1000) * FRAME_RATE;
  const behind = players.map(({ pictures }) => (liveFrame - pictures.at(-1).frame) / FRAME_RATE);
  const text = kinds.map((kind, index) => `${kind} ${(frozenMs[index] / 1000).toFixed(1)} s`).join(", ");
  t.diagnostic(`frozen: ${text}`);
  const log = players.map((player) => `${player.name}\n${player.log().slice(-1000)}`).join("\n");
  assert.ok(hasLibrary ? Math.max(...frozenMs) === 0 : Math.max(...frozenMs) < 2000, log);
  assert.ok(Math.max(...behind) < 20, `the pictures are ${behind} s old`);
}

if (process.env.TIDEWAVE_CASE) {
  test(process.env.TIDEWAVE_CASE, (t) => play(t, CASES[process.env.TIDEWAVE_CASE]));
} else {
  const skip = !canMakeNetworks() && "it needs root and network namespaces";
  const cores = new CorePool(4);
  const playApart = async (t, name) => {
    const workspace = await Workspace.open(t);
    const command = [...UNSHARE, process.execPath, "--test-reporter=tap", new URL(import.meta.url).pathname];
    await cores.isolate(async (prefix) => {
      const child = workspace.start([...prefix, ...command], { TIDEWAVE_CASE: name, NODE_TEST_CONTEXT: "" });
      await child.ended;
      for (const line of child.output.match(/(?<=^# )(strayed|frozen): .*/gm) ?? [])
        t.diagnostic(`${name}: ${line}`);
      await child.finished();
    });
  };
  const names = Object.keys(CASES).filter((name) => RegExp(process.env.CASES ?? "").test(name));
  test("players outlast the faults of their edge or site", { skip, concurrency: cores.size }, async (t) => {
    await Promise.all(names.map((name) => t.test(name, (one) => playApart(one, name))));
  });
}
