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

## The rehearsal

- "Places in use at the first refusal" counted the match's unused reserve also when the first trouble was a stall, or a refusal of the match's own viewer. It now does so only for other channels' refusals.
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

| Known issue | Why it is open |
|---|---|
| `place-handed-on` | Ten sessions in a row passed the queue with one place, and 27 viewers then played on 17 places. An edge cannot tell a session that has left from one that pauses. Allowing a session only one change in some seconds would send a viewer who flicks through channels to the back of the queue |
| `ticket-used-twice` | Binding a ticket to the `sid` would close it. But the library renews its token while it waits, and the manual advises a new `sid` for each token, so honest viewers would lose their place |
| `queue-passed-at-an-edge` | Edges do not hear of the routers' queues |

"Places in use at the first refusal" also counts the places of dead edges. It read 57% in the rehearsal above, in which every living place was taken.
