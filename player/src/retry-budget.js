// A token bucket for every request that the library adds to a player's own.
//
// Only time fills it. So neither failures nor the player's retries can raise the rate of further attempts.
import { SETTINGS } from "./settings.js";

export class RetryBudget {
  #tokens = SETTINGS.budget;
  #filledAt;

  /** @param {number} now */
  constructor(now) {
    this.#filledAt = now;
  }

  /**
   * @param {boolean} isUrgent For silence or an error. False alarms of lateness must not use up the reserve.
   * @param {number} now
   */
  take(isUrgent, now) {
    this.#tokens = Math.min(SETTINGS.budget, this.#tokens + (now - this.#filledAt) / SETTINGS.refillMs);
    this.#filledAt = now;
    if (this.#tokens < 1 + (isUrgent ? 0 : SETTINGS.reserve)) return false;
    this.#tokens--;
    return true;
  }
}
