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
const TICKET_LIFETIME_MS = 180_000;
/** Between tries at a server that has failed during a wait. */
const OUTAGE_PAUSE_MS = 2000;
/** A master's URL with any other may be another company's, and signed. */
const OWN_PARAMETERS = new Set(["entry", "start", "end", "stay", "all_variants", "queue", "CMCD"]);

/**
 * The session that a new one follows, and the site that last served it. With `renews` it has ended, and the player
 * goes on with its URLs.
 * @typedef {{base: string, channel: string, token: string, renews?: boolean}} Left
 */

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

/** @param {string} url */
const hasOnlyOwnParameters = (url) =>
  [...new URLSearchParams(/\?([^#]*)/.exec(url)?.[1]).keys()].every((name) => OWN_PARAMETERS.has(name));

/**
 * @param {string} url
 * @param {Left} [left]
 */
function naming(url, left) {
  // A token that came over HTTPS must not travel in the clear.
  if (!left || (left.base.startsWith("https:") && !parseTarget(url)?.base.startsWith("https:"))) return url;
  const bare = url.replace(/#.*/, "");
  return `${bare}${bare.includes("?") ? "&" : "?"}leaves=${left.channel}/${left.token}${left.renews ? "&renews" : ""}`;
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
   * @param {Left} [left]
   */
  async join(master, findUrl, options, left) {
    const platform = this.#platform;
    const queue = `${master.base} ${master.channel}`;
    const limits = { signal: options.signal, timeoutMs: options.timeoutMs || SETTINGS.requestTimeoutMs };
    let mayTakeOver = true;
    let refusedAt = -Infinity;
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
      const shown = this.#tickets.get(queue) ?? (left || hasOnlyOwnParameters(url) ? "new" : "");
      const asked = shown ? withTicket(naming(url, left), shown) : url;
      const isInQueue = () => platform.now() < refusedAt + TICKET_LIFETIME_MS && !options.signal?.aborted;
      const reply = await fetchWhole(platform, asked, options).catch((error) => {
        if (!isInQueue()) throw error;
      });
      const afterMs = reply && retryAfterMs(reply);
      // The whole wait is one request to the player, which would give up.
      if (!reply || (reply.status >= 500 && afterMs === undefined && isInQueue())) {
        this.#notBefore.set(queue, platform.now() + OUTAGE_PAUSE_MS * (1 + platform.random()));
        continue;
      }
      const ticket = reply.headers.get("Tidewave-Queue");
      if (ticket) this.#tickets.set(queue, ticket);
      // After a failure that is no refusal, the place may still be there.
      else if (reply.status < 400) this.#tickets.delete(queue);
      if (afterMs === undefined) return reply;
      // No place is kept for it until it has asked for one.
      if (ticket && !shown) continue;
      if (ticket) refusedAt = platform.now();
      const handedOver = left && mayTakeOver && (await this.#takeOver(left, url, options));
      mayTakeOver = false;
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
   * @param {Left} left
   * @param {string} url That has just been refused.
   * @param {LoadOptions} options
   */
  async #takeOver(left, url, options) {
    const refused = parseTarget(url);
    if (!refused || refused.base === left.base) return undefined;
    const there = naming(left.base + refused.path, left);
    const reply = await fetchWhole(this.#platform, there, { ...options, timeoutMs: TAKE_OVER_MS }).catch(
      () => undefined,
    );
    return reply?.status === 200 ? reply : undefined;
  }
}
