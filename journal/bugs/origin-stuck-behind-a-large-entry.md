# A restarted origin never caught up while the stream ran

**Found by:** a tester of [the fix for given-up histories](empty-origin-takes-a-given-up-history.md), which caused it.

**How it showed.** An origin that had missed an entry of over 64 KiB stayed at "catching up with another origin": 11 of 66 restarts with large masters, and 4 of 27 with 250 ordinary channels. With the packagers paused it was ready in 1.2 s.

**Cause.** Large entries go in parcels. A starting origin now drops entries until it has heard enough, but it answered 200. The sender went on from there, and starts again only after a second with no parcel, which a running stream never leaves.

| Option | Outcome |
|---|---|
| Refuse a parcel whose entries are dropped | Reasoned only. While an origin waits for the third, its peer would send the same megabyte with every heartbeat |
| **Refuse a parcel that skips entries** | Chosen. That happens only once the origin takes entries again, and it mends a lost parcel whatever the cause |

**Test.** `LargeEntries.AnOriginThatStartsBehindOneCatchesUpWhileTheOthersPublish` failed without the fix. It drops each peer's first parcel itself: starting the origins in the tester's order did not meet the race in virtual time.

On real processes none of 203 restarts then stuck.

**A tester of this fix found a flood.** A peer of another history never advances, so each refusal made both others send their megabyte again: 153 MB/s, against 3.5. Such a peer now refuses nothing.
`GivenUp.ItIsNotSentTheSameBacklogAgainAndAgain` counted 860 backlogs in 5 s before.

**Cost.** One round trip and a parcel more, for an origin that dropped its first.
