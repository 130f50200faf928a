// The core that every adapter uses: it loads one viewer's masters, playlists and segments. It knows no player.
import { Admission } from "./admission.js";
import { matchesChecksum } from "./checksum.js";
import { isOk, withoutAuthorization } from "./exchange.js";
import { Failover } from "./failover.js";
import { browserPlatform, within } from "./platform.js";
import { RetryBudget } from "./retry-budget.js";
import { Session, firstTargetOf, hasEndedSession } from "./session.js";
import { SETTINGS } from "./settings.js";
import { Transfer } from "./transfer.js";
import { backupsIn, parseTarget, pathWithToken, steeringTokenOf } from "./urls.js";

/** @import { LoadOptions, Reply } from "./exchange.js" */
/** @import { Platform } from "./platform.js" */
/** @import { Target } from "./urls.js" */

/**
 * @typedef {object} ClientOptions
 * @property {(masterUrl: string) => string | Promise<string>} [renew] Gives the master's URL with a new access
 *   token. It is called after a wait for a place, and when a session has ended.
 * @property {(reply: Reply, waitMs: number) => void} [onRefusal] The viewer has to wait for a place.
 * @property {Platform} [platform]
 */

export class Client {
  /** Since it was made. `retries` are all requests but pings that it added to the player's. */
  counts = {
    requests: 0,
    retries: 0,
    pings: 0,
    failovers: 0,
    failbacks: 0,
    refusals: 0,
    renewals: 0,
    badPlaylists: 0,
    badSegments: 0,
    unverifiedSegments: 0,
  };
  /** By the token in the player's URLs, the most recently used last. @type {Map<string, Session>} */
  #sessions = new Map();
  #platform;
  #failover;
  #budget;
  #admission;
  /** The latest session, and where its master was asked for. @type {{first: Target, entrance: string} | undefined} */
  #latest;
  #hasLeft = false;
  #renewUrl;

