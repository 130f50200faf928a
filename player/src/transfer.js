// One request of a player, which gets one answer however many sites are asked.
import { Attempt } from "./attempt.js";
import { statedDigest } from "./checksum.js";
import { isOk, withoutAuthorization } from "./exchange.js";
import { isGone, isLate, isOutrun, isOverdue, isSlowToConnect, isUnanswered } from "./hedging.js";
import { abortError, timeoutError } from "./platform.js";
import { hasEndedSession } from "./session.js";
import { SETTINGS } from "./settings.js";
import { parseTarget } from "./urls.js";

/** @import { LoadOptions, Reply } from "./exchange.js" */
/** @import { Failover } from "./failover.js" */
/** @import { Site } from "./health-check.js" */
/** @import { Timing } from "./hedging.js" */
/** @import { Bytes, Platform } from "./platform.js" */
/** @import { Target } from "./urls.js" */

/**
 * @typedef {object} Plan
 * @property {Target} target
 * @property {string} path
 * @property {string[]} backups
 * @property {number} dueAt
 * @property {number} segmentMs
 * @property {(isUrgent: boolean) => boolean} mayRetry Spends of the retry budget.
 * @property {(reply: Reply, isJoined: boolean) => string | Promise<string>} findFault Gives why the player must
 *   not see it, or "".
 * @property {() => number} shownAt When any request last showed the player this playlist.
 */

export class Transfer {
  /** @type {Attempt[]} */
  #attempts = [];
  /** The one that has got furthest with a segment. @type {Attempt | undefined} */
  #leader;
  /** The bytes of which the player has been told. */
  #reported = 0;
  /** The first 4xx, or else 5xx, which the player gets if no site does better. @type {Reply | undefined} */
  #refusal;
  /** The backups that gave a 4xx, which may be true of them alone. @type {Site[]} */
  #doubted = [];
  #hasAskedAgain = false;
  #wasLate = false;
  #hasSkippedTick = false;
  #cancelTick = () => {};
  /** @type {(reply: Reply) => void} */
  #resolve = () => {};
  /** @type {(error: unknown) => void} */
  #reject = () => {};
  #onAbort = () => this.#fail(abortError());
  #platform;
  #failover;
  #plan;
  #options;

  /**
   * @param {Platform} platform
   * @param {Failover} failover
   * @param {Plan} plan
   * @param {LoadOptions} options
   */
  constructor(platform, failover, plan, options) {
    this.#platform = platform;
    this.#failover = failover;
    this.#plan = plan;
    this.#options = options;
  }

  /** @returns {Promise<Reply>} */
  run() {
    return new Promise((resolve, reject) => {
      if (this.#options.signal?.aborted) return reject(abortError());
      [this.#resolve, this.#reject] = [resolve, reject];
      this.#options.signal?.addEventListener("abort", this.#onAbort);
      this.#scheduleTick();
      this.#begin(this.#candidates()[0]);
    });
  }

  get #running() {
    return this.#attempts.filter(({ isRunning }) => isRunning);
  }

  #candidates() {
    const used = this.#attempts.filter((attempt) => attempt.isRunning || attempt.hasFailed);
    const sites = this.#failover.order(this.#plan.target.base, this.#plan.backups);
    return sites.filter((site) => !used.some((attempt) => attempt.site === site));
  }

