# Where the manual disagreed with itself

An independent reader (a model) listed all that the manual promises, and found twenty places where two pages, or a page and the project's goals, said different things.
The easy way to settle one is to keep the weaker sentence. We did that only where the stronger one was no promise but a loose summary. Where the product falls short of a promise,
the promise stands and the shortfall is a known issue.

| Subject | Settled so |
|---|---|
| Stalls | Promise 5 stands. Each kind of stall is a known issue, now also those of low latency |
| Two origins | "Any two" means two that are running. A starting one waits for both others |
| A torn segment | Its bytes are whole parts under a checksum of their own. Its length is a known issue |
| Published | `late-or-gone` is a known issue |
| Lost shields | One is always covered. "A quarter" counts from two on |
| Wall clocks | Push now numbers a run above the last one, so the guarantee is true |
| 256 channels | The bound of 1 s stands, and the miss is a known issue |
| Repair | 30 s was always for the window. An archive follows at `scrub_rate` |
| Refusals | A viewer is turned away only at the master. A single request can still get 503 |
| Overflow | Access rules hold for playlists and keys. That a segment's URL outlives a revocation is a known issue |
| Backups and paid channels | `restore` now keeps later rules |
| Windows | Two of them can grow during an event, and the API's page had missed that |
| Revoking | 2 s on an edge that reaches a shield, the lease on one that does not |
| A stolen edge's reach | The table in the operations reference is the one list |
| Push | The README's "far rarer" went with ingest's inference |
| The end | A live backup's uploads are uploads that go on, and `operator_ends` asks for the tag to be ignored |
| Backup sites | Only for players that can use them |
| Small numbers | One figure for a restart's wait. Redirects to a dead edge past 1 s are a known issue |
| Rebuffering | It is no lower bound, as a pause counts. The metric's text says so |
| Hashing | The goal was to map a segment to one shield. Its first keeper is that one, and the second is its stand-by |
