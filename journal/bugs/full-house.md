# A full house refused paying viewers, and gave its reserve away

An independent tester (a model) found these in [reserves, tiers and the queue](../queue.md). Each test was seen to fail before its fix.

## A crowd of a higher tier was refused while there was room

In virtual time, 10,900 newcomers asked one of twelve routers within 2 s, with 44,000 places vacant (`src/router/crowd_test.cc`). With tier 0 nobody was refused.

| With tier 1 | Refused |
|---|---|
| As it was | 6,397 |
| A router holds those who are beyond its share of the places, as far as the whole fleet has places | 1,709 |
| And they wait at a site where too many do only when no other is left | 0 |

Newcomers with a tier are listed while they are held, so that lower tiers yield to them. That had two effects. The list was set against one router's twelfth of the places, and the rest were refused.
And whoever was listed could wait at the first site that had any place, so the crowd did not go beyond its `overflow` until that was full.

Counting held newcomers against the whole fleet's places would have been simpler. It was not built: with a crowd spread over all routers, lower tiers would no longer have yielded.

## An ISP's viewers had no turn at the shared sites

Each exclusive site's viewers had a line of their own, and lines did not see each other. On real processes a free channel's stock player took the last shared place from a waiting viewer of tier 9.
Now those who are ahead in other areas count too, as far as their own sites have no place for them. The search ends when the shared places are gone, so it is short in a full fleet.
It can visit every area that has a line while many places are vacant. That cost was not measured.

## Steering brought a free channel into the reserve

A newcomer who met a reserve was sent to the overflow CDN. Steering then saw the reserved places as vacant, and called it back: 18 of 20 within ten questions on real processes, and now none.

## `&again` skipped the check of the account

Until the ticket's session had its first segment, any other account got a master with it. The account is now checked first.

## One place was handed on to many sessions

A client could leave each session for a new one with `?leaves=`, and then play them all. Ten in a row passed the queue, and 27 viewers played on 17 places. That was `place-handed-on`.

| Option | Outcome |
|---|---|
| Allow a place one change in some seconds | Not built. It only slows the client, and sends a viewer who flicks through channels to the back of the queue |
| Refuse the old session | Not built. Only that edge would know, and the sessions would play at the others |
| Give the new session the old one's id | Not built. An access token's `sid` fixes the id, and revocations go by it |
| **The new session's token names the place, and how often it has changed hands** | Chosen. Every edge counts and rations by the place, and gives its share to the latest session. The eleven are now one viewer, there and at any other edge |

So the client gains only what it would by sharing one session's URL. The count of changes is needed as the share follows segment numbers, and the next channel has others.
A second hole showed on the way: if the edge could not admit the new session, it redirected it past the queue. It now queues like any newcomer.

## A router's queue closed edges to those who had room

A second independent tester (a model) found these in [cutoffs](../queue.md#a-newcomer-who-asks-an-edge). An edge does not redirect a newcomer who is behind a cutoff, as the redirect would pass the queue.
But it chose the cutoff by its own places and its own site, and not by where the newcomer could go. Their tests are in `src/router/with_edges_test.cc`.

| Who waited at a router | Who asked an edge | Before | Now |
|---|---|---|---|
| One viewer of a free channel | A paying viewer, whose reserve was vacant only at another edge | 503 | Redirected |
| One viewer whom `overflow_only` confines | A viewer of the full site that it overflows to, while a third had room | 503 | Redirected |
| Only an exclusive site's viewers, with all shared sites full | Another of them | It passed the queue | 503 |

The first two were seen on real processes too, where the router redirected the same newcomer. With 220 free viewers waiting at two routers, 76 paying ones asked one of four edges, while a shield and a router died.
Before, 56 of them were refused, and now none (one run each). An edge knows other sites by a sample, so it can still miss a reserve's last places there.

On real processes, an edge admitted again 1.0 to 1.1 s after a router with 200 waiting was killed or paused. Queueing and changing channel also worked with one edge, shield, router or origin on the program from before cutoffs.

## A browser that changed channel lost its place

An independent checker (a model) found that `?leaves=` passed the queue only on a new connection. On the connection that the viewer had played on, the master first freed that session's place, so there was nothing left to hand on, and the viewer got 503.
A master that names what it leaves now keeps the place until it is handed on. The test is in `full-house.test.mjs`.

## The rehearsal

- "Places in use at the first refusal" counted the match's unused reserve also when the first trouble was a stall, or a refusal of the match's own viewer. It now does so only for other channels' refusals.
- Routers' refusals of a crowd were excused from 80% of `max_viewers` on, though newcomers may have 85%. They now count unless the crowd would not have fitted.
- A probe that was redirected on a paid channel spoilt its access token with a second `?`.

## What held

| Trial, once unless it says otherwise | Outcome |
|---|---|
| `full-house-isps --small`: three ISPs, and half again as many newcomers as fit | No paying viewer refused, no stranger at an exclusive site, no stall |
| Live HLS, DASH, rewind, low latency and start-over, each at a router, an open edge and an exclusive one | All were refused beside a reserve of 100%, and without it no stranger was served by the exclusive site |
| 200 library clients of two tiers at two routers, while a router restarts and a shield dies. Three runs before the fixes and three after, on a busy machine | No request of a playing viewer failed. The most that anybody got in ahead of its turn was 4 to 12 places before, and 7 to 8 after |
| `plan --lose` for one of three sites and 1,800 viewers, and a rehearsal with that site dead from the start | 1,020 places and 780 refused, against 1,016 and 784. The probes held the other four places |

## A crowd at a small site

On real machines with 56 edges, routers refused 331 of 10,900 who came in 10 s at a site of two edges. The same fleet in virtual time refuses nobody, even if the site and its `overflow` admit nobody at all,
until the other edges admit fewer than ten newcomers a second each. The crowd then cannot get in within its 10 s and the 8 s for which a router holds it.

| Each of the other 48 edges admits, a second | Refused | Without `overflow` lists |
|---|---|---|
| 10 to 50 | 0 | 0 |
| 8 | 1,279 | 12 |
| 5 | 4,482 | 2,314 |

So the lists cost something in a narrow band: those who wait for a listed site leave the other sites' turns unused. The model does not show whether the real fleet was in that band.

## Still open

`ticket-used-twice` cannot be closed by nodes that each check a ticket alone. Take two stories that end with the same request at router B, with the ticket and a fresh `sid`:

1. A viewer waited at router A, renewed its token as the library does, and DNS now sends it to B.
2. Its first device has just got in at A, and this is its second.

B sees the same bytes in both, so it must admit both or neither. Binding the ticket to its `sid` or its router refuses the honest one, and binding it to an address admits both devices of a home.
Only a record that all nodes share could tell them apart, at a round trip for each admission that fails when a site is cut off. Even that would not stop the second device from playing the first one's session URL.

The remedy is at the backend, which does have such a record. Each further use needs a token with a new `sid`, so an account that is limited to three streams gets three at most, and without `sid` every use starts the same session.

`queue-passed-at-an-edge` is closed by [cutoffs](../queue.md#a-newcomer-who-asks-an-edge).

"Places in use at the first refusal" also counts the places of dead edges. It read 57% in the rehearsal above, in which every living place was taken. That can only fail a good run, and never pass a bad one.
