// What the watch page says while its player is not reloading the playlist, or has nothing to play.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openBrowser } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";
import { testCardCommand } from "./support/test-card.mjs";

test("the watch page follows a channel that pauses, ends, is taken down and is allowed", async (t) => {
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1 }), openBrowser(t)]);
  const encoder = cluster.workspace.start([
    ...[...FFMPEG, "-re", "-stream_loop", "-1", "-i", await makeClip(cluster.workspace, 4)],
    ...words("-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 1 -master_pl_name master.m3u8 -method PUT"),
    `${cluster.ingestUrl("match@main.1")}/v.m3u8`,
  ]);
  const open = async (isNative) => {
    const page = await newPage();
    if (isNative) await page.addInitScript(() => Reflect.deleteProperty(window, "MediaSource"));
    await page.goto(`${cluster.edges[0].url}/watch/match`);
    return page;
  };
  const say = (text, ...pages) =>
    Promise.all(
      pages.map((page, at) =>
        until(`page ${at} to say ${text}`, async () => text.test(await page.innerText("#state")), 30),
      ),
    );
  const pause = (page) => page.$eval("video", (video) => video.pause());
  const [scripted, native] = [await open(false), await open(true)];
  await say(/Playing/, scripted, native);

  await t.test("an encoder that has frozen", async () => {
    encoder.process.kill("SIGSTOP");
    await say(/The stream has paused/, scripted, native).finally(() => encoder.process.kill("SIGCONT"));
    await say(/Playing/, scripted, native);
  });

  await t.test("the end, while the browser's own player is paused", async () => {
    await pause(native);
    await cluster.command("end", "match");
    await say(/^Paused\. The stream has ended/, native);
  });

  await t.test("a take-down after the end, also on a page that has only ever had the recording", async () => {
    const late = await open(false);
    await say(/has ended/, late);
    await pause(late);
    await say(/will play the next one/, scripted);
    await cluster.command("take-down", "match");
    await say(/has gone off the air/, scripted, native, late);
    for (const page of [scripted, native, late])
      assert.equal(await page.$eval("video", (video) => video.readyState), 0);
    await late.close();
  });

  await t.test("a take-down while live, and what follows it", async () => {
    await cluster.command("allow", "match");
    await say(/^(Playing|Paused)$/, scripted, native);
    await say(/^Playing$/, scripted);
    await pause(native);
    await cluster.command("take-down", "match");
    await say(/has gone off the air/, scripted, native);
  });
});

test("with low latency the watch page reaches the end, though the sound has one part more than the picture", async (t) => {
  const toml = "[channels.match]\nlow_latency = true";
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1, toml }), openBrowser(t)]);
  const page = await newPage();
  await page.goto(`${cluster.edges[0].url}/watch/match?low-latency`);
  const encoder = testCardCommand("chunked", "{url}").map((word) =>
    word.replace(/^sine=/, "sine=duration=19.95:").replace(/^color=/, "color=duration=19.5:"),
  );
  cluster.workspace.start([TIDEWAVE, "push", "match@main", "--config", cluster.config, "--", ...encoder]);
  await until("low latency", async () => /low latency/.test(await page.innerText("#delay")));
  await until("the end", async () => /will play the next one/.test(await page.innerText("#state")), 40);
});
