# A dead run's backlog began a new event after the end

Found by: the sweep of rough broadcasts, named `proxy` seed 8109728.

**How it showed.** A named run's segments were held up for 15 s. Meanwhile its successor lost all its own, and sent an end marker, which ended the event. The old segments then began a new one.

**Cause.** Only a run that had gone on air put earlier ones behind it.

**Fix.** So does one whose marker has ended the event.

**Test.** `RareBroadcasts.AnEarlierRunsBacklogBeginsNoEventAfterALaterOnesEnd`.

**Cost.** Those segments get 409, like any others that come after their event's end.
