// Seven real players behind one interface. Each has its default settings and no recovery code, and watches a test card.
// If a page has the client library as `window.tidewave`, its player uses that.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { CHROMIUM, openBrowser } from "./browser.mjs";
import { lostTo } from "./lags.mjs";
import { FFMPEG, words } from "./media.mjs";
import { ROOT, until } from "./process.mjs";
import { BARS, TOP, readPicture } from "./test-card.mjs";

/** @typedef {import("./test-card.mjs").Picture} Picture */

const LOOK_PERIOD_MS = 50;
/** Leads to this machine, but a page there is no secure context. */
export const INSECURE_HOST = "insecure.test";

/**
 * Waits for all of them, so that a failure names every player that it concerns.
 * @template T
 * @param {T[]} players
 * @param {(player: T) => unknown} check
 */
export async function each(players, check) {
  const outcomes = await Promise.allSettled(players.map(async (player) => check(player)));
  const failures = outcomes.flatMap((outcome) => (outcome.status === "rejected" ? `${outcome.reason}` : []));
  if (failures.length > 0) throw new Error(failures.join("\n"));
}

export class Player {
  /** @type {Picture[]} What it has shown, in order. */
  pictures = [];
  ended = false;
  /** Why it gave up, if it has. */
  failure = "";
  /** Whether a wait for it has failed. */
  isBlamed = false;

  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }

  /**
   * Fails at once if the player gives up, or ends without it.
   * @param {string} what
   * @param {() => boolean | Promise<boolean>} done
   */
  async until(what, done) {
    await until(what, () => this.ended || this.failure || done()).catch(() => {});
    if (await done()) return;
    this.isBlamed = true;
    const state = this.failure || (this.ended ? "it has ended" : "it is stuck");
    const picture = JSON.stringify(this.pictures.at(-1)) ?? "no picture";
    const place = `${picture} ${await this.inspect()}`;
    throw new Error(`${this.name} did not ${what}: ${state}, at ${place}\n${this.log().slice(-1000)}`);
  }

  /** What else can be seen of its state. */
  async inspect() {
    return "";
  }

  /** What it has complained of. */
  log() {
    return "";
  }

  /**
   * Waits for ten more pictures of which this is true.
   * @param {string} what
   * @param {(picture: Picture) => boolean} wanted
   */
  async shows(what, wanted) {
    const seen = this.pictures.length;
    await this.until(what, () => this.pictures.slice(seen).filter(wanted).length >= 10);
  }
}

/**
 * Gives a function that says for how long each player's picture has stood still at most, since it was last called.
 * Given a limit for each name, it fails if a player has passed that by more than the machine lagged meanwhile.
 * @param {import("node:test").TestContext} t
 * @param {Record<string, Player>} players
 */
export function timeFreezes(t, players) {
  const watched = Object.entries(players).map(([name, player]) => ({
    name,
    player,
    seen: 0,
    at: 0,
    longest: 0,
  }));
  let lags = [0];
  let due = performance.now() + LOOK_PERIOD_MS;
  const timer = setInterval(() => {
    const now = performance.now();
    lags.push(now - due);
    due = now + LOOK_PERIOD_MS;
    for (const one of watched) {
      if (one.seen > 0) one.longest = Math.max(one.longest, now - one.at);
      if (one.player.pictures.length > one.seen) [one.seen, one.at] = [one.player.pictures.length, now];
    }
  }, LOOK_PERIOD_MS);
  t.after(() => clearInterval(timer));
  return (/** @type {(name: string) => number} */ limitMs = () => Infinity) => {
    const text = watched.map(({ name, longest }) => `${name} ${(longest / 1000).toFixed(1)} s`).join(", ");
    const lag = Math.round(lostTo(lags));
    const over = watched.filter(({ name, longest }) => longest > limitMs(name) + lag).map(({ name }) => name);
    assert.deepEqual(
      over,
      [],
      `froze too long: ${over.join("; ")}. The machine lagged by ${lag} ms: ${text}`,
    );
    for (const one of watched) one.longest = 0;
    lags = [0];
    return text;
  };
}

/**
 * Runs in the page.
 * @param {{library: string, url: string, bars: number, settings: object}} options
 */
