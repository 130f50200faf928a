# An origin that may have forgotten

## The problem

Paxos assumes that an acceptor keeps its promises and its accepted entries. Ours may return with an old, empty or
corrupt disk, and cannot tell the first from a good one. Waiting for both peers at every start would be safe, but
then two good origins could not resume after a power cut that the third did not survive.

All of this is reasoned, and then checked by `paxos_test`, `origin_test` and the simulator.

## What can be lost, and what covers it

| Lost | Cover |
|---|---|
| Committed entries | Peers send what it lacks, or it copies a snapshot. |
| An accepted entry | It takes over the highest-ballot proposal that either peer holds, even only in memory. |
| A promise | It takes over the highest one that either peer holds. |
| Nothing, but its old messages are still in flight | Peers stop listening to the old process before they answer the new. |
| Anything, while one peer is silent | The other remembers how many journal writes it had synced, and shields report their position and chain. |

## Traps found on the way

- **Taking over an entry is not accepting it.** The origin may have promised a higher ballot in between, and told
  its leader that it held nothing. Counting the copy as a vote commits two entries at one position, with no disk
  lost at all. So a vote counts only while its ballot is the promised one. Planted again, the bug shows at seed 279.
- **Incarnations have no order.** A counter would live on the disk that we distrust. With random numbers, a late
  message from a dead process can pass for a restart. So a new process is listened to only when it echoes a message
  sent after the last one was adopted, which a dead one cannot do.
- **The replaced machine may still run.** At first every message was echoed, so the old machine's heartbeats would
  have displaced the new one's. The envelope now echoes the adopted process apart from any stranger.
- **Shields cannot vouch for promises.** An origin that joins without one peer therefore raises the ballot by a
  million rounds, past anything that it can have promised that peer.
- **A position is not enough.** The last chosen entry may survive only as one peer's proposal. The shield's chain
  says whether that proposal is the right one.
- **A killed process leaves unsynced frames that read back.** Telling the peers of them, and then losing power,
  would look like an old disk. The journal is synced after it is read.

The simulator and the outside check then found three more:

- **A healed link is not a working call.** Copies and snapshots begun during a partition sat in TCP's back-off for
  up to 3.5 s after it ended. Heartbeats are new calls and notice at once, so regained contact now replaces the
  copies. A snapshot that makes too little progress is dropped for the other peer's, which also covers a source
  that trickles.
- **A file that is listed is not a copy.** A kill can leave one unsynced, so the scrub syncs what it inherits.
- **Nor is it a good one.** An origin restarted on flipped bytes said "no copies missing" until the scrub came
  round, inviting the next restart. Unchecked files now count as missing, and the first scrub runs at once.

## Rejected

- **No durable promises, with each acceptor checking what the proposer had seen.** It looked as if amnesia could
  not hurt it. But a proposer's own lone vote can then outrank a chosen entry.
- **Comparing log positions for the peer's record.** A position may rightly fall when an uncommitted entry is
  dropped, and says nothing of promises. A count of writes only rises.
- **Taking any bad frame for damage.** A torn write after a power cut would then make a good origin wait for both
  peers. A bad last frame is taken for a crash, and the peer's record catches the rare case where it was not.

What remains is in `docs/guarantees.md`: an old disk, a dead peer, a lagging peer and forgetful shields at once.
