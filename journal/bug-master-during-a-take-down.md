# After a take-down, a new run had the old run's master

**Found by:** a tester of the operator's tools. Release 5c03064 does the same.

**How it showed.** The encoder was restarted with another codec and a third variant between `take-down` and `allow`. Its only master got 403, and viewers were then offered the old one for the whole event: 3 of 3 runs.

**Cause.** A refused file is noted, so that no playlist gets the content before it. A refused master was not, and a run with no master has its source's last.

| Option | Outcome |
|---|---|
| Forget the masters at a take-down | Reasoned only. An encoder that runs on, and sent its master once, would have none after `allow` |
| **Note the refused master, where its source has one** | Chosen. Nothing is served during a take-down, and an unknown source adds nothing to the notes |

**Test.** `NextMaster.IsUsedThoughItCameWhileTheChannelWasTakenDown` failed without the fix.

**Cost.** None measured. A source that was unknown at the take-down must send its master again.
