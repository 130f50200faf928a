# How caches follow the timeline

This is the design with polls, which [streams](streamed-timeline.md) have replaced. The search for a shield is still as described here.

**The problem.** Playlists never go backwards only if a refresh holds everything committed before it began. 2,000 edges
need 40 such replies a second each, for under 1% of a core, and a slow or dead shield must cost nothing.

## Choices

- **Origins answer at once.** A floor that is accepted but not yet committed could be waited for at the origin. Instead the
  shield keeps the round open, and any later reply can complete it. Origins hold no requests, and the cost is at most one
  more round.
- **A snapshot is a request of its own.** Inside the reply, overlapping polls of two shields would each carry megabytes to a
  cold edge. The reply only shows that the entries do not reach back, and the edge then asks one parent. The encoded
  snapshot is reused while the kept entries lead on from it, so a hundred cold edges cost one encoding.
- **The asker finds forks.** It keeps its last 32 states, so it can check a parent that is behind it, level or ahead.
  A snapshot cannot be checked against an old position; there only the cluster's id protects it.
- **Both polls leave in the same tick,** which saves a wake-up. Staggering them would make refreshes 12 ms younger on
  average (reasoned only).
- **Shields cannot tell an edge whether its site is fresh,** as first planned. The edge that needs to know hears no shield,
  and a shield hears only one edge in twenty. Edges ask their neighbours.

An idle edge of a 2,000-edge fleet takes 0.31% of a core and 15 MB.

## The search for a shield nearly sank the fleet

At first an edge with no useful shield tried two new ones every 50 ms, so that it would find the last of 40 in a second.
A start of 2,000 edges under mutual TLS on 26 cores did not get ready in 30 s. That run was not profiled, but the sum is
plain. A handshake costs each side about 2 ms. 2,000 searching edges ask each shield for 2,000 a second, so it answers
nobody in time; the timeout closes the connection, and the next try begins another handshake. Nothing ends that state.

Three changes, each aimed at one step of the loop:

- The quick search runs through the list once, and must be earned again. After it an edge tries 4 shields a second.
- Polls overlap only towards a parent that has answered in the last second.
- The connection pool finishes a small call that was given up, and keeps the connection.

The price was a search of up to 10 s, which the section after this one takes back.

That was not enough. With 200 edges, 40 shields on one 8-core machine and 51 channels, edges that ran out of CPU left the
shields' machine busy for minutes, with 2.0 million connections accepted. Each call still dialled for itself, so every burst,
hedge and timeout meant handshakes. Now connections belong to the pool (`net::PeerPool`): calls queue for the first free one,
at most two handshakes to a peer are under way, and none is thrown away. With 40 shields and 55 edges under mutual TLS and no
stream, 3,921 connections were accepted in the first 8 s, where one for each pair makes 3,880, and none in the next 20 s.

The guess of 2 ms was low. A handshake took 6 ms of CPU over both sides, four fifths of it in the key exchange, because the
host's OpenSSL configuration preferred P-384. Resuming sessions saved only a fifth, so it was not built.

## A slow search breaks the 4 s

An edge is live from the moment it can reach one shield. At 4 shields a second it needed up to 10 s to find that one among
40: after its start, after two losses within 4 s, and after any cut that outlasted the quick search. Two tests showed it, and
were at first given 5 s of calm instead.

An edge cannot tell a busy shield from an unreachable one, so it must ask each at least every 3 s or so. No slower search keeps
the promise, and the test that allowed 80 queries in 10 s to 40 silent shields demanded a slower one. Now any service earns
the quick search, and later laps take 2.5 s: 16 queries a second, where a healthy edge sends 40. Handshakes are the pool's
to bound, and the link warmer makes one with every shield anyway.

## Warm connections

At 80 ms a new TLS connection makes a fill three round trips instead of one. And with checksums as keys, a shield that no
edge has met yet gets hundreds of handshakes in the same instant. Connecting to all shields at start would be the storm
above. The first remedy, one further poll a second from each edge, was too slow and left out the links between shields: a
fleet of 200 edges made its 9,600 connections with the first segments, and viewers waited 6 s. So every cache greets the
shields in turn from its start, one at a time and four a second.

## Origins that lost everything

The chain can be compared only over the 32 states that a cache keeps. Origins formed anew start far below that, so their replies
passed, their low floor counted as committed, and shields called a frozen timeline fresh, with no alarm. A floor holds everything
committed before its round, the shield's own position included. So a lower one is now refused as a fork.
