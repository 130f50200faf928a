// The watch page from one event to the next, with hls.js and with the browser's own player, on a phone.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openBrowser } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";

const CHANNEL = "the_cup_final_with_commentary_in_portuguese_and_a_very_long_name";

test("the watch page between events", async (t) => {
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1 }), openBrowser(t)]);
  const clip = await makeClip(cluster.workspace, 4);
  const encode = (/** @type {number} */ run) =>
    cluster.workspace.start([
      ...[...FFMPEG, "-re", "-stream_loop", "-1", "-i", clip],
      ...words("-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 1 -master_pl_name master.m3u8 -method PUT"),
      `${cluster.ingestUrl(`${CHANNEL}@main.${run}`)}/v.m3u8`,
    ]);
  const [scripted, native] = [await newPage(), await newPage()];
  await native.addInitScript(() => Reflect.deleteProperty(window, "MediaSource"));
  for (const page of [scripted, native]) {
    await page.setViewportSize({ width: 360, height: 700 });
    await page.goto(`${cluster.edges[0].url}/watch/${CHANNEL}`);
  }
  const say = (/** @type {RegExp} */ text, pages = [scripted, native]) =>
    Promise.all(
      pages.map((page, at) =>
        until(`page ${at} to say ${text}`, async () => text.test(await page.innerText("#state")), 30),
      ),
    );

  await t.test("says why there is no picture, on the screen, and keeps trying", async () => {
    await say(/No channel named/, [scripted]);
    const box = await scripted.locator("#state").boundingBox();
    await native.$eval("video", (video) =>
      video.addEventListener("error", () => (video.dataset.error = video.error.message)),
    );
    await say(/No channel named/).finally(() => encode(1));
    assert.ok(box && box.x + box.width <= 360, JSON.stringify(box));
    await say(/Playing/);
    assert.match(await native.$eval("video", (video) => video.src), /^http.*master\.m3u8$/);
    assert.equal(await native.$eval("video", (video) => video.dataset.error), undefined);
  });

  await t.test("goes live after a pause", async () => {
    const delay = async () => parseFloat(await scripted.innerText("#delay"));
    const usual = await until("a delay", delay);
    for (const page of [scripted, native]) await page.$eval("video", (video) => video.pause());
    await until("the delay to grow", async () => (await delay()) > usual + 5);
    for (const page of [scripted, native]) await page.getByText("Go live").click();
    await until("the delay to fall", async () => (await delay()) < usual + 3);
    await say(/Playing/);
  });

  await t.test("says that the event has ended, and plays the next", async () => {
    await cluster.command("end", CHANNEL);
    await say(/has ended; this is a recording/, [scripted]);
    await say(/has ended\./);
    encode(2);
    await say(/Playing/);
  });

  await t.test("leads a paused viewer to the next event, of which status no longer warns", async () => {
    const warns = async () => /has ended this event/.test(await cluster.command("status").catch(String));
    await scripted.$eval("video", (video) => video.pause());
    await cluster.command("end", CHANNEL);
    await say(/Paused\. The stream has ended/, [scripted]);
    await until("a warning", warns);
    await cluster.command("allow", CHANNEL);
    await until("no warning", async () => !(await warns()), 20);
    await say(/The next stream has begun/, [scripted]);
    await scripted.getByText("Go live").click();
    await say(/Playing/, [scripted]);
  });

  await t.test("plays the next event after a start-over, and promises none after a clip", async () => {
    const start = Date.now() / 1000;
    const page = `${cluster.edges[0].url}/watch/${CHANNEL}?start=${start}`;
    const ofClip = await newPage();
    await Promise.all([scripted.goto(page), ofClip.goto(`${page}&end=${start + 3}`)]);
    await say(/Playing/, [scripted]);
    await cluster.command("end", CHANNEL);
    await say(/will play the next/, [scripted]);
    await say(/^The clip has ended$/, [ofClip]);
    await cluster.command("allow", CHANNEL);
    await say(/Playing/, [scripted]);
  });
});
