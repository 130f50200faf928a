# How the origins agree

## The problem

Three origins must agree on one log, and one that is paused, killed, slow to sync, half cut off or rolled back
may cost under 1 s of publishing. The stream may arrive at all three, and they may be 80 ms apart. An entry is a
decision on the ledger before it, so at first only one could be under way. [Later](pipelined-commits.md) the leader learned to decide ahead.

## Options

| Option | Verdict |
|---|---|
| Debian's libraft | Reasoned only. It trusts its disk, so an old disk votes twice. It would also need its own I/O and clock adapted to the simulator. |
| Write-once slots, any origin proposing | Reasoned only. With the stream at all three, every segment starts a three-way duel, at two round trips a try. |
| A leader that must sync before it commits | Built as a patch. With 2 s syncs or a full disk on the leader, uploads failed outright: it still sends heartbeats, so nobody replaces it. It would need a second detector for slow disks. |
| **Multi-Paxos where any two disks commit** | Chosen. The leader's disk is one of three, so its being slow or full needs no handling at all. |

Three choices keep it small (`paxos.cc` is about 150 lines):

- **Origins exchange state, not requests.** Each sends its whole stance when it changes, and every 100 ms. There
  are no replies to match, and no retries: the next message is the retry. Everyone sees everyone's votes, so a
  follower learns of a commit without hearing from the leader. The price is about ten small calls an entry, by count of the code.
- **A ballot belongs to a process, not to an origin.** A leader can use it before its own disk has it.
- **Verdicts ride in the entry.** A follower learns the answer to its facts by applying the log, so a change of
  leader loses nothing. The price is an entry even for a duplicate. Answering those from a follower's own ledger
  would be cheaper, and wrong whenever that ledger is behind.

## Who takes over

The first plan was a timer on each waiting fact. On paper it needed back-off for slow disks and still duelled
over a cut link, so it became plain failure detection: 300 ms without contact both ways.

| Rule | Leader killed, 80 ms | One link cut, 80 ms | Cut one way, 80 ms |
|---|---|---|---|
| Campaign on losing the leader | 703 ms | 3,220 ms | 1,342 ms |
| **Campaign on hearing that a peer has lost it** | 763 ms | 652 ms | 739 ms |

The second rule costs one more hop, and moves the lead to the origin that reaches both others.

Silence was not the whole story. The simulator found a leader whose links lagged by a few hundred milliseconds: it
kept contact, and so the lead, and a segment took 1.16 s. An origin now also complains when its last three calls
to the leader each took 100 ms longer than those to the other peer.

Waiting for those three to end was itself most of the pause. Three calls that are still under way now count too. To see
the tail, we ran the simulator with origins alone, and with every fault a lag of 50 to 600 ms that begins just before a
segment. Segments that took this much longer than a faultless one may, in 4,000 seeds:

| Calls that count | 450-499 ms | 500-599 ms | 600-699 ms | Longer | Longest |
|---|---|---|---|---|---|
| Ended ones | 93 | 74 | 16 | 3 | 801 ms |
| **Also those under way** | 1 | 0 | 0 | 0 | 474 ms |

## What a fault costs

The longest time for a segment's upload and then its playlist's, through a healthy origin. Simulated, with 1 ms
syncs and 8 seeds: the victim leads in 6, and the stream goes to all three in 3
(`origin_test --gtest_filter='*OneFault*'`).

| Fault | 1 ms round trip | 80 ms round trip |
|---|---|---|
| None | 11 ms | 405 ms |
| 2 s syncs, or a full disk | 12 ms | 485 ms |
| Killed, power cut, paused, stopped 900 ms a second, or unheard | 403 ms | 803 ms |
| Hears nobody | 371 ms | 714 ms |
| Its links take 400 ms | 377 ms | 683 ms |
| Restarted at once from an old disk | 13 ms | 539 ms |

On real processes with 1,500 viewers and six channels, the longest wait for an acknowledgement was 418 ms in
`origin-disks`, 631 ms in `origin-stalls` and 632 ms in `origin-links` (one run each, side by side on a busy
machine).

## An upload that waited 1.15 s

Two large runs that killed and stuttered origins each had an upload of 1.15 or 1.17 s. The first guess was a slow change of
leader, or a stuttering origin that takes the lead back. It was neither. Release 919eca0, with 120 channels that publish at
random moments, on a busy machine, while the leader is killed or stopped for 900 ms of each second:

| The packager sends to | Fault | Segments | Over 1 s | Longest |
|---|---|---|---|---|
| A healthy origin | Stutter | 1,588 | 0 | 504 ms |
| A healthy origin | Kill | 1,018 | 0 | 357 ms |
| The victim, and leaves after 600 ms for any one request | Kill | 1,022 | 0 | 631 ms |
| The same | Stutter | 1,289 | 53 | 1,376 ms |

The slowest all went the same way. The segment lay in the stopped origin for some 450 ms, and was acknowledged when it woke. Its
playlist then met the next stop, and waited out a whole timeout of its own. With 32 channels on a memory disk both fitted into
the 100 ms between stops, and the longest was 618 ms, which is why only large runs saw it.

No origin can mend that: while the packager waits, the process that holds its request is not running, and the other two have
not heard of it. A woken origin could refuse uploads so as to send packagers away, but ffmpeg has one URL and never retries, so it would lose
segments that are only late. So the rehearsal's packager now gives an origin 600 ms for a segment and its playlist together.
The bound of 1 s is as it was. A packager that sends to all three origins never waits for the faulty one.

## The stream clock

The obvious estimate, the highest "entry's clock plus time since I saw it", lets an origin that stayed up jump
the clock over an outage of the other two, and expire segments early. Restarting the count at each commit instead
loses every round trip, and nearly stops the clock under load. So a leader counts on from when it made its own
last entry, but from at most 500 ms before the commit, and from the commit for anybody else's.

We took a clock that runs slow for harmless, as it only keeps segments longer. But ingest's holds run on it too. An origin
that led soon after its start counted from that start, and so lost all the time since the last entry: 24 s in 20 restarts.
The simulator showed it as a restarted packager held for a second. Messages now say how far the sender's clock has run
since its last entry, and an origin at the same entry takes the higher count. Each count obeys the rule above, so the
highest does too.

That made another case common. One origin stayed up while two were down for 7 s, and its count then passed every one of
ingest's deadlines at once: a rendition whose playlist was merely stuck in the outage got a stand-in (seed 40011648 on
8945389). The clock now stands still from 500 ms after an origin last heard a voting peer.

## Beside the release before

Batches and the clock's count changed what origins say to each other, so a cluster of `efa6436` was upgraded node by node
under six channels and 300 viewers, on real processes with mutual TLS. On the way an emptied new origin was filled by two
old ones, and an emptied old one by two new ones. Each origin opened its old folder, and one went back to the old program.
All five promises held, no upload took over 61 ms, and all 1,674 segments came back (one run).

## Testing

`paxos_test` runs the state machine under an adversary, with duels, restarts and lost disks. Its first
version picked faults independently at each step, passed, and caught 1 of 6 planted bugs. With spells of cut links
and stalled disks it catches 5, within 280 seeds. The sixth counts a promise before it is synced, which is nearly
harmless because a restarted origin takes its promises back from its peers.
