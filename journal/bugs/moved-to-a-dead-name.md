# Playing viewers were moved to a dead name (partly open)

An independent tester (a model) found three faults in the [moves between sites](slow-machine-sheds-nobody.md), before any release had them. Each figure after a fix is from one run.

## A name that leads nowhere

An edge with 100 viewers lost about half of the link that they need. The only other site had room, but its public name refused connections.

**Cause.** The moves relied on the check that was made for newcomers. That asks a name only after somebody has been sent there, and ignores failures when no other edge has free places, which is usual during an overload. A newcomer can try again, but a moved viewer was sent to the same name at every reload.

**Fix.** The first viewer who is drawn for a name stays, and the edge asks that name. It moves viewers there only while its last question was answered, in the last 10 s. It asks every 3 s until 30 s after the last redirect. A name that fails has no spare places, so the draw goes to other sites.

| Of 100 viewers | Sent to the dead name, before | After | Moved, after | Stalled, after |
|---|---|---|---|---|
| The site's `url` is dead | 39 | 0 | 0 | 0 |
| The edge's `public_url` is dead | 41 | 0 | 0 | 0 |
| A third site is sound | 24 and 8 stayed there | 0 | 36 | 0 |
| The name works (39 moved before) | 0 | 0 | 37 | 0 |

Asking every site as soon as an edge falls short was not built: it would cost a starved edge a handshake for each.

**Costs.** The first move to a name waits for one question. If a name dies later, its viewers are sent there for up to 4.5 s more. An edge that is too slow to finish a question in 1.5 s takes the name for dead, and gets its viewers back. That was not measured, and the load simulation has no such questions.

**Tests.** `ManyEmptyEdges` in `src/edge/redirect/reachability_test.cc`.

## dash.js went on fetching from the old edge

An MPD with backups names its main site. So the MPD that another site served led dash.js back for every segment, while the old edge had stopped counting it.

Such a viewer is now moved only within its site. That gains it nothing: in the tester's run, two such players still played 17 s of 25 s, while hls.js and Chromium moved and played on. But the edge counts them, and moves others in their place. Making the host's MPD and steering prefer the host was not tried.

**Test.** `Shedding.KeepsInItsSiteAViewerWhoseMpdNamesThatSite`.

## Guests whose host is overloaded

A session follows the ceiling of its home, so its host cannot lower it. Nor can the host send it back, as `via` bars the edge that sent it. When the host's link then shrank, 42 of 42 guests stalled, while their home was well again.

Most players go on asking the old edge. That now serves them again if it has spare places and the host's site has none. In the same run 2 of 39 stalled, and all were home within 12 s.

**What is left** is `guests-not-lowered`: a home without room, and players that keep the new URL. The cure is a ceiling that a host can set for its guests.

**Test.** `Shedding.TakesViewersBackFromASiteWithoutRoomAsFarAsItHasAny`.

## Not a fault of the moves: `full-house` on a busy machine

`full-house --small` and `full-house-isps --small` refused 19 and 62 paying viewers on a machine with more work than cores. The programs from before and after the moves were then run side by side, eight times each. Both missed in the first two runs, which all began at the same moment (63 and 83 refused before, 61 and 74 after), and neither in the other six. The cause was not traced.