function startInPage({ library, url, bars, settings }) {
  const page = /** @type {any} */ (window);
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const screen = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(bars, 1).getContext("2d", { willReadFrequently: true })
  );
  screen.imageSmoothingEnabled = false;
  video.requestVideoFrameCallback(function look() {
    screen.drawImage(video, 0, 0, bars, 1);
    page.onPicture([...screen.getImageData(0, 0, bars, 1).data].filter((_, index) => index % 4 === 0));
    video.requestVideoFrameCallback(look);
  });
  video.onended = () => page.onEnd();
  video.onerror = () => page.onFailure(video.error?.message);
  video.autoplay = true;
  // A machine that has only loopback counts as offline, and hls.js then waits where it would fail over.
  Object.defineProperty(navigator, "onLine", { value: true });

  const { tidewave, client } = page;
  if (library === "hls.js") {
    const hls = (page.player = new page.Hls(tidewave && { loader: tidewave.hlsLoader(page.Hls, client) }));
    hls.on(page.Hls.Events.ERROR, (/** @type {string} */ _, /** @type {any} */ error) => {
      if (error.fatal) page.onFailure(error.details);
    });
    // As docs/reference/playback.md advises. low-latency-quality.test.mjs shows what `nextLevel` does to parts.
    page.choose = (/** @type {number} */ rendition) =>
      (hls[hls.latestLevelDetails?.partList ? "loadLevel" : "nextLevel"] = rendition);
    page.oldest = () => hls.latestLevelDetails.fragmentStart;
    hls.loadSource(url);
    hls.attachMedia(video);
  } else if (library === "Shaka") {
    tidewave?.installInShaka(page.shaka, client);
    const shaka = (page.player = new page.shaka.Player());
    shaka.configure(settings);
    const report = (/** @type {any} */ error) => {
      if (error.severity === page.shaka.util.Error.Severity.CRITICAL)
        page.onFailure(`${error.code} ${error.data}`);
    };
    shaka.addEventListener("error", (/** @type {any} */ event) => report(event.detail));
    page.choose = (/** @type {number} */ rendition) => {
      const tracks = shaka
        .getVariantTracks()
        .sort((/** @type {any} */ a, /** @type {any} */ b) => a.height - b.height);
      shaka.configure("abr.enabled", false);
      shaka.selectVariantTrack(tracks[rendition]);
    };
    page.oldest = () => shaka.seekRange().start;
    shaka
      .attach(video)
      .then(() => shaka.load(url))
      .catch(report);
  } else if (library === "dash.js") {
    const dash = (page.player = page.dashjs.MediaPlayer().create());
    tidewave?.installInDashJs(dash, client);
    dash.on("error", (/** @type {any} */ { error }) => page.onFailure(`${error.code} ${error.message}`));
    dash.setProtectionData(settings);
    dash.initialize(video, url, true);
  } else {
    video.crossOrigin = "anonymous";
    video.src = url;
    // A live stream that loads while paused, as it does with autoplay alone, often fails to start.
    video.play();
  }
}

/** Runs in the page. */
function inspectInPage() {
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const { currentTime, duration, paused, seeking, buffered } = video;
  const ranges = Array.from({ length: buffered.length }, (_, at) => [buffered.start(at), buffered.end(at)]);
  return JSON.stringify({ currentTime, duration, paused, seeking, buffered: ranges });
}

export const SCRIPTS = {
  "hls.js": "hls.js/dist/hls.min.js",
  Shaka: "shaka-player/dist/shaka-player.compiled.js",
  "dash.js": "dashjs/dist/modern/umd/dash.all.min.js",
  Chromium: "",
};

class BrowserPlayer extends Player {
  /** Where its latest segment came from, such as "http://127.0.0.1:9000". */
  source = "";
  #log = "";

  /**
   * @param {string} name
   * @param {import("playwright-core").Page} page
   */
  constructor(name, page) {
    super(name);
    this.page = page;
    page.on("response", (reply) => {
      if (/\/\d+-\d+-\w+\.\w+$/.test(reply.url())) this.source = new URL(reply.url()).origin;
      if (reply.status() >= 300) this.#log += `${reply.status()} for ${reply.url()}\n`;
    });
    page.on(
      "requestfailed",
      (request) => (this.#log += `${request.failure()?.errorText} for ${request.url()}\n`),
    );
  }

  log() {
    return this.#log;
  }

  inspect() {
    return this.page.evaluate(inspectInPage).catch(String);
  }

  /**
   * @param {keyof typeof SCRIPTS} library
   * @param {string} url
   * @param {object} settings
   */
  async play(library, url, settings) {
    const { page } = this;
    await page.exposeFunction("onPicture", (/** @type {number[]} */ bars) =>
      this.pictures.push(readPicture(bars)),
    );
    await page.exposeFunction("onEnd", () => (this.ended = true));
    await page.exposeFunction(
      "onFailure",
      (/** @type {string} */ why) => (this.failure ||= why || "media error"),
    );
    if (SCRIPTS[library]) await page.addScriptTag({ path: join(ROOT, "node_modules", SCRIPTS[library]) });
    await page.evaluate(startInPage, { library, url, bars: BARS, settings });
    return this;
  }

  /** @param {number} rendition */
  async choose(rendition) {
    await this.page.evaluate(`choose(${rendition})`);
  }

  async rewind() {
    await this.page.evaluate(`document.querySelector("video").currentTime = oldest() + 4`);
  }

  async close() {
    await this.page.close();
  }
}

/** A program that writes each picture to its standard output, as a byte for each bar. */
class ProgramPlayer extends Player {
  /**
   * @param {string} name
   * @param {import("./process.mjs").Child} child
   */
  constructor(name, child) {
    super(name);
    this.child = child;
    const screen = child.process.stdout.removeAllListeners("data");
    screen.on("readable", () => {
      for (let bars; (bars = screen.read(BARS));) this.pictures.push(readPicture(bars));
    });
    child.ended.then((code) => {
      if (code === 0) this.ended = true;
      else this.failure = code === null ? `it died of ${child.process.signalCode}` : `exit code ${code}`;
    });
  }

