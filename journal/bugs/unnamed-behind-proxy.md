# Behind a proxy, an unnamed restart was listed with another process's files

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** 8 of 5,400 rough broadcasts were wrong, and 5 of 2,100 others.

| Cause | Fix |
|---|---|
| Two processes were taken for diverged copies, and their differences then no longer counted as a restart | Behind a proxy one address is never split into sources |
| A run went on taking files after the next had shown itself | A run under 30 s old is in doubt too, once a later one shows |
| Playlists of two processes placed one run's renditions, which stayed out of step after the doubt had passed | What was listed in the time of doubt is forgotten, and files from then are not used |
| The next process's first playlists passed for a young run's, after lost ones | There, skipped numbers in any one rendition begin a run |
| A held playlist made its run outlive the next one's start, whose init segment it took | A new init segment counts only for segments that were made after it came |

**What no rule can mend.** A process sends its first segment and dies. The proxy holds that for 2 s, and its playlist is lost. The next process's first segment is lost, and its playlist comes just after the held file.
The origins see one file and one playlist, at the times at which one healthy process sends them. So any rule that ever publishes an unnamed first segment behind a proxy publishes this one.
The only exact rule is to refuse the first 30 s of every unnamed run there, which would stop every healthy start for that long.

**Test.** `RareBroadcasts.AnUnnamedRestartBehindAProxyIsListedRightOrNotAtAll`. `Unnamed.BehindAProxyAFirstSegment*` plays both histories, and is expected to fail.

**Cost.** In CI's 100 broadcasts, 66.7% of prompt segments are not listed, where it was 66.0%.
