// The watch page under a viewer's seeks, and an operator's revocation.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { listed } from "./support/edge.mjs";
import { FFMPEG, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";

test("the watch page goes back as far as it can, and stays out once it is revoked", async (t) => {
  const toml = '[channels.match]\nlive_window = "12s"';
  const [cluster, page] = await Promise.all([Cluster.start(t, { shields: 1, edges: 1, toml }), openPage(t)]);
  // This muxer's first picture comes a little after the time zero.
  cluster.workspace.start([
    ...FFMPEG,
    ...words(`-re -f lavfi -i testsrc=size=64x36:rate=25 -f lavfi -i sine=sample_rate=48000 -c:v libx264
      -pix_fmt yuv420p -preset ultrafast -g 25 -bf 2 -c:a aac -f dash -seg_duration 1 -use_timeline 0
      -hls_playlist 1 -method PUT`),
    `${cluster.ingestUrl("match@main.1")}/live.mpd`,
  ]);
  const says = (/** @type {RegExp} */ text) =>
    until(`the page to say ${text}`, async () => text.test(await page.innerText("#state")), 30);
  const open = async (query = "") => {
    await page.goto(`${cluster.edges[0].url}/watch/match${query}`);
    await says(/Playing/);
  };
  const position = () => page.$eval("video", (video) => video.currentTime);
  const dragLeft = () => page.$eval("video", (video) => (video.currentTime = 0));
  const rewind = cluster.masterUrl("match").replace("master.", "rewind.");
  await until("a long playlist", async () => (await listed((await listed(rewind))[0])).length >= 12, 60);

  await t.test("to the event's start", async () => {
    await open("?rewind");
    await dragLeft();
    await until("it to play from there", async () => (await position()) > 1);
  });

  await t.test("to the beginning of a window that has moved on", async () => {
    await open();
    const began = await position();
    await until("the window to move", async () => (await position()) > began + 3);
    await page.$eval("video", (video) => video.pause());
    await until("it to be far behind live", async () => {
      await dragLeft();
      await sleep(500);
      const [delay, ready] = [await page.innerText("#delay"), await page.$eval("video", (v) => v.readyState)];
      return parseFloat(delay) > 8 && (await position()) > 0 && ready > 1;
    });
  });

  await t.test("a revoked session is not followed by another", async () => {
    await open();
    const id = /\/s\/(\w{16})/.exec((await page.waitForRequest(/\/s\/.*\.m3u8/)).url())?.[1] ?? "";
    assert.match(await cluster.command("revoke", "match", "--session", id), /can start another session/);
    await says(/revoked/);
    await assert.rejects(page.waitForRequest(/master\.m3u8/, { timeout: 5000 }), /Timeout/);
  });
});
