// The client library under real players. player/test has its rules, in virtual time.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { Cluster, newRun } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { INSECURE_HOST, each, openPlayers, timeFreezes } from "./support/players.mjs";
import { ROOT, until } from "./support/process.mjs";
import { FRAME_RATE, testCardCommand } from "./support/test-card.mjs";
import { Session } from "./support/viewer.mjs";

const MASTERS = { "hls.js": "master.m3u8", Shaka: "master.m3u8", "dash.js": "manifest.mpd" };
const ONE_LINE_EACH = `
import Hls from "${join(ROOT, "node_modules/hls.js/dist/hls.mjs")}";
import { Client, hlsLoader } from "tidewave-player";
new Hls({ loader: hlsLoader(Hls, new Client({ renew: async (url) => url.trim() })) });
// @ts-expect-error: The types are not just "any".
new Client({ renew: 1 });
`;

/** Gives what waits until a player has shown a picture that is encoded from then on. */
function startTestCard(cluster, formats) {
  const began = Date.now();
  for (const format of formats)
    cluster.workspace.start(testCardCommand(format, cluster.ingestUrl(newRun(format))));
  return (players) => {
    const goal = ((Date.now() - began) / 1000) * FRAME_RATE;
    return each(players, (player) => player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal));
  };
}

async function awaitFourSegments(masterUrl) {
  const session = await until("the channel", () => Session.join(masterUrl));
  await session.watchUntil("four segments", ({ entries }) => entries.length >= 4);
}

/** A broadcaster's project that has installed the packed package. Gives its site's URL. */
async function openProject(t, workspace) {
  const folder = workspace.path("project");
  assert.ok(!folder.startsWith(ROOT));
  await mkdir(folder);
  await writeFile(join(folder, "package.json"), '{"type": "module"}');
  await writeFile(join(folder, "page.ts"), ONE_LINE_EACH);
  const script = `npm pack "$0/player"
    npm install --offline --no-audit --no-fund ./tidewave-player-*.tgz
    "$0/node_modules/.bin/tsc" --noEmit --strict --skipLibCheck --module nodenext page.ts`;
  const env = { npm_config_cache: workspace.path("npm"), npm_config_update_notifier: "false" };
  await workspace.start(["sh", "-ec", `cd '${folder}'\n${script}`, ROOT], env).finished();
  const site = createServer(async ({ url }, reply) => {
    const isScript = /^\/tidewave(-worker)?\.js$/.test(url);
    reply.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    reply.end(
      isScript
        ? await readFile(`${folder}/node_modules/tidewave-player/dist${url}`)
        : "<video muted></video>",
    );
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close());
  return `http://127.0.0.1:${site.address().port}`;
}

test("with the packed package, four players play through a silent site", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--sites", "2"] });
  const [home, backup] = cluster.edges;
  const playOn = startTestCard(cluster, ["ts", "fmp4"]);
  const [site, open] = await Promise.all([
    openProject(t, cluster.workspace),
    openPlayers(t, cluster.workspace, []),
    each(["ts", "fmp4"], (channel) => awaitFourSegments(cluster.masterUrl(channel))),
  ]);
  await until(
    "a backup",
    async () => (await fetch(cluster.masterUrl("ts"))).headers.get("Tidewave-Backups") === backup.url,
  );

  const inProject = (script) => async (page) => {
    await page.goto(site);
    await page.evaluate(`import("/tidewave.js").then(${script})`);
  };
  const players = {};
  for (const [name, file] of Object.entries(MASTERS))
    players[name] = await open.browser(
      name,
      `${home.url}/live/fmp4/${file}`,
      {},
      inProject("(module) => void (window.tidewave = module)"),
    );
  const withWorker = inProject('(module) => module.registerWorker("/tidewave-worker.js")');
  players.Chromium = await open.browser("Chromium", cluster.masterUrl("ts"), {}, withWorker);
  const freezes = timeFreezes(t, players);
  await playOn(Object.values(players));

  // As the browser does to an idle worker, which loses all that it had in memory.
  const { page } = players.Chromium;
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("ServiceWorker.enable");
  await devTools.send("ServiceWorker.stopAllWorkers");
  await playOn([players.Chromium]);

  freezes();
  home.pause();
  await playOn(Object.values(players));
  await playOn(Object.values(players));
  // Pictures are 100 ms apart.
  t.diagnostic(`longest freezes: ${freezes(() => 1000)}`);
});

test("in a page that is no secure context, paying viewers wait for a place and outlast their sessions", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    init: ["--routers", "1"],
    toml: '[channels.fmp4]\nrequire_entry = true\nbind_session = "network"\nsession_lifetime = "10s"\n',
  });
  const [edge] = cluster.edges;
  const router = cluster.nodes.find(({ entry }) => entry.role === "router");
  const playOn = startTestCard(cluster, ["fmp4"]);
  const newQuery = async () => `?entry=${(await cluster.command("entry", "fmp4")).trim()}`;
  const open = await openPlayers(t, cluster.workspace, []);
  await until(
    "the channel",
    async () => (await ask(cluster.masterUrl("fmp4") + (await newQuery()))).status === 200,
  );

  const prepare = async (page) => {
    await page.goto(page.url().replace("127.0.0.1", INSECURE_HOST));
    await page.exposeFunction("newQuery", newQuery);
    // Longer than Shaka Player and dash.js wait for a manifest.
    const headers = {
      "Retry-After": "11",
      "Access-Control-Allow-Origin": "*",
      "Access-Control-Expose-Headers": "*",
    };
    await page.route(/\/live\//, (route) => route.fulfill({ status: 503, headers }), { times: 1 });
    await page.evaluate(async (url) => {
      window.tidewave = await import(url);
      const renew = async (master) => master.split("?")[0] + (await window.newQuery());
      window.client = new window.tidewave.Client({ renew });
    }, `${router.url}/assets/tidewave.js`);
  };
  const players = await Promise.all(
    Object.entries(MASTERS).map(([name, file]) =>
      open.browser(name, `${edge.url}/live/fmp4/${file}?entry=old`, {}, prepare),
    ),
  );
  const countsOf = ({ page }) => page.evaluate("({ ...client.counts, isSecureContext })");
  await each(players, (player) => player.until("renew", async () => (await countsOf(player)).renewals > 0));
  await playOn(players);
  await each(players, async (player) => {
    const { isSecureContext, refusals, unverifiedSegments, badSegments, badPlaylists } =
      await countsOf(player);
    assert.deepEqual(
      [isSecureContext, refusals, unverifiedSegments, badSegments, badPlaylists],
      [false, 1, 0, 0, 0],
    );
  });
});
