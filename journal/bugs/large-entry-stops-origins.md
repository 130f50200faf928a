# One large entry ended all contact between the origins

**Found by:** the review of release 5c03064.

**How it showed.** Sixteen playlists of 2 MB made an entry of 35 MB. No channel published again, also after restarts, and `take-down` could not commit.

**Cause.** Every heartbeat carried the whole proposal, and up to 1 MiB of entries and 512 KiB of facts. None arrived within the 300 ms that contact needs.

**Fix.** A message holds at most 64 KiB of each. What is larger goes once, in a *parcel*: a call of its own, with a timeout by size, one at a time for each peer.
Ingest bounds the entry itself. A ballot and a position name a proposal, so nothing is hashed.

A vote can now be known without its entry. It then counts towards no promise and no joining, as if its message were lost. Without that rule the model finds two entries for one position at seed 31.
Letting such a vote block the leader would have been simpler, but its origin may be dead.

A peer of 5c03064 would take that vote for none, so it says in its envelope whether it takes parcels, and otherwise gets everything as before.

Large entries reach a distant origin after the messages that tell of them, so under steady load it was level with both peers only by chance. It now joins once it has
what they had accepted when it first heard them, which is all that an earlier run of it can have voted for. We expected it never to join without this, but in virtual time it did, after 0.7 s.

**Test.** `LargeEntries.*`, on links of limited rate, and `Paxos.*WhenProposalsComeApartFromVotes`. With real processes, a cluster that 5c03064 had wedged published 4 s after all three
started on this release. Upgraded one by one, it stayed stopped until the last, whose own messages never arrived, and published 8 s after that.

**Cost.** None was measured. Entries under 64 KiB travel as before.
