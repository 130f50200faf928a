# Viewers who sought back outranked all live viewers

**Found by** an independent tester (a model) of the core. 0.3.0 has it too.

**How it showed.** 120 viewers took 60% of a declared link.

| Then | Before | After |
|---|---|---|
| 50 of them seek two minutes back, and fill long buffers | All 70 others stall, for up to 1.4 s | None stalls or is lowered |
| 18 more sessions take one live segment, and then old ones at 2.2 times real time | All 120 stall, for up to 23 s in 45 | None stalls |
| 90 play a replay beside the live stream, in one session | All 120 stall, for up to 3.5 s | None stalls |
| Eight sessions download the lowest rendition, and a crowd comes | It is admitted to 90% of the link | To 66% |

The last column is one real run each.

**Cause.** `FairShare` knew only a session's highest number. After a seek back no segment was new, so its buffer seemed ever emptier, and its bytes were not counted as demand.
A download did the opposite: it added 25 cheap seconds of media each second, as if it were 25 viewers.

**Fix.** A session has a second playhead for what lies behind its highest number. Each playhead gets old segments at a player's rank only in real time, and the rest after all players.
A session adds no more media than one viewer does.

**What failed.** One playhead that follows every seek. A replay beside the live stream then counted as a second cheap viewer, the ceiling came late, and 90 still stalled.
Then we forgot that a seek empties the buffer. A tester of the fix (a model) had 70 rewinders seek every 12 s, and 64 stalled just after starting. A seek now renews the allowance, and none did.

**Cost.** About 60 bytes for each session. On a full link a long buffer fills more slowly. No case of the overload sweep became worse.

**What is left.** The second and third rows still lower the site. The third needs 105% of the link, and in the second each session is an admitted viewer of the top rendition.

**Tests.** `FairShareTest`, from `ASessionThatHasSoughtBackIsAViewerLikeAnother` on.
