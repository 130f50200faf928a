# Overflow URLs and cut-off edges outlive a revocation (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** Overflow URLs that were listed before a revocation work until they expire, and a cut-off edge serves finished replays for the channel's `lease` after a revocation or take-down.
If its machine is also frozen, it [does not count that time](thawed-edge-outlives-its-lease.md): not for segments, and not for playlists either if its wall clock stood still too.

**Cause.** All sessions share an overflow URL, so that the CDN can cache it. A cut-off edge cannot tell a missed order from an outage of the origins, in which replays are promised to play on.

**Fix.** None was tried, as each would give up one of those two aims. A shorter `lease` shortens the second. `src/edge/cdn/cdn_test.cc` shows the first.

**Test.** The known issue `revocation-is-outlived` in `src/edge/serve/lease_test.cc`.
