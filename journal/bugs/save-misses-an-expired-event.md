# `save` exited with 0 though an event of its range had expired

**Found by** a second reader (a model) of the manual, where it stood as a limit.

**How it showed.** An encoder ended at half time, and the first half expired. Saving the whole match wrote the second half, and reported success.

**Cause.** Only an event itself recorded [how far it had expired](range-about-to-expire.md), and that went with it.

| Option | Verdict |
|---|---|
| Fail if the range begins before the retention | Needs no state, but a generous `--start` would fail even where nothing has ever expired |
| Note it in the channel | The channel goes with its last event, so a long break would hide it |
| Note each channel's last expired event in the timeline | Built in 31b1b45a, and undone. The notes outlived their channels, and `NothingIsKeptOfEventsAndChannelsThatAreLongOver` rightly failed |
| Let those notes expire | A longer break would hide it again |
| **Note it in the channel, and keep one time for all channels that have gone** | Chosen |

**Fix.** A channel notes the latest end of its expired events. When it goes, that raises one time in the state, which each new channel copies.
The master tells `save` if the range reaches back before either. It writes the rest, and exits with 1.

The shared time may be another channel's. But an event of this channel must have outlived its retention before the next began.
So at first `save` only warned if the range began less than `retention` before its event, lest a test channel in the morning fail the save of the match.

**Tests.** `Saving.*`, and "`save` fails if an event of its range has expired whole" in `replay.test.mjs`.

**Cost.** One stored time for the cluster, and two for each retained channel. Once any channel has expired whole, a start before that channel's end can fail though nothing is missing. The folder is whole then.

## After `retention` was raised

If `retention` was raised after the channel had gone, an event could be missing where `save` only warned. Telling it from another channel's event needs the names, which are not kept.
So any such doubt now exits with 1, and `save` names a range that is free of it. `Saving.LearnsOfAnEventThatTodaysRetentionWouldHaveKept` tests that.

Events that expired under 0.3.0, or were taken down, leave no note.
