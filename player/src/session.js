// What the library remembers of one session.
import { textOf } from "./exchange.js";
import { isOlder, outlineOf } from "./playlist.js";
import { SETTINGS } from "./settings.js";
import { parseTarget } from "./urls.js";

/** @import { LoadOptions, Reply } from "./exchange.js" */
/** @import { Outline } from "./playlist.js" */
/** @import { Target } from "./urls.js" */

export class Session {
  /** With the site that gave the session, as the player may be steered away from that. @type {string[]} */
  backups = [];
  /** The site that gave its last segment, and so holds its place. @type {string | undefined} */
  servedBy;
  /** How it began. @type {{target: Target, options: LoadOptions} | undefined} */
  master;
  /** While it is being replaced. @type {Promise<unknown> | undefined} */
  renewal;
  segmentMs = SETTINGS.segmentMs;
  #partMs = 0;
  /** By event and file: the latest that the player was shown. */
  #shown = /** @type {Map<string, {outline: Outline, at: number}>} */ (new Map());

  /** @param {string} token After a renewal it differs from the one in the player's URLs. */
  constructor(token) {
    this.token = token;
  }

  /** @param {string[]} sites */
  noteBackups(sites) {
    this.backups = [...new Set(sites)].slice(0, SETTINGS.keptBackups);
  }

  /**
   * For the session that follows it.
   * @param {Target} target Any of its own.
   */
  asLeft({ base, channel }) {
    return { base: this.servedBy ?? base, channel, token: this.token };
  }

  /**
   * A blocking request is silent until the next segment or part is due.
   * @param {Target} target
   * @param {number} now
   */
  dueAt(target, now) {
    if (!target.isBlocking) return now;
    return Math.max(now, (this.shownAt(target) ?? now) + (this.#partMs || this.segmentMs));
  }

  /** @param {Target} target */
  shownAt({ event, file }) {
    return this.#shown.get(`${event}/${file}`)?.at;
  }

  /**
   * Takes the playlist as shown, or gives why it must not be.
   * @param {Target} target
   * @param {Reply} reply
   * @param {number} now
   */
  show({ event, file }, reply, now) {
    const outline = outlineOf(textOf(reply));
    if (!outline) return "the answer is no playlist";
    if (isOlder(outline, this.#shown.get(`${event}/${file}`)?.outline))
      return "the playlist is older than one that was shown";
    this.#shown.set(`${event}/${file}`, { outline, at: now });
    // A run's last segment may be a frame long.
    if (outline.segmentMs > 0) this.segmentMs = Math.max(1000, outline.segmentMs);
    this.#partMs = outline.partMs || this.#partMs;
    return "";
  }
}

/**
 * Where a master leads: an MPD's own URL, or the first playlist that is listed.
 * @param {Reply} master
 */
export function firstTargetOf(master) {
  const own = parseTarget(master.url);
  if (own?.token) return own;
  const path = /^(?:[^#\s]\S*\/)?(s\/[^/\s]+\/\d+\/\S+)$/m.exec(textOf(master))?.[1];
  return path && own ? parseTarget(new URL(path, master.url).href) : undefined;
}

/**
 * Whether the edge says that a new session would do. It never says so to a viewer who was revoked. Origins that
 * have begun afresh use the old numbers again, so then the player has to start anew.
 * @param {Reply} reply
 */
export const hasEndedSession = (reply) =>
  reply.status === 403 && /^(?!.*begun afresh).*: start from master\.m3u8/.test(textOf(reply));
