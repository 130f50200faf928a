// An encoder can stop at any frame. hls.js ignores edit lists, and so takes a very short last segment for a gap.
import assert from "node:assert/strict";
import { test } from "node:test";

import { HlsJs, openBrowser } from "./support/browser.mjs";
import { Cluster, newRun } from "./support/cluster.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { FFMPEG, documentedCommand, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

const TWO_FRAMES_OVER = "-t 6.08";

test("a broadcast whose last segment has two frames", { concurrency: true }, async (t) => {
  const [cluster, newPage] = await Promise.all([Cluster.start(t, { shields: 1 }), openBrowser(t)]);

  /** @param {string} channel */
  async function awaitEnd(channel) {
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchToEnd();
    assert.equal(session.variants[0].entries.at(-1)?.duration, 0.08);
  }

  const byTheManual = t.test("ends in hls.js with the manual's recipe and remedy", async () => {
    const [shell, option, script] = await documentedCommand(
      "docs/encoders.md",
      "ffmpeg, fMP4 to all three origins",
    );
    const hosts = cluster.origins.map((origin, index) => [`ORIGIN${index}`, new URL(origin.url).host]);
    cluster.workspace.start([shell, option, script.replace("-f tee", `${TWO_FRAMES_OVER} -f tee`)], {
      TOKEN: cluster.token,
      ...Object.fromEntries(hosts),
    });
    await awaitEnd("match");
    const player = await HlsJs.play(await newPage(), cluster.masterUrl("match"));
    await player.playToEnd();
  });

  const onTheWatchPage = t.test("ends on the watch page", async (t) => {
    cluster.workspace.start([
      ...FFMPEG,
      ...words(`-re -f lavfi -i testsrc2=size=128x72:rate=25 ${TWO_FRAMES_OVER} -c:v libx264 -b:v 80k
        -preset ultrafast -bf 2 -g 50 -sc_threshold 0 -f dash -seg_duration 2 -hls_playlist 1 -method PUT`),
      `${cluster.ingestUrl(newRun("edited"))}/live.mpd`,
    ]);
    await awaitEnd("edited");
    const page = await newPage();
    await page.goto(`${cluster.edges[0].url}/watch/edited`);
    const stock = await HlsJs.play(await newPage(), cluster.masterUrl("edited"));
    await until("the page's end", async () => /will play the next/.test(await page.innerText("#state")));

    const last = await stock.until(
      "an end, or a stall near it",
      ({ time, ended, errors }) =>
        ended || (time > 5.5 && errors.some(({ details }) => details === "bufferStalledError")),
    );
    const isGap = await stock.page.evaluate("hls.latestLevelDetails.fragments.at(-1).gap === true");
    expectKnownIssue(
      t,
      "stock-players",
      { isGap, ended: last.ended },
      { wanted: ({ isGap }) => !isGap, today: ({ ended }) => !ended },
    );
  });
  await Promise.all([byTheManual, onTheWatchPage]);
});
