# Three ways in which a takeover lost or repeated an ad cue

**Found by:** an independent tester (a model) whose encoders sent ad breaks through faults. Each showed in three of three runs on real processes, and in 0.5.0 too.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A break never ended, if the last one had ended within 30 s. That took a takeover, or a restart and then a late playlist | A passed entry's marker was dropped if any recent slot of another run had the same text. Every `EXT-X-CUE-IN` has | Markers that begin and end breaks count as listed only where the track's last ones are the passed entries' first, in order | `CuesAtTakeovers.EndABreakInTheWordsThatEndedTheLast` |
| A backup that was 6 s ahead lost the cue of the time that it skipped | A standby kept two segments, by their arrival, and forgot older ones with their markers | It keeps an entry with a cue for 10 s, or until the air has reached its date | `CuesAtTakeovers.OfTheTimeThatABackupSkipsAreKeptOnce` |
| An MPD had a date range's cue in two periods, with one id | A backup that lagged played the cue's date again, and only cues before a period's start were looked for earlier | From level 3 on, a cue is left out if an earlier slot has had its date | `MpdCues.OfATimeThatIsPlayedAgainAreNotRepeated` |

**Cost.** A standby holds up to a minute of entries while a cue waits among them.

**What is left.** Without dates, nothing shows that a backup is ahead, so one that is over 10 s ahead still loses such a cue. That is part of `short-ads-at-a-takeover`, whose first case this mended by the way: the backup still has its copy of the last ad's cue, so the next is not taken for it.
