# A lone playlist that came back under another name could not be watched

**Found by:** a tester of the packagers, with real ffmpeg. Release 5c03064 does the same.

**How it showed.** An encoder with no master restarted as `take2.m3u8` after `take1.m3u8`. Every upload got 200, and old and new sessions got only gaps: none of 13 acknowledged segments could be reached, in 3 of 3 runs.

**Cause.** The master that is made for a lone playlist is made once in an event. The new track was published, and nothing offered it.

| Option | Outcome |
|---|---|
| Make another master for the new track | Reasoned only. Older sessions would get gaps for the rest of the event |
| **A new event, before the new track's first segment** | Chosen, as for another codec. It applies when the run on air has no master and lacks the only playlist on offer |
| The same when that playlist is only overdue | Reasoned only. It would cover unnamed runs, but a pause of a live playlist could then end the event |

**Test.** `LonePlaylist.ThatComesBackUnderAnotherNameIsOfferedInANewEvent` failed without the fix.

**Cost.** Players must join anew, and the new event's master takes 7 s like any lone playlist's.

**What is left.** In an unnamed run the new name looks like an added rendition, so the fix does not apply, as the test showed. It is part of `unnamed-other-playlists`.