  log() {
    return this.child.output;
  }

  async close() {
    await this.child.stop();
  }
}

/** @typedef {(command: string[]) => import("./process.mjs").Child} Start */

/** It plays the top variant and its sound, as fast as they come. */
class Ffmpeg extends ProgramPlayer {
  /**
   * @param {string} name
   * @param {Start} start
   * @param {string} url
   * @param {string[]} [inputOptions]
   */
  constructor(name, start, url, inputOptions = []) {
    const output =
      words(`-map 0:p:${TOP}:v -vf scale=${BARS}:1:flags=neighbor -pix_fmt gray -fps_mode passthrough
      -threads 1 -flush_packets 1 -f rawvideo pipe:1 -map 0:p:${TOP}:a -f null /dev/null`);
    super(name, start([...FFMPEG, "-threads", "1", ...inputOptions, "-i", url, ...output]));
  }
}

class GStreamer extends ProgramPlayer {
  /**
   * @param {string} name
   * @param {Start} start
   * @param {"playbin" | "playbin3"} element
   * @param {string} url
   * @param {"ts" | "fmp4"} format
   */
  constructor(name, start, element, url, format) {
    const sink = `videoconvertscale method=bilinear add-borders=false
      ! video/x-raw,format=GRAY8,width=${BARS},height=1 ! fdsink sync=true`;
    super(
      name,
      start(["gjs", "-m", join(ROOT, "tests/end_to_end/support/playbin.js"), element, url, sink, format]),
    );
  }

  /** @param {number} rendition */
  choose(rendition) {
    this.child.process.stdin.write(`speed ${[200, 600, 100_000][rendition]}\n`);
  }

  rewind() {
    this.child.process.stdin.write("rewind\n");
  }
}

/**
 * Gives the functions that start each player on a URL.
 * @param {import("node:test").TestContext} test
 * @param {import("./process.mjs").Workspace} workspace
 * @param {string[]} prefix Goes before every player's command.
 * @param {string[]} [flags] Further ones for Chromium.
 */
export async function openPlayers(test, workspace, prefix, flags = []) {
  const executablePath = workspace.path("chromium");
  const quoted = [...prefix, CHROMIUM].map((word) => `'${word}'`).join(" ");
  await writeFile(executablePath, `#!/bin/sh\nexec ${quoted} "$@"\n`, { mode: 0o755 });
  // Chromium's built-in resolver does not try a name's second address.
  const newPage = await openBrowser(test, {
    executablePath,
    args: ["--disable-features=AsyncDns", `--host-resolver-rules=MAP ${INSECURE_HOST} 127.0.0.1`, ...flags],
  });
  const start = (/** @type {string[]} */ command) => workspace.start([...prefix, ...command]);
  return {
    /**
     * @param {keyof typeof SCRIPTS} library
     * @param {string} url
     * @param {object} [settings] Shaka's, or dash.js's keys.
     * @param {(page: import("playwright-core").Page) => Promise<unknown>} [prepare]
     */
    browser: async (library, url, settings = {}, prepare = undefined) => {
      const page = await newPage();
      await prepare?.(page);
      return new BrowserPlayer(`${library} on ${url}`, page).play(library, url, settings);
    },
    /** @param {"playbin" | "playbin3"} element @param {string} url @param {"ts" | "fmp4"} [format] The test card's channels are named by it. */
    gstreamer: (element, url, format = url.includes("/fmp4/") ? "fmp4" : "ts") =>
      new GStreamer(`${element} on ${url}`, start, element, url, format),
    /** @param {string} url @param {string[]} [options] */
    ffmpeg: (url, options) => new Ffmpeg(`ffmpeg on ${url}`, start, url, options),
  };
}
