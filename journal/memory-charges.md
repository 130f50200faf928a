# Bodies and pages carry their own charge

**Problem.** Each limit counted what a container held, and memory lives as long as its last holder. So [replies](bugs/rewinders-abort-an-edge.md) and [readings](bugs/large-pages-kill-an-edge.md) killed edges that kept to every limit.

| Option | Outcome |
|---|---|
| Count players' replies against the connections' limit | Reasoned only. It cuts bodies of viewers who do no wrong, after the memory is spent |
| A fixed limit on evicted bodies | Reasoned only. A few dozen slow readers would stop all rewinds, long before the server sheds them |
| **A charge that ends with the last reference** | Chosen. Stored, evicted and awaited bodies and pages share one limit, and the store gives way first |

A rewind is charged when it gets a place, and not when it is queued, as 8,192 waiting ones would empty the store. Reads from disk and fetches within the site each have
a queue that may use a quarter of the spare memory. With one queue, two edges could each spend all their room on waiting for the other.

A reading of pages is refused rather than made to wait, as it holds some while it asks for more. Readings of one page share its charge, so a crowd that starts over costs what one viewer does.
