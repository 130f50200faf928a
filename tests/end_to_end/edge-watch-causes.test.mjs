// What the watch page says when it cannot play, with hls.js and with the browser's own player.
import { test } from "node:test";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { RandomChannel } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

for (const player of ["hls.js", "the native player"]) {
  test(`the watch page names the cause, with ${player}`, async (t) => {
    const [cluster, page] = await Promise.all([
      Cluster.start(t, {
        shields: 1,
        edges: 1,
        toml: "[channels.paid]\nrequire_entry = true\n[channels.match]\n",
      }),
      openPage(t),
    ]);
    if (player !== "hls.js") await page.addInitScript(() => Reflect.deleteProperty(window, "MediaSource"));
    await RandomChannel.start(cluster);
    const says = async (/** @type {string} */ path, /** @type {RegExp} */ text) => {
      await page.goto(`${cluster.edges[0].url}/watch/${path}`);
      await until(`${path} to say ${text}`, async () => text.test(await page.innerText("#state")));
    };

    await says("cup final", /No channel named “cup final”/);
    await says("fútbol", /No channel named “fútbol”/);
    await says("paid/", /needs a valid access token/);
    await says("match?start=banana", /This link is wrong: .*start/);
    await says("match?low-latency", /has no low latency/);
    await cluster.command("take-down", "match");
    await says("match", /taken down/);
    await page.route(/master\.m3u8/, (route) => route.fulfill({ status: 503, body: "no shield answers" }));
    await says("match", /Playback failed: no shield answers/);
  });
}
