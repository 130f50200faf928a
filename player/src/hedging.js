// When a request is also sent to a second server, and when one of the two is dropped.
import { SETTINGS } from "./settings.js";

/** @import { Attempt } from "./attempt.js" */

/** A request that has had no byte for this share of a segment's duration is late. */
const LATE_SHARE = 0.75;

/**
 * @typedef {object} Timing
 * @property {number} now
 * @property {number} dueAt When an answer could first be expected. For a blocking request that is in the future.
 * @property {number} timeoutMs
 * @property {number} segmentMs
 */

/**
 * @param {Attempt} attempt
 * @param {Timing} timing
 */
export const isOverdue = ({ heardAt }, { now, dueAt, timeoutMs }) =>
  now - Math.max(heardAt, dueAt) >= timeoutMs;

/**
 * An edge that merely holds a request answers the ping. So an outage of the origins sends nobody across regions.
 * @param {Attempt} attempt
 * @param {Timing} timing
 */
export const isUnanswered = (attempt, timing) =>
  isOverdue(attempt, timing) && (attempt.site.isSilent || attempt.site.ejectedAt !== undefined);

/**
 * An attempt that is still connecting has had the time that a ping would have given it, and its request is late.
 * @param {Attempt} attempt
 * @param {Timing} timing
 */
export const isSlowToConnect = ({ beganAt }, { now, dueAt, segmentMs, timeoutMs }) =>
  now - Math.max(beganAt, dueAt) > 2 * timeoutMs && now - dueAt > LATE_SHARE * segmentMs;

/**
 * Its site has been silent for as long as a ping is waited for.
 * @param {Attempt} attempt
 * @param {Timing} timing
 */
export const isGone = ({ site, beganAt }, { now, dueAt }) =>
  now - Math.max(site.heardAt, beganAt, dueAt) > SETTINGS.pingTimeoutMs;

/**
 * Whether it will take longer than a segment plays.
 * @param {Attempt} attempt
 * @param {Timing} timing
 */
export function isLate({ received, total }, { now, dueAt, segmentMs, timeoutMs }) {
  const elapsed = now - dueAt;
  if (elapsed < Math.max(segmentMs / 2, timeoutMs)) return false;
  return received > 0 && total > 0
    ? (elapsed * total) / received > segmentMs
    : elapsed > LATE_SHARE * segmentMs;
}

/**
 * One that does not catch up shares the bottleneck, which is then the viewer's own link.
 * @param {Attempt} racer
 * @param {Attempt} leader
 * @param {Timing} timing
 */
export const isOutrun = (racer, leader, timing) =>
  racer.received < leader.received &&
  !isOverdue(leader, timing) &&
  timing.now - (racer.headAt ?? timing.now) > timing.segmentMs / 2;
