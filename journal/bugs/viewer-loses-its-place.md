# A viewer who played became a newcomer again

**Found by** independent testers (models), on real processes, with real players for the library's cases.

**How it showed.** All but the last need a full fleet.

| The viewer | What happened |
|---|---|
| Its session expires, or it changes network | The library's new master went to the back of the queue, and the player froze in 10 of 10 runs |
| Calls `leave()`, and asks its own edge | The first request came on the old connection, which freed the place for the queue. The second, with `leaves`, found none |
| Calls `leave()` after a failover | `leaves` went to the dead edge |
| Calls `leave()` at an edge that is above its places, as after a neighbour's death | The place was given up, and admission then refused |
| Has a `sid`, and changes channel twice | A session could give its place up once in three minutes, and all its sessions have one id |
| Its session is replaced at another site, or at an edge that is 60% full | It got other ceilings, or no parts, under the old URLs. dash.js and Shaka Player stopped for good |

**Cause.** A place was handed on in two steps: one session gave it up, and the next was admitted like any other but for the queue. And a renewal did not say that it was one.

**Fix.** `SessionTable::hand_on` keeps the viewer's entry, so there is no moment in which the place is free, and no admission. What can be used once is the token, and not the id.
The library names the old session in its first request, and asks the edge that gave the last segment if another refuses. A renewal adds `renews`, and its token inherits the site, the ISP and low latency.

| Option | Verdict |
|---|---|
| Inherit at every `leaves` within one channel | A viewer who goes on to the next event would keep a dead site's ceiling for ever |
| Let the library compare entries, and refuse a session that differs | The viewer would stop, where now it plays on |
| Book the new session, and free the old | A booking counts as less than one place while few are used, so the queue got a place that was not free |

An edge of 0.5.0 ignores `renews`, and behaves as before.

**A ticket with several `sid`s.** Such sessions now carry the ticket's id as their place, so they count as one viewer at an edge, like a ticket's sessions without a `sid`.
Each can still play at another edge, which [no node can see alone](full-house.md#still-open), so that known issue stays.

**A place that nobody used.** The watch page reloads an ended playlist, and such reloads kept its place. It then waited for the next event behind itself. They keep none now.

**Tests.** `FullHouse` in `src/edge/full_house_test.cc`, `Admission.ReloadsOfAnEventThatHasEndedKeepNoPlace`, the low-latency test of an edge that is 60% full, and `player/test/places.test.mjs`.

**Cost.** Whoever has an old token of a channel can get low latency at an edge that is too full to offer it, and that token's ceilings in place of the site's.