  #scheduleTick() {
    const at = this.#platform.now();
    this.#cancelTick = this.#platform.after(SETTINGS.tickMs, () => {
      this.#scheduleTick();
      // After a pause of this device an answer may lie unread. But in a hidden tab every tick is late.
      this.#hasSkippedTick = !this.#hasSkippedTick && this.#platform.now() - at > 4 * SETTINGS.tickMs;
      if (!this.#hasSkippedTick) this.#tick();
    });
  }

  #tick() {
    const { dueAt, segmentMs } = this.#plan;
    const timing = { now: this.#platform.now(), dueAt, segmentMs, timeoutMs: this.#failover.timeout.ms };
    const { timeoutMs, firstByteTimeoutMs } = this.#options;
    const hasHead = this.#attempts.some(({ headAt }) => headAt !== undefined);
    const limit = Math.min(
      timeoutMs || SETTINGS.requestTimeoutMs,
      (!hasHead && firstByteTimeoutMs) || Infinity,
    );
    if (timing.now - this.#attempts[0].beganAt > limit)
      return this.#fail(timeoutError(`no site answered within ${limit} ms`));
    if (this.#running.some(({ isComplete }) => isComplete)) return;

    for (const attempt of this.#running) {
      if (this.#leader?.isRunning && isOutrun(attempt, this.#leader, timing)) attempt.stop();
    }
    // With nowhere else to go and nothing else to give, a ping would tell nothing of use.
    const [next] = this.#candidates();
    const refusal = this.#doubted.length > 0 && this.#refusal;
    if (!next && !refusal) return;
    const running = this.#running;
    for (const attempt of running) {
      const { site } = attempt;
      if (this.#isConnecting(attempt, timing)) continue;
      if (isOverdue(attempt, timing) && timing.now - site.heardAt > timing.timeoutMs) site.ping();
    }
    if (refusal && running.every((attempt) => isGone(attempt, timing))) return this.#finish(refusal);
    if (!next) return;
    const isLost = (/** @type {Attempt} */ attempt) =>
      isUnanswered(attempt, timing) ||
      (this.#isConnecting(attempt, timing) && isSlowToConnect(attempt, timing));
    if (running.every(isLost)) this.#hedge(next, true);
    else if (running.length === 1 && !this.#wasLate && !this.#isConnecting(running[0], timing))
      this.#hedgeIfLate(running[0], next, timing);
  }

  /**
   * A page cannot see connections, but has none to a backup that it has not heard of late. All of a lost site's
   * viewers then queue for handshakes, and a ping or an early hedge would only add another.
   * @param {Attempt} attempt
   * @param {Timing} timing
   */
  #isConnecting({ site }, { now }) {
    const { target, backups } = this.#plan;
    const isBackup = site.base !== target.base && backups.includes(site.base);
    return isBackup && now - site.heardAt > SETTINGS.leastEjectionMs;
  }

  /**
   * @param {Attempt} attempt
   * @param {Site} next
   * @param {Timing} timing
   */
  #hedgeIfLate(attempt, next, timing) {
    if (!isLate(attempt, timing)) return;
    const { kind, isBlocking } = this.#plan.target;
    // The edge slows it on purpose, so that the player changes down.
    if (kind === "segment" && attempt.headers?.get("CMSD-Dynamic")?.includes("tidewave-ceiling")) return;
    const isUrgent = attempt.received === 0 && !isBlocking;
    if (kind === "segment" && (!isBlocking || attempt.received > 0)) {
      if (next.says("room") !== false) this.#wasLate = this.#hedge(next, isUrgent);
    } else if (attempt.site.says("fresh") === false) {
      next.ping();
      if (next.says("fresh")) this.#wasLate = this.#hedge(next, true);
    } else {
      // What a fresh site holds, all sites hold. But the ping may have reached another of its edges.
      this.#wasLate = this.#hedge(attempt.site, isUrgent);
    }
  }

  /**
   * @param {Site | undefined} site
   * @param {boolean} isUrgent
   */
  #hedge(site, isUrgent) {
    if (!site || !this.#plan.mayRetry(isUrgent)) return false;
    this.#begin(site);
    return true;
  }

  /** Bytes of two servers are joined only if a digest will vouch for the whole. */
  #forerunner() {
    const leader = this.#leader;
    if (!leader?.headers || this.#options.asSent || new Headers(this.#options.headers).has("Range")) return;
    return statedDigest(leader.headers) && leader.received < leader.total ? leader : undefined;
  }

  /**
   * A browser takes Authorization to no other host after a redirect, and a session's requests do not need it.
   * @param {Site} site
   */
  #optionsFor(site) {
    const options = this.#options;
    if (site.base === this.#plan.target.base) return options;
    return { ...options, headers: withoutAuthorization(options.headers) };
  }

  /**
   * A browser's cache holds a request up while another for that URL waits, and keeps what the library refuses.
   * @param {Site} site
   * @returns {RequestCache | undefined}
   */
  #cacheModeFor(site) {
    if (this.#running.some((attempt) => attempt.site === site)) return "no-store";
    return site.forgetWrong(this.#plan.path) ? "reload" : undefined;
  }

  /** @param {Site} site */
  async #begin(site) {
    const { target, path, findFault } = this.#plan;
    const attempt = new Attempt(this.#platform, site, this.#cacheModeFor(site));
    this.#attempts.push(attempt);
    try {
      const onChunk = (/** @type {Bytes} */ chunk) => this.#noteChunk(attempt, chunk);
      const reply = await attempt.run(path, this.#optionsFor(site), this.#forerunner(), onChunk);
      if (!attempt.isRunning) return;
      if (!target.isBlocking) this.#failover.timeout.noteFirstByte(Number(attempt.headAt) - attempt.beganAt);
      if (!isOk(reply)) return this.#noteRefusal(attempt, reply);
      // A playlist is judged and shown in one step, so that no other can come between.
      const found = findFault(reply, attempt.isResumed);
      const fault = typeof found === "string" ? found : await found;
      if (!attempt.isRunning) return;
      if (fault) {
        this.#leader = undefined;
        if (target.kind === "segment") for (const asked of this.#attempts) asked.site.noteWrong(path);
        // The wrong bytes may be those that it took over, and a playlist may have been the newest when it was sent.
        const isExcused = attempt.isResumed || this.#plan.shownAt() > attempt.beganAt;
        return this.#noteFailure(attempt, new Error(fault), !isExcused);
      }
      this.#overtake(attempt);
      // If a site that was asked in vain is as slow, the delay is on the viewer's own link.
      for (const vain of this.#running) if (vain.site !== site && vain.headAt === undefined) vain.site.ping();
      for (const backup of this.#doubted) this.#failover.eject(backup);
      this.#failover.noteSuccess(site, attempt.beganAt);
      const answeredAt = parseTarget(reply.url)?.base;
      if (answeredAt && answeredAt !== site.base) this.#failover.noteRedirect(target.base, answeredAt);
      this.#finish(reply);
    } catch (error) {
      if (attempt.isRunning) this.#noteFailure(attempt, error, true);
    }
  }

  /**
   * @param {Attempt} attempt
   * @param {Reply} reply
   */
  #noteRefusal(attempt, reply) {
    if (hasEndedSession(reply)) return this.#finish(reply);
    const { target, backups } = this.#plan;
    const { site } = attempt;
    // Every site would say the same of a bad token or name, and of an encoder that has paused.
    const isSiteAtFault =
      reply.status >= 500 && !(reply.status === 503 && target.isBlocking && this.#waited(attempt));
    // But the player did not choose a backup, and must not be stopped by one that is set up wrongly.
    if (reply.status < 500 && site.base !== target.base && backups.includes(site.base))
      this.#doubted.push(site);
    else if (!isSiteAtFault && (attempt === this.#attempts[0] || this.#running.length === 1))
      return this.#finish(reply);
    if (!this.#refusal || (reply.status < 500 && this.#refusal.status >= 500)) this.#refusal = reply;
    this.#noteFailure(attempt, undefined, isSiteAtFault);
  }

  /** Before a backup's 4xx counts, the player's own site gets one more try, as the player would have given it. */
  #askAgain() {
    if (this.#doubted.length === 0 || this.#hasAskedAgain) return false;
    this.#hasAskedAgain = true;
    return this.#hedge(this.#attempts.find(({ site }) => site.base === this.#plan.target.base)?.site, true);
  }

  /**
   * Whether the edge held it for as long as it holds any blocking request.
   * @param {Attempt} attempt
   */
  #waited({ beganAt, headAt = 0 }) {
    return headAt - beganAt > this.#plan.segmentMs;
  }

  /**
   * @param {Attempt} attempt
   * @param {Bytes} chunk
   */
  #noteChunk(attempt, chunk) {
    if (this.#plan.target.kind !== "segment") return;
    if (attempt.received > (this.#leader?.received ?? 0)) {
      this.#leader = attempt;
      this.#overtake(attempt);
    }
    const { received: loaded, total, headers } = attempt;
    const news = loaded - this.#reported;
    if (news <= 0 || !headers) return;
    this.#reported = loaded;
    this.#options.onProgress?.({ chunk: chunk.subarray(chunk.length - news), loaded, total, headers });
  }

  /**
   * An attempt that gets ahead ends those that began before it, and the viewer leaves their sites.
   * @param {Attempt} winner
   */
  #overtake(winner) {
    for (const loser of this.#running) {
      if (loser === winner) return;
      loser.stop();
      if (loser.site !== winner.site) this.#failover.eject(loser.site);
    }
  }

  /**
   * @param {Attempt} attempt
   * @param {unknown} error
   * @param {boolean} isSiteAtFault
   */
  #noteFailure(attempt, error, isSiteAtFault) {
    attempt.stop();
    attempt.hasFailed = isSiteAtFault || error === undefined;
    if (isSiteAtFault) this.#failover.eject(attempt.site);
    if (this.#running.length > 0 || this.#hedge(this.#candidates()[0], true) || this.#askAgain()) return;
    if (this.#refusal) this.#finish(this.#refusal);
    else this.#fail(error);
  }

  /** @param {Reply} reply */
  #finish(reply) {
    this.#resolve(reply);
    this.#close();
  }

  /** @param {unknown} error */
  #fail(error) {
    this.#reject(error);
    this.#close();
  }

  #close() {
    this.#cancelTick();
    this.#options.signal?.removeEventListener("abort", this.#onAbort);
    for (const attempt of this.#attempts) attempt.stop();
  }
}
