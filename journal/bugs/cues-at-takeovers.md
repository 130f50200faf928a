# Three ways in which a takeover lost or repeated an ad cue

**Found by:** an independent tester (a model) whose encoders sent ad breaks through faults. Each showed in three of three runs on real processes, and in 0.5.0 too.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A break never ended, if the last one had ended within 30 s. That took a takeover, or a restart and then a late playlist | A passed entry's marker was dropped if any recent slot of another run had the same text. Every `EXT-X-CUE-IN` has | Markers that begin and end breaks count as listed only where the track's last ones are the passed entries' first, in order | `CuesAtTakeovers.EndABreakInTheWordsThatEndedTheLast` |
| A backup that was 6 s ahead lost the cue of the time that it skipped | A standby kept two segments, by their arrival, and forgot older ones with their markers | It keeps an entry with a cue for 10 s, or until the air has reached its date | `CuesAtTakeovers.OfTheTimeThatABackupSkipsAreKeptOnce` |
| An MPD had a date range's cue in two periods, with one id | A backup that lagged played the cue's date again, and only cues before a period's start were looked for earlier | From level 3 on, a cue is left out if an earlier slot has had its date | `MpdCues.OfATimeThatIsPlayedAgainAreNotRepeated` |

**Cost.** A standby holds up to a minute of entries while a cue waits among them.

**What is left.** Without dates, nothing shows that a backup is ahead, so one that is over 10 s ahead still loses such a cue. That is part of `short-ads-at-a-takeover`, whose first case this mended by the way: the backup still has its copy of the last ad's cue, so the next is not taken for it.

## What a second reader found

A model that had not written these fixes played 720 takeovers in virtual time: five styles of cue, four clocks, backups from 14 s behind to 8 s ahead, and six moments of death.
No kept cue moved a takeover's starting point, and no backup that was level or ahead left an `EXT-X-CUE-OUT-CONT` after a break's end.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A backup whose clock was two minutes fast repeated a break of 40 s ago | Its dates kept every cue for a minute, and listed ones are looked for over 30 s | A date that is over 30 s ahead counts as none | `CuesAtTakeovers.AreNotRepeatedByABackupWhoseClockIsMinutesAhead` |
| A backup that was ahead lost an `EXT-X-CUE-OUT`, if the last break had the same length and no `EXT-X-CUE-IN` (9 takeovers) | The track's last cue was still the passed entries' first | One that has run out, and is over 10 s old, no longer counts | `CuesAtTakeovers.BeginABreakInTheSkippedTimeWhenTheLastHasRunOutInTheSameWords` |

Without the 10 s, the second fix made a backup whose clock was 8 s fast repeat a cue in 30 takeovers. With them, it adds a repeat in 7, all with a backup 14 s behind.
No takeover now loses a cue. 146 repeat one, against 190 before. In all of those the backup is 14 s behind, or has its own words and also lags or has a fast clock. That is `lagging-backups-own-cues`.
