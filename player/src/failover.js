// The order in which sites are asked: failover from one that fails, and failback once it is well.
import { AdaptiveTimeout, Site } from "./health-check.js";
import { SETTINGS } from "./settings.js";

/** @import { Platform } from "./platform.js" */

export class Failover {
  timeout = new AdaptiveTimeout();
  /** @type {Map<string, Site>} */
  #sites = new Map();
  /** @type {Map<string, {to: string, until: number}>} */
  #redirects = new Map();
  /** When each ejected site is next pinged, and how many pings in a row were good. */
  #probation = /** @type {Map<Site, {nextAt: number, good: number}>} */ (new Map());
  #platform;
  #counts;

  /**
   * @param {Platform} platform
   * @param {{pings: number, failovers: number, failbacks: number}} counts
   */
  constructor(platform, counts) {
    this.#platform = platform;
    this.#counts = counts;
  }

  /**
   * The player's own choice comes first, so Content Steering still works. Of sites that have failed, the one that
   * did so longest ago comes first.
   * @param {string} asked
   * @param {string[]} backups
   */
  order(asked, backups) {
    const redirect = this.#redirects.get(asked);
    const first = redirect && this.#platform.now() < redirect.until ? redirect.to : asked;
    const rank = (/** @type {Site} */ site) =>
      (site.isSilent ? 2 : 0) + (site.ejectedAt === undefined ? 0 : 1);
    return [...new Set([first, asked, ...backups])]
      .map((base) => this.#site(base))
      .sort((a, b) => rank(a) - rank(b) || (a.ejectedAt ?? 0) - (b.ejectedAt ?? 0));
  }

  /**
   * An edge has moved the viewer. It is asked again later, and repeats the redirect if that still holds.
   * @param {string} from
   * @param {string} to
   */
  noteRedirect(from, to) {
    this.#redirects.set(from, { to, until: this.#platform.now() + this.#ejectionMs() });
  }

  /** @param {Site} site */
  eject(site) {
    const now = this.#platform.now();
    if (site.ejectedAt === undefined) this.#counts.failovers++;
    site.ejectedAt = now;
    this.#probation.set(site, { nextAt: now + this.#ejectionMs(), good: 0 });
  }

  /**
   * The site has given a whole, right answer. One that was under way when it failed says nothing in its favour.
   * @param {Site} site
   * @param {number} askedAt
   */
  noteSuccess(site, askedAt) {
    if (askedAt <= (site.ejectedAt ?? Infinity)) return;
    site.ejectedAt = undefined;
    this.#probation.delete(site);
  }

  /**
   * Call with each request, so that a player that has stopped sends no pings. Viewers come back one by one, and so
   * are no herd.
   */
  checkEjected() {
    for (const [site, trial] of this.#probation) {
      if (this.#platform.now() < trial.nextAt) continue;
      trial.nextAt = Infinity;
      site.ping().then((isGood) => {
        if (this.#probation.get(site) !== trial) return;
        trial.good = isGood ? trial.good + 1 : 0;
        trial.nextAt = this.#platform.now() + (isGood ? SETTINGS.pingGapMs : this.#ejectionMs());
        if (trial.good < SETTINGS.healthyAfter) return;
        this.#counts.failbacks++;
        this.noteSuccess(site, this.#platform.now());
      });
    }
  }

  #ejectionMs() {
    const { leastEjectionMs, mostEjectionMs } = SETTINGS;
    return leastEjectionMs + this.#platform.random() * (mostEjectionMs - leastEjectionMs);
  }

  /** @param {string} base */
  #site(base) {
    const site =
      this.#sites.get(base) ?? new Site(base, this.#platform, this.timeout, () => this.#counts.pings++);
    this.#sites.set(base, site);
    return site;
  }
}
