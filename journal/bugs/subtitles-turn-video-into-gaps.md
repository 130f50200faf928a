# Subtitles that were ahead turned the video into gaps

**Found by** an independent tester (a model) of clients and connectors, with a subtitle file that was cut at once, and with 40 s that had no cues.

**Causes.** A track was filled 30 s after any other had listed its time, though subtitles can be cut long before theirs. And after a pause, the first entry of a feed with no clock was placed by its arrival, which put the rest of its backlog in the future.

**Fix.** Subtitles no longer show that other media are overdue, nor where a run ends. A feed with no clock that is far behind waits to see whether its next entry comes early, and is then dated by its whole backlog.

**Rejected.** Holding subtitles back until the video reaches them. By reasoning, their replies would time out, and an end would lose them.

**Test.** `UnpacedSubtitles.*`.

**Cost.** Such a feed's first entry after the pause is listed up to 2 s later.
