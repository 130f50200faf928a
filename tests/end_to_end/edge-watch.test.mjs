// The watch page in a real browser.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { documentedCommand } from "./support/media.mjs";
import { until } from "./support/process.mjs";

test("the watch page waits for its channel, plays it, and shows a ceiling come and go", async (t) => {
  const [cluster, page] = await Promise.all([
    Cluster.start(t, { toml: "[channels.match]\nrequire_entry = true\n" }),
    openPage(t),
  ]);
  const [edge] = cluster.edges;
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("request", (request) => request.url().includes(edge.url) || faults.push(request.url()));
  const shows = (/** @type {string} */ id, /** @type {RegExp} */ text) =>
    until(`#${id} to match ${text}`, async () => text.test(await page.innerText(`#${id}`)));

  await page.goto(`${edge.url}/watch/match`);
  await shows("state", /needs a valid access token/);
  await page.goto(`${edge.url}/watch/match?entry=${(await cluster.command("entry", "match")).trim()}`);
  await shows("state", /No channel named “match” is on the air/);
  cluster.workspace.start(await documentedCommand("docs/encoders.md", "ffmpeg, MPEG-TS"), {
    TOKEN: cluster.token,
    ...Object.fromEntries(
      cluster.origins.map((origin, index) => [`ORIGIN${index}`, new URL(origin.url).host]),
    ),
  });
  await shows("state", /Playing/);
  await shows("buffer", /^[1-9][\d.]* s$/);
  await shows("delay", /^[1-9][\d.]* s$/);

  const delay = async () => parseFloat(await page.innerText("#delay"));
  const before = await delay();
  await page.$eval("video", (video) => video.pause());
  await shows("state", /Paused/);
  await until("the delay to grow", async () => (await delay()) > before + 2);
  await page.$eval("video", (video) => video.play());

  await page.selectOption("#quality", "5");
  await cluster.command("ceiling", "site-0", "1");
  await shows("rendition", /lowered/);
  await cluster.command("ceiling", "site-0", "0");
  await shows("rendition", /Mbit\/s$/);
  assert.deepEqual(faults, []);
});

test("the watch page waits until a new event can fill its buffer", async (t) => {
  const [cluster, page] = await Promise.all([Cluster.start(t, { shields: 1, edges: 1 }), openPage(t)]);
  const packager = cluster.packager("match");
  await packager.putMaster({ low: 400_000 });
  await packager.publish("low", 0, Buffer.alloc(1000, 1));
  const asked = page.waitForRequest(/\.ts\b/, { timeout: 90_000 });
  const opened = performance.now();
  await page.goto(`${cluster.edges[0].url}/watch/match`);
  await asked;
  assert.ok(performance.now() - opened > 3900, "it began with one segment of three");
});
