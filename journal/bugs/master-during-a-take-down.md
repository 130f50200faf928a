# After a take-down, a new run had the old run's master

**Found by:** a tester of the operator's tools. Release 5c03064 does the same.

**How it showed.** The encoder was restarted with another codec and a third variant between `take-down` and `allow`. Its only master got 403, and viewers were then offered the old one for the whole event: 3 of 3 runs.

**Cause.** A refused file is noted, so that no playlist gets the content before it. A refused master was not, and a run with no master has its source's last.

| Option | Outcome |
|---|---|
| Forget the masters at a take-down | Reasoned only. An encoder that runs on, and sent its master once, would have none after `allow` |
| **Note the refused master, where its source has one** | Chosen. Nothing is served during a take-down, and an unknown source adds nothing to the notes |

**A tester of the fix broke it twice.** A stray encoder's refused master replaced that of the one that ran on under the same URL, and the master was then 404. So only another label's is noted. And a master that was refused because the channel had lost its place in `max_channels` was not noted: now it is.

**That was broken too.** Of a restart's growing masters only the first was kept, and a stray with a third label in between still got through. Comparing with the last master was the wrong design.
The rule now asks about the run: only a numbered run that has had no playlist taken gets its masters noted (`.IsTheLastOfThoseThatARestartSentDuringATakeDown`).

**Tests.** `NextMaster.IsUsedThoughItCameWhileTheChannelWasTakenDown` failed without the fix, and `.IsNotAStraysThatCameUnderTheSameUrlDuringATakeDown` and `.IsUsedThoughItCameWhileTheChannelHadNoPlace` with its first form.

**Cost.** None measured. A source that was unknown at the take-down, or that restarts with no new run number, must send its master again. So must a run whose first playlist came just before the take-down, and its master during it: a third tester saw 404 then, as before the fix.
