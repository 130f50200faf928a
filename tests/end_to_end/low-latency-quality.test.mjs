// A viewer chooses a quality while hls.js has only the first parts of the newest segment.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { openPlayers } from "./support/players.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";
import { testCardCommand } from "./support/test-card.mjs";

const SEGMENT = 2;

/** @param {import("playwright-core").Page} page */
const bufferOf = (page) =>
  page.$eval("video", ({ buffered }) =>
    Array.from({ length: buffered.length }, (_, at) => ({
      start: buffered.start(at),
      end: buffered.end(at),
    })),
  );

/**
 * Chooses once in each of so many segments, and gives the length of the first hole that this leaves, or zero.
 * @param {import("playwright-core").Page} page
 * @param {() => Promise<unknown>} choose
 * @param {number} segments
 */
async function holeAfter(page, choose, segments) {
  for (let tried = 0; tried < segments; tried++) {
    const newest = await until("two whole segments and a part", async () => {
      const { start = 0, end = 0 } = (await bufferOf(page)).at(-1) ?? {};
      const begun = end - (end % SEGMENT);
      return end - begun > 0.3 && end - begun < 1.1 && start < begun - 1.9 * SEGMENT && begun;
    });
    // hls.js empties its buffer only if a whole segment follows the one that is played a second from now.
    await page.$eval("video", (video, time) => (video.currentTime = time), newest - 1.8 * SEGMENT);
    await choose();
    const ranges = await until("the next segment", async () => {
      const all = await bufferOf(page);
      return all.some(({ end }) => end > newest + SEGMENT + 0.3) && all.filter(({ end }) => end > newest);
    });
    if (ranges.length > 1) return ranges[1].start - ranges[0].end;
  }
  return 0;
}

test("a choice of quality leaves no hole in the buffer", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges: 1,
    toml: "[channels.match]\nlow_latency = true",
  });
  const [players, watchPage] = await Promise.all([openPlayers(t, cluster.workspace, []), openPage(t)]);
  const encoder = testCardCommand("chunked", "{url}");
  cluster.workspace.start([TIDEWAVE, "push", "match@main", "--config", cluster.config, "--", ...encoder]);
  const site = cluster.edges[0].url;
  const master = `${site}/live/match/low-latency.m3u8`;
  await until("the channel", async () => (await fetch(master)).ok);

  await Promise.all([
    t.test("on the watch page", async () => {
      await watchPage.goto(`${site}/watch/match?low-latency`);
      assert.equal(await holeAfter(watchPage, () => watchPage.selectOption("#quality", "-1"), 3), 0);
    }),
    t.test("by hls.js's nextLevel", async (t) => {
      const { page } = await players.browser("hls.js", master);
      const hole = await holeAfter(page, () => page.evaluate("player.nextLevel = -1"), 10);
      expectKnownIssue(t, "stock-players", hole, {
        wanted: (seconds) => seconds === 0,
        today: (seconds) => seconds < SEGMENT,
      });
    }),
  ]);
});
