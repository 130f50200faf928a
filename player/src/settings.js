// The numbers in the library's rules. docs/reference/client-rules.md explains them.

export const SETTINGS = {
  /** After this long without a byte a site is pinged, and after as long again it counts as silent. */
  leastTimeoutMs: 400,
  /** Until a playlist has said otherwise. */
  segmentMs: 2000,
  tickMs: 50,
  pingGapMs: 1000,
  pingTimeoutMs: 5000,
  /** The retry budget's size, the part that is kept for silence and errors, and the time that earns one more. */
  budget: 8,
  reserve: 4,
  refillMs: 10_000,
  /** A site that has failed is left alone for a random time between these. */
  leastEjectionMs: 20_000,
  mostEjectionMs: 60_000,
  /** Good pings in a row that bring a viewer back. */
  healthyAfter: 3,
  /** For a player that states no timeout of its own. */
  requestTimeoutMs: 120_000,
  /** For each session. */
  keptBackups: 5,
  /** A service worker has those of all its site's pages. */
  keptSessions: 100,
};
