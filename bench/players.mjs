// For `tidewave bench --measure players`: hls.js with its default settings, in a page for each home.
//
//   node players.mjs HLS_JS PORT SECONDS NAME=ADDRESS...
//
// Prints a figure on each line. Homes of one name are averaged. The pages have no means to choose their address, so
// each reaches the edge through a relay that does, and that only passes bytes on.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer as createSite } from "node:http";
import { request as ask } from "node:https";
import { connect, createServer } from "node:net";
import { dirname, join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

// 127.0.0.1 is beyond the path.
const HERE = "127.1.0.1";
const MASTER = "/live/players/master.m3u8";
const [hlsJs = "", port, seconds, ...homes] = process.argv.slice(2);

/**
 * Runs in the page.
 * @param {string} url
 * @param {number} seconds
 */
function play(url, seconds) {
  const { Hls } = /** @type {any} */ (window);
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const hls = new Hls();
  const seen = { stalls: 0, refusals: 0, missing: 0, bits: 0, loadMs: 0, /** @type {number[]} */ rates: [] };
  hls.on(Hls.Events.ERROR, (/** @type {string} */ _, /** @type {any} */ { details, fatal, response }) => {
    if (response?.code === 503) seen.refusals++;
    if (response?.code === 404) seen.missing++;
    if (fatal || details === "bufferStalledError") seen.stalls++;
  });
  hls.on(Hls.Events.FRAG_LOADED, (/** @type {string} */ _, /** @type {any} */ { frag }) => {
    seen.rates.push(hls.levels[frag.level].bitrate);
    seen.bits += 8 * frag.stats.loaded;
    seen.loadMs += frag.stats.loading.end - frag.stats.loading.start;
  });
  hls.loadSource(url);
  hls.attachMedia(video);
  setTimeout(() => fetch(location.href, { method: "POST", body: JSON.stringify(seen) }), 1000 * seconds);
}

/** @param {import("node:net").Server} server */
async function listen(server) {
  await once(server.listen(0, HERE), "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

/** @param {string | undefined} localAddress */
function relay(localAddress) {
  return createServer({ noDelay: true }, (browser) => {
    const edge = connect({ host: "127.0.0.1", port: Number(port), localAddress, noDelay: true });
    browser.on("error", () => edge.destroy()).pipe(edge);
    edge.on("error", () => browser.destroy()).pipe(browser);
  });
}

/** @param {number[]} values */
const mean = (values) => values.reduce((sum, value) => sum + value, 0) / Math.max(values.length, 1);

/** @type {{name: string, stalls: number, refusals: number, missing: number, bits: number, loadMs: number, rates: number[]}[]} */
const results = [];

/** @param {typeof results} some */
function figuresOf(some) {
  return {
    // Of the second half, when the player has found its rendition.
    mbit: mean(some.map(({ rates }) => mean(rates.slice(rates.length / 2)))) / 1e6,
    stalls: mean(some.map(({ stalls }) => stalls)),
    refusals: mean(some.map(({ refusals }) => refusals)),
    not_found: mean(some.map(({ missing }) => missing)),
    download_mbit: mean(some.map(({ bits, loadMs }) => bits / Math.max(loadMs, 1))) / 1e3,
  };
}

function report() {
  for (const [figure, value] of Object.entries(figuresOf(results))) console.log(`players_${figure} ${value}`);
  for (const name of new Set(homes.map((home) => home.split("=")[0]))) {
    const figures = figuresOf(results.filter((result) => result.name === name));
    for (const [figure, value] of Object.entries(figures)) console.log(`${name}_${figure} ${value}`);
  }
  process.exit(0);
}

// hls.js gives up on a 404, and on a busy machine the encoder is slow to begin.
async function untilOnAir() {
  const began = Date.now();
  for (;;) {
    const head = { method: "HEAD", localAddress: HERE, rejectUnauthorized: false };
    const [reply] = await once(ask(`https://127.0.0.1:${port}${MASTER}`, head).end(), "response");
    if (reply.resume().statusCode === 200) break;
    if (Date.now() - began > 60_000) throw new Error(`the encoder's channel still gets ${reply.statusCode}`);
    await sleep(500);
  }
  console.log(`on_air_after_s ${(Date.now() - began) / 1000}`);
  await sleep(6000); // For the three segments that a player begins with.
}

await untilOnAir();
const relays = await Promise.all(homes.map((home) => listen(relay(home.split("=")[1]))));
const site = createSite(async (request, reply) => {
  const home = Number(request.url?.slice(1) || NaN);
  reply.setHeader("Content-Type", "text/html");
  if (request.method === "POST") {
    results.push({ .../** @type {any} */ (await json(request)), name: homes[home]?.split("=")[0] });
    if (results.length === homes.length) report();
    reply.end();
  } else if (request.url === "/hls.js") {
    reply.setHeader("Content-Type", "text/javascript").end(readFileSync(hlsJs));
  } else if (Number.isNaN(home)) {
    reply.end(homes.map((_, index) => `<iframe src="/${index}" width="200" height="120"></iframe>`).join(""));
  } else {
    const url = `https://${HERE}:${relays[home]}${MASTER}`;
    reply.end(`<video muted autoplay></video><script src="/hls.js"></script>
      <script>setTimeout(${play}, ${200 * home}, "${url}", ${seconds})</script>`);
  }
});
const options = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server"];
options.push("--disable-background-networking", "--disable-component-update", "--disable-sync");
options.push("--ignore-certificate-errors", "--window-size=1600,900", "--remote-debugging-port=0");
options.push(`--user-data-dir=${join(dirname(hlsJs), "browser")}`);
if (process.getuid?.() === 0) options.push("--no-sandbox");
const browser = spawn("chromium", [...options, `http://${HERE}:${await listen(site)}/`], { stdio: "ignore" });
process.on("exit", () => browser.kill());
setTimeout(() => browser.kill(), 1000 * (Number(seconds) + 60));
await once(browser, "exit");
throw new Error(`the browser ended when ${results.length} of ${homes.length} players had reported`);
