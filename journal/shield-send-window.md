# Bounding what a shield has in flight

**Problem.** Each cache has its own window, and [nothing bounded their sum at one shield](bugs/halved-links-stall.md#twelve-shields-and-four-cells). On a link of 450 kbit/s the first pieces of a dozen caches were 3 s of queue.

| Option | Verdict |
|---|---|
| Hold back once a reply is overdue | Not built. It costs a healthy link nothing, but the first pieces have all left by then |
| Queue the replies, as an edge's pacer does | Not built. The shield does not know which piece is urgent, and a reply cannot be taken back after a ceiling |
| Shorten the pieces, and let each cache ask for the rest | **Chosen.** It needs no queue and no timer, and the caches keep their own order |

All caches together get what one has asked for, plus what was sent in the last 0.2 s and is acknowledged. So each burst doubles with every round trip, from one cache's first piece.
By arithmetic that costs 25 cells on one shield four or five more round trips. That cost was not measured.

Twelve shields, four sites, a tenth of the bytes, real TCP. Two runs at a time shared three cores, at a load average near 100:

| Links | Without: stalls in each run | With |
|---|---|---|
| All at 450 kbit/s, side by side | 0, 21, 17, 0, 128, 0 | 0, 0, 0, 0, 0, 0 |
| The same: publish to fetched, p99 | 1.6 to 5.6 s | 1.6 to 2.8 s |
| Each at half of what it sent in the last 4 s | 140, 152, 706, 6 | 55, 455, 233, 72 |

One run of the last row had a segment with five origin fetches. Alone on the cores, and with the streamed timeline, that scenario had 0, 0, 0, 94, 4, 243 and 292 stalls.

**So `many-narrow-shields` stays open.** There a shield that has had no large segment lately is left a few KB/s. I take that for the remaining cause, but did not trace it: any byte from a shield shows that it is
not [silent](regions.md#silence), so it stays a keeper. Not tried: passing over a shield whose health checks take a second while others answer at once. That would spend origin fetches just when links are full.

A review of eased tests found that `many-narrow-shields` could stall in every run unseen. In 16 runs on three cores, ten had stalls: 12 to 496, with a median of 448. The test now also bounds that share and that median.
