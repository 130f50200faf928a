// Asks for a master playlist, which books a place. So it is never hedged, and never asked before its time.
import { fetchWhole } from "./exchange.js";
import { sleep, within } from "./platform.js";
import { SETTINGS } from "./settings.js";
import { parseTarget } from "./urls.js";

/** @import { LoadOptions, Reply } from "./exchange.js" */
/** @import { Platform } from "./platform.js" */
/** @import { Target } from "./urls.js" */

/** An edge may hold a newcomer for a second. */
const TAKE_OVER_MS = 3000;

/**
 * @param {Reply} reply
 * @returns {number | undefined} None unless it says when to come back.
 */
function retryAfterMs({ status, headers }) {
  const value = headers.get("Retry-After");
  if (status !== 503 || !value) return undefined;
  const ms = /^\d+$/.test(value)
    ? 1000 * Number(value)
    : Date.parse(value) - Date.parse(headers.get("Date") ?? "");
  return Number.isNaN(ms) ? undefined : Math.max(1000, ms);
}

/**
 * With "new", the server keeps a place in its queue from the first refusal on.
 * @param {string} url
 * @param {string} ticket
 */
function withTicket(url, ticket) {
  const bare = url
    .replace(/#.*/, "")
    .replace(/([?&])queue=[^&]*&?/, "$1")
    .replace(/[?&]$/, "");
  return `${bare}${bare.includes("?") ? "&" : "?"}queue=${encodeURIComponent(ticket)}`;
}

export class Admission {
  /** By site and channel. It outlasts a request, so a player that gives up and tries again waits all the same. */
  #notBefore = /** @type {Map<string, number>} */ (new Map());
  /** Likewise, its place in the queue, from the last refusal. */
  #tickets = /** @type {Map<string, string>} */ (new Map());
  #platform;
  #onRefusal;

  /**
   * @param {Platform} platform
   * @param {(reply: Reply, waitMs: number) => void} onRefusal
   */
  constructor(platform, onRefusal) {
    this.#platform = platform;
    this.#onRefusal = onRefusal;
  }

  /**
   * @param {Target} master
   * @param {(hasWaited: boolean) => string | Promise<string>} findUrl
   * @param {LoadOptions} options
   * @param {{base: string, channel: string, token: string}} [left] A session whose place it may have instead.
   */
  async join(master, findUrl, options, left) {
    const platform = this.#platform;
    const queue = `${master.base} ${master.channel}`;
    const limits = { signal: options.signal, timeoutMs: options.timeoutMs || SETTINGS.requestTimeoutMs };
    for (let hasWaited = false; ;) {
      for (
        let leftMs;
        (leftMs = (this.#notBefore.get(queue) ?? -Infinity) - platform.now()) > 0;
        hasWaited = true
      ) {
        options.onWait?.();
        await sleep(platform, Math.min(leftMs, 1000), options.signal);
      }
      const url = await within(platform, findUrl(hasWaited), limits);
      const reply = await fetchWhole(platform, withTicket(url, this.#tickets.get(queue) ?? "new"), options);
      const ticket = reply.headers.get("Tidewave-Queue");
      if (ticket) this.#tickets.set(queue, ticket);
      // After a failure that is no refusal, the place may still be there.
      else if (reply.status < 400) this.#tickets.delete(queue);
      const afterMs = retryAfterMs(reply);
      if (afterMs === undefined) return reply;
      const handedOver = left && (await this.#takeOver(left, url, options));
      left = undefined;
      if (handedOver) {
        this.#tickets.delete(queue);
        return handedOver;
      }
      // Retry-After has whole seconds, which would bring a crowd back in waves.
      const waitMs = afterMs + 1000 * platform.random();
      this.#notBefore.set(queue, platform.now() + waitMs);
      this.#onRefusal(reply, waitMs);
    }
  }

  /**
   * Only the edge that served the session knows that its place is free.
   * @param {{base: string, channel: string, token: string}} left
   * @param {string} url
   * @param {LoadOptions} options
   */
  async #takeOver({ base, channel, token }, url, options) {
    const path = parseTarget(url)?.path;
    if (!path) return undefined;
    const there = `${base}${path}${path.includes("?") ? "&" : "?"}leaves=${channel}/${token}`;
    const reply = await fetchWhole(this.#platform, there, { ...options, timeoutMs: TAKE_OVER_MS }).catch(
      () => undefined,
    );
    return reply?.status === 200 ? reply : undefined;
  }
}
