# Repair and rewinds filled the origins' links, and live viewers stalled

**Found by** an independent tester (a model) of the core.

**How it showed.** An origin returned with an empty disk, or many viewers rewound to different places. Live segments then missed their 4 s.

**Cause.** Repair and rewinds yielded an origin's disk and loop, but not its link. TCP shares a link by connection, and they had dozens.

**Fix.** `BackgroundSender` sends their replies a slice at a time, and watches the acknowledgements. Each receiver has a window of slices, which grows while they arrive at 32 Mbit/s each, and halves when one is late.
Receivers that are down to none share one probing slice. While an upload awaits its copies or a live reply is under way, that rests for 100 ms after each.

Real processes, with each origin in a network namespace that can send 100 Mbit/s, one channel of 19 Mbit/s, four shields and six live viewers. One run each, of 16 to 20 s, on a busy machine:

| From the encoder to a viewer, at worst | Before | After |
|---|---|---|
| No repair or rewinds | 2.0 s | |
| Repair, BBR | 6.0 s, 2 stalls | 2.7 s |
| Repair, Reno | 3.8 s | 2.1 s |
| 120 rewinders, BBR | 14.9 s, 15 stalls | 1.9 s |
| 120 rewinders, Reno | 16.0 s, 15 stalls | 3.2 s |

In the first and fourth run before the fix, the links were as narrow inwards too.

**Cost.** On those links repair made 6 to 9 copies a second, and 12 to 24 before. The rewinders got 22 MB/s, and 31 to 44 before.
At 1 Gbit/s, repairing 720 MB took 3.7, 3.7 and 4.1 s, and before 3.7, 3.6 and 3.9 s, in alternate runs.

**What failed.**

- One pool of turns for all receivers, with one slice always under way. Live segments still took 3.0 to 3.8 s beside rewinds, and later with each round: the origin that takes the uploads has little link to spare.
  By reading, one slow receiver would also have held up all others.
- Asking four times the pace. Live segments were no sooner, and rewinds got a third less.
- Releasing only what a slice lacked. A connection's new limit replaces what is left of the last, so slices waited for bytes that were never released.

**Left.** Replies of up to 64 KiB go at once.

**Tests.** `OriginsLink.*` and `BackgroundReplies.AreThoseToRepairAndRewinds`.
