# A lone playlist that comes back under another name cannot be watched

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same. **Open,** as `lone-playlist-renamed`.

**How it shows.** An encoder with no master restarts as `take2.m3u8` after `take1.m3u8`. Every upload gets 200, and old and new sessions get only gaps: none of 13 acknowledged segments could be reached, in 3 of 3 runs.

**Cause.** The master that is made for a lone playlist is made once in an event. The new track is published, and nothing offers it.

| Option | Outcome |
|---|---|
| A new event before the new track's first segment, if the run on air has no master and lacks the only playlist on offer | Tried, and undone. It mended the tester's case for named runs. In an unnamed run the new name looks like an added rendition |
| The same when that playlist is only overdue | Reasoned only. A pause of a live playlist could then end the event |
| Make another master for the new track after 7 s | Left to try. Older sessions would still get gaps |

**Why it was undone.** A tester of the fix broke it in two ways. A name that changed back within 7 s left the new event with two tracks and so with no master: 404 for good, in 4 of 4 runs.
And a restart that only *added* a playlist, whose upload came first, ended the event too, with the same result if it had no master. Both had played on before. The first was easy to mend, but the second needs a wait for a playlist that may never come.

**Tests.** `LonePlaylist.ThatComesBackUnderAnotherNameIsOfferedInANewEvent` and `.OfAnUnnamedRunIsOfferedUnderAnotherNameToo` are expected to fail. `.ThatIsJoinedByAnotherAtARestartIsStillOffered` guards against the fix's harm.
