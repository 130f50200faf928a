# Deterministic simulation

## Problem

The bugs that break promises 1 to 3 need two or three faults to line up within milliseconds. A rehearsal on real
processes tries one alignment in 80 s and cannot replay it.

## Design

The tiers see the world through three injected ports, and the simulator implements them (`tests/sim/world`). The other
option was protocol objects that return lists of effects. That is stricter, but the code that *performs* the effects
then exists twice, once for real and once simulated, and the glue is where several of the bugs below were. With ports the
whole of `Origin`, `Shield` and `Edge` runs unchanged. What it cannot see is `src/net`, threads, and anything about CPU
time: the handshake collapse in [full-count.md](full-count.md) was invisible to it.

Three choices made it find things:

- **The network is TCP, not datagrams.** A cut link retransmits with back-off, and an abandoned request may still arrive
  ten seconds later. That found both "a healed origin stays deaf for 3 s" and "a request from before the packager's
  restart joins the new stream".
- **The backwards check is global.** Any reply that anybody received is the floor for every later request, and the
  moment one edge lists something new all the others are asked. A check per session would need a lucky hop.
- **Clocks run at different rates,** up to 5% either way.

A match costs 0.13 CPU seconds for about 43 simulated seconds and 11 faults.

## What it found

| Seeds | Failed | Causes |
|---|---|---|
| First 400 | 63 | Most were the simulator's own (below). The rest: after a packager restart whose requests went to varying origins, a segment was acknowledged but never listed, or published twice |
| 48,000 | 189 | 161 around a packager restart. Of the rest, 22 late end markers; a copy left unsynced after a kill, which repair counted as done; calls stuck in back-off after a partition healed; five origin fetches against a bound of four |
| 197,500 | 25, and one crash | 3 backwards playlists (below); 12 acknowledged segments replaced by a stand-in; 6 false refusals; 3 publishing pauses of 1.1 to 1.8 s; an origin that never finished catching up. The crash was the scrub recursing without end through a callback that ran at once |
| 200,000, on f559490 (2.2 million faults, 2,400 simulated hours) | 10 | No wrong byte, loss or backwards playlist. Still open: 8 publishing pauses of 1.05 to 1.8 s (such as seed 30116838), a late end marker (30141386) and a false refusal (30240966) |
| 208,000, on 06a4229 | 0 | |
| 208,000, on 2b40975 | 8 | Six false refusals from that commit's change to the audit, since fixed. A pause of 1.05 s (60085691). An origin that had every copy, but was not ready at the one instant when it was asked (60046992) |
| 202,000, on e420cda (2.2 million faults, 2,400 simulated hours) | 4 | No wrong byte, loss or backwards playlist. Still open: a false refusal (70155339), and pauses of 1.2, 1.3 and 3.0 s (70057002, 70015364, 70028047). Each pause followed a restart whose first segment had come too late for one rendition |

Agreement itself never forked or lost an entry. We had expected it to be the hard part. Nearly everything was in the
rules that guess what a packager meant.

### The last pauses

Waiting for one seed in 25,000 is slow. Printing every slow segment, leaving out the caches and starting faults just before
a segment showed the tail in a minute. It had four parts:

| Cause | Outcome |
|---|---|
| A lagging leader was replaced late | Fixed ([origin-agreement.md](origin-agreement.md#who-takes-over)) |
| The stream clock lost time, which lengthened ingest's holds | Fixed ([the same](origin-agreement.md#the-stream-clock)) |
| A packager restarted just after its retries, and its own last copy passed for a rival | Ingest's to decide. On 8945389 such a hold still took up to 0.99 s |
| The packager had drawn a paused origin five times running. It then took 1.8 s to send its own backlog over 80 ms links, each upload in the usual time (seed 30116838) | The check was wrong. Each segment of such a backlog now adds its faultless time, and is itself held to the bound from when its turn comes |

The late end marker had no single cause. The 3 s hold on a clock that is 5% slow, 1.2δ and two round trips leave little of
the 4 s. Deadlines also fired at the next heartbeat, up to 100 ms late, and now fire on time. Of 2,000 matches, 39 took 3.75 s or
longer before, and 12 after. Nearly all that are left have 80 ms links and a δ above the default.

### The backwards playlist

All three seeds cut one origin, shield and edge off together, and went wrong about 2 s later. The shield's reply says
how old its refresh is, and the edge counts that back on its own clock. The 20% margin covered the edge's wait, which is
at most δ. It did not cover the *age*, which has no bound: 2 s on a clock that is 10% slow is 200 ms too little, so a stale
refresh passed for a fresh one. The edge now scales the age by the same 1.2. It took about 65,000 seeds to appear, and only
after that fault had been added to catch a planted bug.

## Planted bugs

Each is a one-line edit to a copy of one source file (`tests/sim/planted/bugs.cmake`), so production code has no switches.

| Bug | Caught as | Seeds |
|---|---|---|
| Acknowledge after one copy | one copy | 6 of 200 |
| Segment not synced | one copy | 200 of 200 |
| Vote not synced | lost, backwards or changed | 170 of 200 |
| Vote before catching up | backwards or changed | 3 of 1,500 |
| A refresh skips the floor | backwards | 1 of 1,500 (492 more fail earlier, with a 404) |
| A refresh trusts one origin | backwards | 0 of 200 at first; 52 of 1,500 once a whole branch could be cut off |
| Age counted from the reply's receipt | backwards | 85 of 200 |
| No bound on staleness | backwards | 190 of 200 |
| No wait before serving a version | backwards | 139 of 200 |
| Checksum not checked | wrong bytes | 8 of 1,500 (400 more fail earlier, as never repaired) |

## Where the simulator was wrong

- It reported undelivered segments that had only been *lowered*: one stuttering edge of three made the site lower. The
  players now also fetch the displaced segment by name, which keeps the check as strict. The needless lowering was a real
  fault of the edge, and was fixed there.
- Its packager retried a final "came too late" for ever. It now gives up, and that is a violation unless the upload had
  been held up for a whole segment.
- A review found both of those replacements laxer than the originals, and they were tightened.
