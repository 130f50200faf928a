# One unnamed process was taken for two

**Found by:** a developer (a model), in sweeps of simulated broadcasts.

**How it showed.** Rough broadcasts had a row of gaps, a diverged copy on air, or an untrue 409.

| Cause | Fix |
|---|---|
| After an outage the newest playlist came first. An older one's discontinuity then "had not been listed", though the run had never listed that far back | Only a discontinuity within what the run has listed contradicts it |
| A playlist by a new route, which began just after the last that had come, shared no segment with the run | One that joins on is no contradiction |
| A lagging copy's playlist was matched with a diverged copy's file from another origin, as if it roamed | Not while the run comes in copies |
| A lagging copy that went back to 0 as its process died passed for a restart, though it reached into the run's life | It must outlive the good copy, like any other that has diverged |
| A key that was replaced counted as proof of a restart, so a lagging copy's first segment was listed after later ones | Only segments and playlists prove one |
| "Came too late" was said from a run that had begun within another's life, of a segment which that one had published | Such a run says that the upload is in doubt |
| "These segments differ" and "another encoder is on air" were said where neither was known. The oracle judged neither | The first needs other bytes by that route. The second names an encoder only for another address. Both are judged |
| The `dash` muxer's allowance for a first segment served any segment, and won over a file that was proved | It serves only the first, and gives way |

One more is in [wrong listings after a stall](unnamed-after-a-stall.md).

**Test.** `RareBroadcasts.OneUnnamedProcessIsNotTakenForTwo`, `RareBroadcasts.ComeOutRight`, `Unnamed.AReplacedKeyDoesNot*` and `Rough/*`.
