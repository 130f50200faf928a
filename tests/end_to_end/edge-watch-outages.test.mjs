// What the watch page says and does while its edge, its encoder or its channel is away.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";

test("the watch page through outages", async (t) => {
  const [cluster, page] = await Promise.all([Cluster.start(t, { shields: 1, edges: 1 }), openPage(t)]);
  const [edge] = cluster.edges;
  const encoder = cluster.workspace.start([
    ...FFMPEG,
    ...["-re", "-stream_loop", "-1", "-i", await makeClip(cluster.workspace, 4)],
    ...words(`-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 1 -hls_flags program_date_time
      -master_pl_name master.m3u8 -method PUT`),
    `${cluster.ingestUrl("match@main.1")}/v.m3u8`,
  ]);
  const text = (id) => page.innerText(`#${id}`);
  const shows = (id, wanted) => until(`#${id} to match ${wanted}`, async () => wanted.test(await text(id)));
  const figures = () => Promise.all(["rendition", "buffer", "delay"].map(text));
  // A machine that has only loopback counts as offline, and hls.js then waits where it would fail.
  await page.addInitScript(() => Object.defineProperty(navigator, "onLine", { value: true }));
  await page.goto(`${edge.url}/watch/match`);
  await shows("state", /Playing/);
  await shows("delay", /\d s$/);

  await t.test("shows no figures without its edge, and a paused picture stays paused", async () => {
    await page.$eval("video", (video) => video.pause());
    await shows("state", /Paused/);
    await edge.kill();
    await shows("state", /Playback failed/);
    const without = await figures();
    await edge.restart();
    await shows("state", /Paused|Playing/);
    await shows("buffer", /^[1-9]/);
    assert.deepEqual([without, await text("state")], [["–", "–", "–"], "Paused"]);
    await page.$eval("video", (video) => video.play());
    await shows("state", /Playing/);
  });

  await t.test("plays its buffer out when its edge is lost", async () => {
    await page.$eval("video", (video) => video.pause());
    await until("a long buffer", async () => parseFloat(await text("buffer")) > 8);
    await page.$eval("video", (video) => {
      const note = () =>
        video.buffered.length > 0 &&
        (video.dataset.left = `${video.buffered.end(video.buffered.length - 1) - video.currentTime}`);
      for (const name of ["timeupdate", "waiting"]) video.addEventListener(name, note);
      return video.play();
    });
    await edge.kill();
    await shows("state", /Playback failed/);
    const left = Number(await page.getAttribute("video", "data-left"));
    await edge.restart();
    await shows("state", /Playing/);
    assert.ok(left < 1, `${left} s were dropped`);
  });

  await t.test("counts an encoder's silence from before the page was opened", async () => {
    encoder.process.kill("SIGSTOP");
    const stopped = performance.now();
    await sleep(12_000);
    await page.reload();
    const silence = (performance.now() - stopped) / 1000;
    await shows("delay", /\d s$/);
    const delay = parseFloat(await text("delay"));
    encoder.process.kill("SIGCONT");
    // The edge tells its time in whole seconds, and ffmpeg may be a segment ahead of the clock.
    assert.ok(delay > silence - 3, `a delay of ${delay} s after ${silence} s of silence`);
    await shows("state", /Playing/);
  });

  for (const query of ["start=0", "rewind"]) {
    await t.test(`goes on where a viewer of ?${query} was when its edge comes back`, async () => {
      await page.goto(`${edge.url}/watch/match?${query}`);
      await shows("state", /Playing/);
      await page.$eval("video", (video) => (video.currentTime = 9));
      const position = () => page.$eval("video", (video) => video.currentTime);
      await until("it to play there", async () => (await position()) > 10);
      await page.$eval("video", (video) => video.pause());
      const before = await position();
      await edge.kill();
      await shows("state", /Playback failed/);
      await edge.restart();
      await shows("state", /Paused/);
      await until(`it to be at ${before} s`, async () => Math.abs((await position()) - before) < 1);
    });
  }

  await t.test("says that a channel was taken off the air", async () => {
    await cluster.command("take-down", "match");
    await shows("state", /air/);
    assert.match(await text("state"), /has gone off the air/);
    assert.deepEqual(await figures(), ["–", "–", "–"]);
  });
});
