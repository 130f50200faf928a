# When an end marker is obeyed

## The problem

ffmpeg writes `EXT-X-ENDLIST` when it fails too, and a false end cannot be taken back. So 0.5.0 ignored every marker in doubt, and [such events stayed open for a day](bugs/event-never-ends.md).
Push knows more than the origins: how its encoder exited, and whether it is starting another.

## The design

Push adds a comment to a run's last playlist (`push/ending.cc`), and the origins keep it with the feed as its `Outlook` (`sequencer/ending.cc`).

| What push says | When | What the origins do |
|---|---|---|
| The encoder has finished | It wrote a marker and exited with 0, unasked | The marker counts once each source without one has listed nothing for ten minutes. It was 30 s at first, which [lost media](bugs/finished-backup-ends-event.md) |
| It may return, with no marker | It has failed, and is started again | That source is awaited for ten minutes, also if an earlier playlist of its run had a marker |
| It may return, with a marker | Push has held the marker for ten minutes | The marker counts once no source has listed anything for ten minutes |
| Nothing, with a marker | Push was stopped, or has `--ends-at-marker`, or there is no push | It counts at once if every source has one, or `all_sources_end` is off. Otherwise as in the row above |

A segment that is made after a marker still overrules it, and `operator_ends` still ignores all.

| Option | Verdict (reasoned, not measured) |
|---|---|
| Push sends a sign of life while it restarts its encoder | One notice does the same with no new request. If push then dies, the end is at most ten minutes late |
| Push passes a doubted marker on at once, and the origins hold it | An origin of 0.5.0 would obey it in 3 s. So push holds it for the ten minutes itself, and is right with either release |
| A failed encoder's marker is never obeyed | By the SRT recipe every match ends that way, as the sender hangs up |
| A header in place of the comment | The spool's files keep the body, so a comment outlives a crash of push with no new field |

Origins of 0.5.0 skip the comments. Push of 0.5.0 sends none, so its markers take the last row. Below level 3 the origins store nothing of them, with the same effect.

## What it costs

- A sender that hangs up for over ten minutes comes back to a new event. `operator_ends` prevents that.
- ffmpeg exits with 0 when its feed drops, unless a script says otherwise, as the recipes do. If the other source is then cut off for ten minutes, the event ends.
- Each failure of an encoder costs one more playlist for each origin.

## What went wrong

The stored field was first a plain enum, which is written even when it is zero. That took a record over the 1,000 bytes that a test allows, and would have been stored at level 2. It is now optional.
