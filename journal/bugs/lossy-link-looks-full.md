# An origin takes a lossy link for a full one

**Found by** an independent tester (a model) of [the fix that lets repair and rewinds yield](background-fills-origins-links.md), which caused it.

**How it showed.** With 1% loss and Reno, on idle links, repair made 51 copies in 45 s, where 0.3.0 made 312 in 35. Of 24 rewinding viewers there were 76 stalls, against 4.

**Cause.** A connection that cannot reach 32 Mbit/s makes every slice late. The windows fall to zero, and all receivers share one slice.

**Fix.** The sender measures each receiver's pace with one slice alone on the link. A slow slice is no longer late if slices keep two thirds of that pace beside two or more others, which on a full link they cannot.
To find out, three more slices join a slow probe every 2 s, or every 6 s beside endless live traffic.

Probes also no longer overlap, and rest for at least as long as they took. On links under 30 Mbit/s several had been under way at once.

| Real processes, origins 12 ms apart, on a busy machine | With the bug, by the tester | Now, one run | 0.3.0 |
|---|---|---|---|
| Repair of 216 MB, Reno, 0.5% loss | Unfinished after 40 s | 16 s | 13 s |
| 24 rewinders, Reno, 1% loss | 76 stalls | None, but see below | 0 to 4, by the tester |
| Repair at 50 Mbit/s, no loss | 36 s | 35 s | 22 s, by the tester |

**Cost.** A joint probe puts about 0.6 MB more on a narrow link, and more on a long one. The mean time of a live segment beside 16 replies, in the tests' model of a link:

| Mbit/s | Before | Now |
|---|---|---|
| 10 | 9.5 s | 2.7 s |
| 20 | 1.8 | 1.3 |
| 50 | 0.46 | 0.46 |
| 100 | 0.34 | 0.36 |
| 100, where loss holds each connection to 16 | 1.0 | 1.1, and at most 1.4 |

**What failed.**

- Comparing one slice with two. The end of the slice before slows a lone one by a third, so a link of 50 Mbit/s passed for a wide one.
- Judging only by the mean. When a link narrowed, a second round of slices had begun before the mean showed it. One slice at a quarter of the pace now ends the excuse.
- Looking for a queue in the round trip was only reasoned about. A link that drops what exceeds its rate has none.

**Tests.** `OriginsLink.AWideOneIsUsedThoughLossSlowsEachConnection` and the one after it.

## What is left

The one run without stalls was luck. In ten more, several at once on three cores, the rewinders had 0 to 106, and over ten in seven runs. Traces showed two causes.

- **Replies that a shield had given up,** as another origin was quicker. It stops reading, so each held a slice for a second, and then halved the window. They are now let go at once, and no slice hung in four traced runs.
- **Lucky lone slices.** One that loses no packet ran at 66 Mbit/s where 18 were usual, and the receiver then missed that standard for 30 s.

| Stalls of 24 rewinders in five runs, the four kinds side by side on three cores of a very busy machine | |
|---|---|
| **Given-up replies are let go** | 45, 45, 46, 46, 75 |
| And a receiver that keeps missing its standard is measured again. Not kept, as all others had to give way for that | 48, 54, 73, 78, 103 |
| Or, after a loss, a lone slice counts as no quicker than it had to be. Not kept: in the model, live segments on a full link of 100 Mbit/s then took 0.58 s, not 0.32 | 0, 1, 1, 37, 67 |
| 0.3.0 | 0, 0, 0, 0, 2 |

So this is still open, as `lossy-link-looks-full`. Two slices say too little about a pace that varies threefold.

**Tests.** `OriginsLink.ALossyOneIsUsedThoughCallersGiveRepliesUp` and the two after it, of which the last is expected to fail.

## A live fetch that joined a repair

The same tester read that a live viewer's fetch, at an origin that lacked the segment, joined a background fetch of it. If that had asked both peers, nobody was told to hurry.
Such a fetch now begins again, as an urgent one. That costs the bytes which had come.

**Test.** `BackgroundReplies.AreAskedForAgainOnceALiveViewerWaits`. It was not tried on real processes.
