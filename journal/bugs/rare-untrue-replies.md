# Rare untrue replies in rough broadcasts

**Found by:** the simulator's last sweep, of 35,700 unnamed and 12,000 named broadcasts from seed 940000000. Eight failed, for three causes.

| Setting and seed | How it showed | Cause | Fix |
|---|---|---|---|
| Unnamed `diverged` 940001534 | A 202, "is published", though a diverged copy's bytes were, and not the sender's. It was first written down as a 200 | The dash muxer had opened the upload as its media began. A playlist that was 30 ms late put that before the sender's life, so the reply took it for a dead process's file | An upload also counts if it could have been given to the run: opened in its proved life, and finished after half a segment |
| Named `outage` 940000040, 940001121, 940001236 | "Too late" for a segment that was then published | A first segment waited for files of its own, by the stream clock. That stood still in the outage, while the reply's time ran out | "Too late" was the answer whenever nothing else fitted. It is now given only if no run under the label holds that number, other than one that is superseded and has no row for it. Otherwise the 409 says "not yet published, and may never be" |
| Unnamed `backup` 940000850, `outage` 940003175, `badlink` 940002575 | The same | The segment was whole, but its run was not yet on air. Only named runs counted as waiting for their turn | The same |
| Named `backup` 940000792 | A takeover with media from over a segment before the last | After a frozen origin, one rendition's held playlists made its segments seem new. Another's showed their age, but did not count, as its uploads had not yet been read | A listed segment shows its age whether or not it has come |

**Wrong guesses.** Counting every upload since 50 ms before the run's life refused a quick restart for a dead process's file (`Copies.AnEarlierRunsUnlistedSegmentIsNoReasonToRefuseOnceItsNameIsFirst`).
Looking only at the playlist's own run missed unnamed `stall` 961000246, where one process had become two runs and the first published the segment.

**The oracle is stricter.** It called "too late" untrue only if all of the playlist's segments were published. Now the one that the reply names is enough.

| Fresh seeds, by that oracle | Broadcasts | Untrue replies before | After |
|---|---|---|---|
| From 960000000: `outage`, `backup`, `diverged` and `badlink`, named and unnamed | 16,000 | 11 | 0 |
| From 961000000: nine more settings | 13,500 | 8 | 0 |

As many segments were listed as before. Takeovers that repeat media went from 39 to 34. The first and last causes did not come up in these seeds.

**Test.** `RareBroadcasts.RepliesAreTrueAndSwitchesAreFresh`. All eight seeds failed before.

**Cost.** A segment that is in fact lost may get the weaker words. Its status is still 409, as is that of one which is published after its reply.

**A tester of the fix found one more.** A restart with a lower run number waits a minute, and all 90 of its segments that were told "too late" were then published. A named run that is superseded is therefore no longer taken to be so for good, at the cost of the weaker words for a dead run's stragglers.
`Runs.ARestartWithALowerNumberIsNotToldThatWhatIsPublishedLaterCameTooLate` failed before.
