# An overflow CDN turned the queue off, and viewers were refused beside it

**Found by** independent testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With a CDN, newcomers for `rewind.m3u8` had no order and no tiers | The router sent everybody on for the CDN's sake, and so listed nobody. The edge refused them as ones who had had their turn | The router sends on only those whom a CDN can take, and queues the rest, and any whom an edge has sent back. Its grant has a mark, so the edge does not take it for a turn |
| A stranger at an exclusive site's edge got 503 every time | That edge never tried the CDN | It does as a router does |
| An idle edge refused its first newcomer | It begins to check the CDN only when it needs it | It holds the newcomer for the answer, for up to 1.5 s. Checking all the time would cost the CDN a request a second from every edge |
| A viewer on HTTPS got `http:` segments, which browsers block | The choice of a CDN ignored the scheme | Every choice goes through `Redirector::cdn_health`, which knows the viewer |
| `tidewave route` said "is refused" of a viewer who got the CDN | The explanation knew no CDN | It says so, and its JSON has `cdn` |

The mark was at first a parameter of the redirect, and unsigned, as it only takes a right away. Another independent tester (a model) deleted it from the URL, and so took both places that came free while four others waited.
It now stands after the grant's hops, under the signature. An edge of 0.5.0 skips it there, and gives such a newcomer any place that it has free.

**Tests.** `QueueBesideACdn` in `src/router/with_edges_test.cc`, and the last two of `src/edge/cdn/cdn_test.cc`.

**Cost.** A newcomer whom an edge has refused after a redirect waits for a place, even if the CDN could take it by then.
