# One fetch per object, and a bound that the shields enforce

**The problem.** Every edge wants a new segment within the same 50 ms. The known caches collapse such misses, but
each lets a waiter that has timed out go upstream alone. Behind a slow parent that brings the herd back, just when
it hurts.

## Who owns the fetch

The cache does (`cache::Filler`). A request is only a callback on a list. It has no timeout that leads upstream, and
its leaving cancels nothing. A failure is one result for all waiters, and a shield remembers it for 500 ms, or
requests that arrive one after another would each begin a fetch.

Measured with a copy in which a request that finds a fetch under way makes its own, at both tiers. `slow-shield` at
8,000 viewers, 30 edges and 8 shields, three runs side by side with the real code, on a machine that other work
overloaded in the first two:

| Origin fetches per segment | Mean | Most | Most outside the faults |
|---|---|---|---|
| Collapsed | 1.05 to 1.09 | 3 | 1 |
| Not collapsed | 6.2 to 10.2 | 155 to 665 | 7 to 15 |

Prefetching was still on in that copy, and hides most of the herd while all is well.

## Exactly one origin fetch, and yet quick hedges

These two pull against each other. A viewer must not wait 100 ms for a slow shield, so edges hedge after 30 ms. On a
busy machine some of 250 edges will always do so. If the second shield then goes to an origin after a similar wait,
any hiccup of 60 ms makes a second fetch.

| Option | Verdict |
|---|---|
| Shields fetch on demand, and the second waits briefly for the first | Reasoned only. The wait is either too long for a viewer or too short for a busy machine. |
| The edge says how urgent its request is | Reasoned only. A probe or a first viewer on an idle edge is urgent too. |
| **The top two shields fetch at publication, the second from the first** | Chosen. |

The one decision that can cost an origin fetch is then taken in the 360 ms before the segment is listed, where
waiting 300 ms is free. Every later hedge finds a warm shield, and a shield's death sends no rewind to an origin.
The price is twice the shields' memory, and one fetch of segments that nobody watches, which equals the ingest rate.

In `herd` (250 edges, 40 shields, 50,000 viewers, six channels, load average 19 from this and other work) no segment
was fetched twice, and one of 171,522 fills was won by a hedge. In runs with a load average over 500, it still held
outside the faults.

## When may a third shield go to the origins?

"The top two that can be reached" is not enough. If the first fetches twice and dies, and the second is waiting on a
slow origin, the third would make it six. So a lower shield steps in only when *every* shield above it is
unreachable, and slow is not unreachable. For that a live shield must never be silent: after 500 ms it answers 202,
and the asker asks again. At first it held for 2 s and answered 503. In the simulator a segment whose two keepers had
both lost power then took 6.0 s to reach the edges; now it takes under 4.

## "Twice each" has to hold across retries

One simulated match in 48,000 fetched a segment five times. A shield could try all three origins, and began again when an edge
asked after a failure. A shield that is heard but hears nothing would do so for ever. Now a try asks two origins, and a shield
without a refresh leaves out those that it does not hear.

The top shield also peeks at the second's memory before it fetches any but the newest segment. That was left out at first,
because the bound allows a fetch for each cold return. But `shield-loss`, where the top shield flaps under rewinders, reached
six fetches of one segment that way. A peek is answered at once, so it cannot make a loop.
