# The home edge

## The problem

The symmetric rules of [stale-while-revalidate.md](stale-while-revalidate.md) list every segment 1.2 δ late and hold about one playlist request in twenty,
so that any viewer may change edge at any time. Few do. On the realistic path that put playlist p99 at 138 to 181 ms against nginx's 33 to 66, and
publish to listed and fetched at 451 ms.

## The design

A token names the edge that admitted it. At home a request keeps the floor and skips the settling. Elsewhere it needs a refresh that began after it arrived, and a
settled version. `edge/read_barrier.h` has the argument. These choices were open:

| Question | Options | Chosen, and why |
|---|---|---|
| How do a process's loops agree? | Each serves its own newest state; one shared state | Shared. A loop that has not yet read its message would serve less than its neighbour just did. A request that is served its floor also raises the shared state first: refreshes arrive out of order, so another loop's floor can be lower. |
| When is a state listed at home? | On receipt; once its watched segments have come | Once they have come, or when the floor demands it. The symmetric wait had hidden each fill and one hedge, and on receipt a viewer would wait for both. Reasoned, not measured. The state is of all channels, so one slow fill delays the others, by δ at most. |
| How does the token name the edge? | The 32-bit id of redirects; 64 bits of a digest | 64 bits. Among 20,000 edges, two share a 32-bit id in about one fleet in twenty, and two homes can go backwards. |
| Who gets a home? | Everybody; only those who called the edge by its own name or address | The latter. Under a site's shared name most requests could be away, which costs a refresh each. |
| When is a segment unknown? | After a refresh of at most δ ago, as before; after one that began later than the request | The latter, as a home may have listed it a millisecond ago. Every 404 now waits for one refresh. |

## Checks

Each condition is a planted bug in the simulator, where half of the seeds give the watchers a home. Without the floor at home, without the fresh
floor away, or without the settling away, a playlist goes backwards.

The fourth, a restarted home that trusts a refresh from before its start, survived 4,000 seeds four times. We first thought that quick restarts were
enough, then restarts at the moment of a first listing, then a request right after those, then shields that hear late. Each time the quicker of the edge's two
parents answered before any request had come. It takes all of them, and the late shield must also answer first. With that fault it was caught at seed 1,245.
The barrier's property test has restarts and two loops too.

On real processes, with 4 edges of 3 loops and 138 faults and orders, none of 14,498 playlists at home and 3,240 away went backwards.

Two machines that run under one edge's name would both be home. The guarantees now assume one process for each node.

## Measured

TO-FILL

A first comparison, on a machine at a load of 200, was void in most runs of both designs. It showed only that a starved machine is no place to compare them.
