# Slow shields in a large fleet

## The problem

In [the second full count](where-the-time-goes.md#the-second-table) edges logged "fills are late" 4,401 times, and the bitrate fell to 74%, though no link was full.
One machine with three shields had half of its time stolen by its host. Its region had 3,061 of those warnings, and the other two had 617 and 723.
Their bursts matched single seconds in which one of their own shields' machines lost half of its time. Once the slow machine also held segments up for 4 s, which stalled 32,500 viewers.

A cache inferred a full link from queues at any two shields. It then hedged less, since a hedge would only add to the queue. The tests had two to five shields, of which two are most.
Among thirteen, two slow ones are an ordinary day.

## The options

In virtual time, with 39 real shields in three regions and a cell of three edges in each. Some shields of one region share a machine that becomes slow in one of four ways, and another shield dies.
Each figure is of 20 runs of 40 s. *Narrow* gives the machine 60 KB/s, and *delayed* adds up to 700 ms to its packets.

| Three slow shields | Delayed: runs lowered; slowest segment | Narrow: the same |
|---|---|---|
| Before | 6; 6.6 s | 13; 7.8 s |
| Outliers | 3; 2.1 s | 4; 9.3 s |
| Outliers, remembered for 30 s and not 10 | 3; 2.1 s | 4; 9.3 s |
| Outliers, and any of a route's six shields may be a hedge | 3; 2.1 s | 5; 3.0 s |
| **Outliers, and a fetch may ask one shield more than can be outliers** | 1; 2.1 s | 2; 6.6 s |
| That, and any of the six | 2; 3.7 s | 2; 5.6 s |

| Two slow shields: runs lowered; slowest segment | Starved | Delayed | Lossy | Narrow |
|---|---|---|---|---|
| Before | 0; 1.4 s | 1; 2.0 s | 2; 2.3 s | 6; 4.1 s |
| **Now** | 0; 1.2 s | 0; 1.7 s | 0; 2.1 s | 0; 2.1 s |

Nothing overtakes in a shared queue. So if a transfer is slow while a later one from another shield is much quicker, the queue is that shield's own. Three choices were reasoned, and not built:

- Polls would give far more such evidence than fills. But a fair queue lets small packets through a full link.
- The quick transfer must begin 50 ms later, as a shaped link that has rested lets a burst through.
- An outlier is raced, and not skipped. That keeps it measured, and needs no state for a trial return. An origin is asked no sooner than before, so its bound is untouched.

**What is left.** Both narrow runs that were still lowered met, in the fault's first round, a segment whose best three shields were the slow three. No cache knew an outlier yet. That takes four faulty shields at once, where the promises allow one.

**Empty replies.** A change to how edges start drew other random numbers, and seed 5 of the *delayed* test then lowered a site. So did 4 of the first 60 seeds. The rate before that change was not measured, and the faults begin 16 s after the start.
In that one, a segment's best three shields were the three faulty ones. The edge heard "ask again" 583 ms late from one, and nothing from another, and took that for a full link, while two further shields said "ask again" at once.
An empty reply had a rate of zero, and so outran nothing. Now it outruns another empty one, which holds under a fair queue too. That mends seed 5. Seeds 17, 23 and 43 still lower a site, and were not traced.

## A shield that has just stopped, with regions

The small nights in three regions missed the guard on segment waits in some runs, with 508 to 719 ms, while a shield stuttered. That was so in 2 of 6 runs of 35fdfe4d, and in 2 of 10 after the changes above, with eight runs side by side.
A shield's timeout for another is 300 ms and three times its usual fetch, which with regions includes a long trip. So a segment that nobody had watched took up to 670 ms in virtual time.
A shield that is only waiting answers its health check. So if a viewer waits, and that check is 50 ms late, the next shield is now asked too. An origin is asked no sooner than before.
Six small nights then held, with 434 ms at most. That is too few to give a rate.

## One edge spoke for the whole fleet

A fill says whether its sender has met queues. On hearing that once, a shield gave its silent peers 3 s and not 0.6, for the next 5 s. Among 2,000 edges one always has a full uplink.

**Wrong guess:** that this was part of the slow machine's harm. It changed nothing there, in 80 runs. What it does harm is a silent region:

| A region goes silent: the slowest segment elsewhere, in 20 runs | |
|---|---|
| No edge complains | 0.92 s |
| One of each region's eight edges does | 3.42 s |
| **The same, and a shield waits for a quarter of its callers** | 0.84 s |

Edges and shields are counted apart, as a keeper may have only shields for callers. A count of the listed edges would be simpler, but idle sites never complain, and could outvote a full link.
