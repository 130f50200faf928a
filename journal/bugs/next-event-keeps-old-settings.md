# An event that another container began had the last event's settings

**Found by:** a tester of the operator's tools. It came with this release's rule that another container or codec begins a new event.

**How it showed.** An fMP4 run with 2 s segments restarted as MPEG-TS with 6 s. The new event said `TARGETDURATION:2`, and raised it a segment later. Settings that had been reloaded "for the next event" were missed too: 5 of 5 such events.

**Cause.** A playlist's policy was kept only while no event was live. This path ends one event and opens the next in one turn, with no playlist in between.

| Option | Outcome |
|---|---|
| Keep the channel's last policy at all times | Reasoned only. It could be that of a source that stands by, and the live event's files are kept by it |
| **Keep each run's last, and take that of the run that needs the new event** | Chosen |

**Test.** `Entries.TheEventThatAnotherContainerBeginsHasItsEncodersTargetAndTodaysSettings` failed without the fix.

**Cost.** One more field in each run's note.
