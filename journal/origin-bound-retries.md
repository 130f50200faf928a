# When a shield may ask the origins again

**Problem.** In a recorded run one segment of 18,000 cost five origin fetches, against a bound of four. One shield was losing large packets.

**How I knew the cause.** Five fetches in 19 s, three from one origin, fit a shield that asks twice, waits out its 10 s and asks twice more.
[The fix before this one](bugs/spent-requests-outlast-a-fault.md) had named that as its cost: any small segment counted as proof that the fault was over.
`ShieldThatLosesLargeReplies` plays it. It gave 5 to 17 fetches for a segment. The higher counts came from a second way in: an edge that reaches only
that shield insists once a second.

| Option | Verdict |
|---|---|
| Never ask again | A repaired shield could not serve a segment whose other keeper has since died. That breaks promise 2 |
| Count only a delivery of equal size as proof of repair | Not built. It does nothing about an edge that insists, and an ended event has no deliveries |
| Let origins refuse the fifth request | Not built. They would have to agree on a count, and the request is the load |
| Ask the other keepers for one byte first | **Chosen** |

A byte passes a link that loses large packets. If it comes, the segment is safe in another shield, and what failed is this shield's own link. So a further origin fetch would
help nobody: edges go to the other keeper, and after the repair so does this shield. If no keeper gives a byte, more than one shield has failed that segment, and the bound does not apply.

The same rule closes a hole that I found by counting. A faulty shield that is no keeper took both keepers for dead and asked two origins, on top of the keepers' 2 + 1. Its share is now one.

**What it found beside that.** With one slow origin added to the test, old segments whose first keeper was the faulty one took 4 to over 14 s. I suspected the new rule, wrongly.
Edges had spent their hedge budget on live segments (16 hedges, 1 rescue), and rewinds may use only its upper half, so they never asked the second keeper. That request is now free once the first has failed, or has given nothing for 0.5 s.
All twelve then come within 1 s.

**Cost.** One round trip, only for a shield that has spent its share.

**What is left.** A shield that hears no other shield at all cannot tell that from their death. If an edge reaches only that one, and origins' replies to it are lost too, it asks again once a second.
