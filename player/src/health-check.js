// What a viewer knows of one site, and the ping by which it finds out.
import { fetchWhole, isOk, textOf } from "./exchange.js";
import { SETTINGS } from "./settings.js";

/** @import { Platform } from "./platform.js" */

/** How long an answer may take. It grows on a long path, such as a satellite's. */
export class AdaptiveTimeout {
  /** @type {number[]} */
  #firstBytes = [];
  /** The last ping, if it was slow and nothing has been quick since. @type {{base: string, ms: number} | undefined} */
  #slowPing;

  /** @param {number} ms From a request that no server had a reason to hold. */
  noteFirstByte(ms) {
    if (ms < this.ms) this.#slowPing = undefined;
    this.#firstBytes = [...this.#firstBytes.slice(-15), ms];
  }

  /**
   * No edge holds a ping. If two sites are slow to answer one, the viewer's own link is congested, and what was
   * measured before no longer holds. One quick answer makes the timeout short again.
   * @param {string} base
   * @param {number} ms
   */
  notePing(base, ms) {
    if (ms >= this.ms) {
      const last = this.#slowPing;
      this.#slowPing = { base, ms };
      if (last && last.base !== base) this.#firstBytes = [last.ms];
    }
    this.noteFirstByte(ms);
  }

  get ms() {
    const quickest = this.#firstBytes.length > 0 ? Math.min(...this.#firstBytes) : 500;
    return Math.max(SETTINGS.leastTimeoutMs, 3 * quickest);
  }
}

export class Site {
  /** The paths of the last few segments that came wrong, and may be in the browser's cache. @type {string[]} */
  #wrong = [];
  /** When a byte last came from it. */
  heardAt = -Infinity;
  /** When it last failed, unless it has done well since. @type {number | undefined} */
  ejectedAt;
  /** The first ping since it was last heard. @type {number | undefined} */
  #unansweredSince;
  #pingedAt = -Infinity;
  #isPinging = false;
  /** @type {{fresh?: unknown, room?: unknown}} */
  #report = {};
  #reportedAt = -Infinity;
  #platform;
  #timeout;
  #onPing;

  /**
   * @param {string} base
   * @param {Platform} platform
   * @param {AdaptiveTimeout} timeout
   * @param {() => void} onPing
   */
  constructor(base, platform, timeout, onPing) {
    this.base = base;
    this.#platform = platform;
    this.#timeout = timeout;
    this.#onPing = onPing;
  }

  /** @param {string} path */
  noteWrong(path) {
    this.#wrong = [...this.#wrong.slice(-20), path.replace(/\?.*/, "")];
  }

  /**
   * Gives whether it had come wrong.
   * @param {string} path
   */
  forgetWrong(path) {
    const before = this.#wrong.length;
    this.#wrong = this.#wrong.filter((wrong) => !path.startsWith(wrong));
    return this.#wrong.length < before;
  }

  hear() {
    this.heardAt = this.#platform.now();
    this.#unansweredSince = undefined;
  }

  /** It owes the answer to a ping. That is forgotten in time, so that a site that nobody asks is not lost. */
  get isSilent() {
    const now = this.#platform.now();
    const isRecent = now - this.#pingedAt < SETTINGS.leastEjectionMs;
    return isRecent && now - (this.#unansweredSince ?? now) > this.#timeout.ms;
  }

  /**
   * What it has lately said of itself, if anything.
   * @param {"fresh" | "room"} name
   */
  says(name) {
    const isRecent = this.#platform.now() - this.#reportedAt < SETTINGS.pingTimeoutMs;
    return isRecent ? this.#report[name] : undefined;
  }

  /**
   * Any answer, even a 404, tells an edge that holds a request from one that is gone.
   * @returns {Promise<boolean>} Whether it was asked, answered quickly, and could take the viewer.
   */
  async ping() {
    const sent = this.#platform.now();
    if (this.#isPinging || sent - this.#pingedAt < SETTINGS.pingGapMs) return false;
    if (sent - this.#pingedAt >= SETTINGS.leastEjectionMs) this.#unansweredSince = undefined;
    this.#isPinging = true;
    this.#pingedAt = sent;
    this.#unansweredSince ??= sent;
    this.#onPing();
    try {
      const reply = await fetchWhole(this.#platform, `${this.base}/ping`, {
        timeoutMs: SETTINGS.pingTimeoutMs,
      });
      this.hear();
      const isQuick = this.heardAt - sent < this.#timeout.ms;
      this.#timeout.notePing(this.base, this.heardAt - sent);
      this.#report = isOk(reply) ? (JSON.parse(textOf(reply)) ?? {}) : {};
      this.#reportedAt = this.heardAt;
      return isQuick && reply.status < 500 && this.says("fresh") !== false && this.says("room") !== false;
    } catch {
      return false;
    } finally {
      this.#isPinging = false;
    }
  }
}