  /** @param {ClientOptions} [options] */
  constructor({ renew = (url) => url, onRefusal, platform = browserPlatform() } = {}) {
    this.#platform = platform;
    this.#renewUrl = renew;
    this.#failover = new Failover(platform, this.counts);
    this.#budget = new RetryBudget(platform.now());
    this.#admission = new Admission(platform, (reply, waitMs) => {
      this.counts.refusals++;
      onRefusal?.(reply, waitMs);
    });
  }

  /** @param {string} url */
  handles(url) {
    return parseTarget(url) !== undefined;
  }

  /**
   * For a URL that it leaves to the player. That of Content Steering has a token too, which may have been replaced.
   * @param {string} url
   */
  currentUrl(url) {
    const token = steeringTokenOf(url) ?? "";
    const session = token && this.#sessions.get(token);
    return session ? pathWithToken({ path: url, token }, session.token) : url;
  }

  /**
   * Rejects if no site gave an answer that may be shown.
   * @param {string} url One that it `handles`.
   * @param {LoadOptions} [options]
   * @returns {Promise<Reply>}
   */
  async load(url, options = {}) {
    const target = parseTarget(url);
    if (!target) throw new TypeError(`${url} is no master, playlist or segment of Tidewave's`);
    this.counts.requests++;
    this.#failover.checkEjected();
    if (target.kind === "master") return this.#start(target, options);

    const session = this.session(target.token);
    const { token } = session;
    let reply = await this.#transfer(session, target, options);
    if (hasEndedSession(reply) && (await this.#renew(session, token, target, reply, options)))
      reply = await this.#transfer(session, target, options);
    if (target.kind === "segment" && target.token && isOk(reply))
      session.servedBy = parseTarget(reply.url)?.base;
    // The player goes on with the URLs that it knows.
    return { ...reply, url: target.base + target.path };
  }

  /** Call when the viewer stops one channel to start another. In a full fleet, it then keeps its place. */
  leave() {
    this.#hasLeft = true;
  }

  /**
   * What is known of the session whose URLs have this token.
   * @param {string} token
   */
  session(token) {
    return this.#keep(token, this.#sessions.get(token) ?? new Session(token));
  }

  /**
   * @param {string} token
   * @param {Session} session
   */
  #keep(token, session) {
    this.#sessions.delete(token);
    this.#sessions.set(token, session);
    if (this.#sessions.size > SETTINGS.keptSessions) this.#sessions.delete([...this.#sessions.keys()][0]);
    return session;
  }

  /**
   * @param {Target} target
   * @param {LoadOptions} options
   */
  async #start(target, options) {
    const url = target.base + target.path;
    const findUrl = (/** @type {boolean} */ hasWaited) => (hasWaited ? this.#renewUrl(url) : url);
    const old = this.#hasLeft && this.#latest?.entrance === target.base ? this.#latest.first : undefined;
    this.#hasLeft = false;
    const left = old && this.session(old.token).asLeft(old);
    const reply = await this.#admission.join(target, findUrl, options, left);
    const first = isOk(reply) && firstTargetOf(reply);
    if (first) {
      this.#latest = { first, entrance: target.base };
      const session = this.session(first.token);
      session.master = { target, options: { headers: options.headers, credentials: options.credentials } };
      session.noteBackups([...backupsIn(reply.headers), first.base]);
      if (first.file.endsWith(".mpd")) session.show(first, reply, this.#platform.now());
    }
    return reply;
  }

  /**
   * @param {Session} session
   * @param {Target} target
   * @param {LoadOptions} options
   */
  #transfer(session, target, options) {
    const plan = {
      target,
      path: pathWithToken(target, session.token),
      // A token that came over HTTPS must not travel in the clear.
      backups: session.backups.filter((base) => base.startsWith("https:") || target.base.startsWith("http:")),
      dueAt: session.dueAt(target, this.#platform.now()),
      segmentMs: session.segmentMs,
      shownAt: () => session.shownAt(target) ?? -Infinity,
      mayRetry: (/** @type {boolean} */ isUrgent) => this.#mayRetry(isUrgent),
      findFault: (/** @type {Reply} */ reply, /** @type {boolean} */ isJoined) =>
        target.kind === "playlist"
          ? this.#playlistFault(session, target, reply)
          : this.#segmentFault(target, reply, isJoined),
    };
    return new Transfer(this.#platform, this.#failover, plan, options).run();
  }

  /** @param {boolean} isUrgent */
  #mayRetry(isUrgent) {
    const may = this.#budget.take(isUrgent, this.#platform.now());
    if (may) this.counts.retries++;
    return may;
  }

  /**
   * @param {Session} session
   * @param {Target} target
   * @param {Reply} reply
   */
  #playlistFault(session, target, reply) {
    const fault = session.show(target, reply, this.#platform.now());
    if (fault) this.counts.badPlaylists++;
    // Each MPD names the backups of the site that gave it, which leave that site out.
    else session.noteBackups([...session.backups, ...backupsIn(reply.headers)]);
    return fault;
  }

  /**
   * @param {Target} target
   * @param {Reply} reply
   * @param {boolean} isJoined Its bytes came from several servers.
   */
  async #segmentFault({ file }, { status, headers, body }, isJoined) {
    const isPiece =
      status === 206 && headers.get("Content-Range") !== `bytes 0-${body.length - 1}/${body.length}`;
    const matches = isPiece ? undefined : await matchesChecksum(this.#platform, file, headers, body);
    if (matches === undefined && isJoined) return `${file} came in pieces, and cannot be verified`;
    if (matches === undefined) this.counts.unverifiedSegments++;
    if (matches !== false) return "";
    this.counts.badSegments++;
    return `${file} does not match its checksum`;
  }

  /**
   * Puts a new session in the place of one that has ended. Requests that fail together share one renewal.
   * @param {Session} session
   * @param {string} endedToken
   * @param {Target} target
   * @param {Reply} refusal
   * @param {LoadOptions} options
   * @returns {Promise<boolean>} Whether the request is to be made again.
   */
  async #renew(session, endedToken, target, refusal, options) {
    while (session.renewal) await within(this.#platform, session.renewal, { signal: options.signal });
    const { master } = session;
    if (session.token !== endedToken) return this.#mayRetry(true);
    if (!master || !this.#mayRetry(true)) return false;
    // The site that refused is alive, and the one at which the session began may not be.
    const refuser = parseTarget(refusal.url) ?? target;
    const url = refuser.base + master.target.path;
    const left = { ...session.asLeft(refuser), renews: true };
    const { signal, onWait } = options;
    const asked = {
      ...master.options,
      signal,
      onWait,
      timeoutMs: options.timeoutMs || SETTINGS.requestTimeoutMs,
    };
    // The access token with which the session began has probably expired.
    const Authorization = new Headers(options.headers).get("Authorization");
    if (Authorization) asked.headers = { ...withoutAuthorization(asked.headers), Authorization };
    const joining = this.#admission.join(master.target, () => this.#renewUrl(url), asked, left);
    session.renewal = joining.catch(() => {});
    try {
      const reply = await joining;
      const first = isOk(reply) && firstTargetOf(reply);
      // Another event is for the player to load.
      if (!first || first.event !== target.event) return false;
      this.counts.renewals++;
      session.token = first.token;
      // A steering manifest, or a server's own `Response`, can tell the player the new token.
      this.#keep(first.token, session);
      session.noteBackups([first.base, ...backupsIn(reply.headers), ...session.backups]);
      if (first.base !== target.base) this.#failover.noteRedirect(target.base, first.base);
      return this.#mayRetry(true);
    } finally {
      session.renewal = undefined;
    }
  }
}
