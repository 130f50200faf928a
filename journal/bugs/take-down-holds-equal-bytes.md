# A take-down held up another channel's segment

Found by: a tester of the core.

**How it showed.** Two channels carry the same bytes. An edge was fetching an old segment of one when that channel was taken down, and the other channel's URL for those bytes then took 14 s.

**Cause.** Fetches are joined by checksum, but a parent is asked by the first asker's channel and name. That was now a 404, which an edge retries for 15 s. An expired segment or a forgotten event does the same.

**Fix.** An edge gives up a fetch as soon as its timeline no longer lists that name. Each waiting request is then looked up afresh, and begins a fetch under its own. Shields need nothing: they do not retry.

**Test.** `LateFills.AChannelThatIsTakenDown*`: 16.7 s before.

**Cost.** The other channel's request waits 250 ms more, and what had come is fetched again.
