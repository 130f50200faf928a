// hls.js in headless Chromium, with its default settings and no recovery code.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { chromium } from "playwright-core";

import { ROOT, until } from "./process.mjs";

export const CHROMIUM = "/usr/bin/chromium";

/**
 * Gives a function that opens a page. Pages share no cache or connection, and are on an origin of their own, as a
 * broadcaster's site is.
 * @param {import("node:test").TestContext} test
 * @param {import("playwright-core").LaunchOptions} [options]
 */
export async function openBrowser(test, options = {}) {
  const site = createServer((_, reply) =>
    reply.setHeader("Content-Type", "text/html").end("<video muted></video>"),
  );
  await once(site.listen(0, "127.0.0.1"), "listening");
  test.after(() => site.close());
  const browser = await chromium.launch({ executablePath: CHROMIUM, ...options });
  test.after(() => browser.close());
  return async () => {
    const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 640, height: 480 } });
    await page.goto(
      `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`,
    );
    return page;
  };
}

/** @param {import("node:test").TestContext} test */
export async function openPage(test) {
  return (await openBrowser(test))();
}

/** The text of the tables that reach beyond what holds them. @param {import("playwright-core").Page} page */
export function tooWide(page) {
  return page.$$eval("table", (tables) =>
    tables
      .filter((table) => table.offsetWidth > (table.parentElement?.clientWidth ?? 0))
      .map((table) => table.innerText),
  );
}

/**
 * Runs in the page.
 * @param {string} url
 */
function startHlsJs(url) {
  const page = /** @type {any} */ (window);
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const hls = (page.hls = new page.Hls());
  page.errors = [];
  hls.on(page.Hls.Events.ERROR, (/** @type {string} */ _, /** @type {any} */ { type, details, fatal }) =>
    page.errors.push({ type, details, fatal }),
  );
  hls.loadSource(url);
  hls.attachMedia(video);
  video.autoplay = true;
}

/** Runs in the page. */
function readHlsJs() {
  const { hls, errors } = /** @type {any} */ (window);
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  return {
    time: video.currentTime,
    frames: video.getVideoPlaybackQuality().totalVideoFrames,
    /** @type {number} */
    audioBytes: /** @type {any} */ (video).webkitAudioDecodedByteCount,
    height: video.videoHeight,
    ended: video.ended,
    /** @type {number} */
    levels: hls.levels.length,
    /** @type {{type: string, details: string, fatal: boolean}[]} */
    errors,
  };
}

/** Runs in the page. Gives the manual's remedy, only if hls.js has all and takes a segment of two frames for a gap. */
function remedyShortEnd() {
  const { hls, Hls } = /** @type {any} */ (window);
  const { main, audio } = hls.inFlightFragments;
  const unended = [
    { ...main, playlist: hls.latestLevelDetails },
    { ...audio, playlist: hls.audioTracks[hls.audioTrack]?.details },
  ].filter(({ playlist, state }) => playlist && state !== "ENDED");
  const isMistaken = (/** @type {any} */ { playlist, frag }) =>
    !playlist.live &&
    frag?.sn === playlist.endSN &&
    frag.gap &&
    frag.stats.buffering.end > 0 &&
    frag.duration < 0.1;
  if (unended.length > 0 && unended.every(isMistaken)) hls.trigger(Hls.Events.BUFFER_EOS, { type: null });
}

export class HlsJs {
  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
  }

  /**
   * @param {import("playwright-core").Page} page
   * @param {string} masterUrl
   */
  static async play(page, masterUrl) {
    await page.addScriptTag({ path: join(ROOT, "node_modules/hls.js/dist/hls.min.js") });
    await page.evaluate(startHlsJs, masterUrl);
    const player = new HlsJs(page);
    await player.until("hls.js to start", (state) => state.frames > 0 && state.time > 0);
    return player;
  }

  state() {
    return this.page.evaluate(readHlsJs);
  }

  /**
   * Fails on a fatal error or a failed request. A busy machine may stall the picture, so that is let pass.
   * @param {string} what
   * @param {(state: ReturnType<typeof readHlsJs>) => boolean} done
   */
  async until(what, done) {
    const faults = (/** @type {ReturnType<typeof readHlsJs>} */ { errors }) =>
      errors.filter(
        ({ type, details, fatal }) => fatal || (type === "networkError" && details !== "aborted"),
      );
    const state = await until(what, async () => {
      const now = await this.state();
      return (faults(now).length > 0 || done(now)) && now;
    });
    assert.deepEqual(faults(state), []);
    return state;
  }

  /** For an encoder that was stopped at any frame: see last-segment.test.mjs. */
  async playToEnd() {
    await this.page.evaluate(`setInterval(${remedyShortEnd}, 100)`);
    return this.until("hls.js to end", ({ ended }) => ended);
  }

  /** @param {number} seconds */
  async playFor(seconds) {
    const start = await this.state();
    const state = await this.until(`hls.js to play ${seconds} s`, ({ time }) => time >= start.time + seconds);
    assert.ok(state.frames > start.frames, "no picture was decoded");
    return state;
  }
}
