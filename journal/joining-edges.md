# Edges that join by themselves

**The problem.** In a trial, adding 500 hosts with `add` took 70 minutes, and then a copy of `cluster.toml` to every host. No autoscaler can do that.

The options that lost were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where is membership? | In the timeline, like revocations. Each process adds the joined edges to its `Cluster`, so credentials, redirects and `status` treat them like listed ones | Gossip cannot hold a token to its number of edges |
| Whom does an edge ask? | A shield, which it must reach anyway. The shield answers members, and refusals, without the origins | An origin's ports would have to be open to 30,000 machines |
| How is a lease renewed? | By the free places that every edge reports already. Each origin counts silence in memory, in ticks, and only while it has a quorum and hears the shields | An entry for each renewal, or a list in each period, goes to every edge |
| Which certificate? | `invite` makes one for the token, with the name `SITE.joined.invalid`. Each edge still signs its calls with a key of its own | For origins to sign, they would need the authority's key, which allows no intermediate |
| How do session keys get there? | The origins keep them encrypted under the token, and give them only to an edge that they admit. `reload` renews them | In the token they would outlast its limits and break `rotate`. From a neighbour, a stolen edge could plant keys |
| Which cell? | The site's first joined cell with room, at its end | Splitting the site's list evenly moves boundaries at each join, and ranking by hash lets a cold edge displace a relay |

A hundred departures can leave cells half empty, each with two relays. Later joins fill them first.

## What a join disturbed

A new configuration used to come a few times a day, and now comes with every join. Reading what one resets showed two faults, each now with a test that fails without its fix.

- Workers forgot every verified paid session, so each join anywhere would have cost a signature check for each viewer. They now forget only those whose keys or channel changed.
- A router refilled its budgets, and dealt the same places again, in the very crowd for which edges were being added.

Two faults came from one origin's wrong clock. It revoked an unused token as expired, so now all three clocks must agree. And it refused joins, so a shield now asks the next origin.

## Figures

`bench/join.mjs`, with three origins, two shields, a router and all edges as processes on the same cores, and 2,000 channels' stored settings. The machine's load was 40 to 300 on 32 cores.
Times are from starting the processes, and each figure is one run.

| Edges at once | Cores | All admitted | All known to the router | All have served a segment |
|---|---|---|---|---|
| 1 | 7 | 0.12 s | 0.33 s | 0.53, 0.56, 0.61 s |
| 100 | 2 | 4.3 s | 6.5 s | 8.4 s |
| 100 | 7 | 2.5 s | 2.8 s | 5.0 s, asked in turn |
| 300 | 7 | 8.2, 7.5 s | 11.1, 10.5 s | 66, 46 s, asked in turn |
| 300 | 7 | 6.6, 9.5 s | 8.8, 12.1 s | 11.7, 15.3 s |
| 500 | 7 | 17.6 s | 23.6 s | 29.2 s |
| 300 | 2 | Within 60 s | Not in a further 60 s | |

"Asked in turn" is an earlier form of the benchmark, which visited one edge after another, so it is only an upper bound.
In virtual time, where every edge has a processor, 300 are ready and in nine cells after 0.4 s. Renewals add no entry: a test holds the log's position through three leases.

At first 100 edges on two cores took 17 s to be known to the router. I guessed that they parsed the stored settings too often. The profile showed that a new cache replayed 2,000 changes, and copied all settings for each.
With one copy for an entry, and each channel parsed once, it took 8.0 s. The two were not timed apart.

**What still grows with the fleet.** Every node rebuilds its lists on its first loop for each batch of changes, with seven nodes doing so at once here. With 1,000 edges in the file that took 1 to 4 ms.
With 30,000 it took 190 to 650 ms at a load of 100. 45% of that was a multimap for finding clashes. With a flat set it took 50 to 145 ms, in one run on two cores at a load of 37, and one on seven at 300.
Batches are spaced at fifty times their cost, and 4 s at most. Lists that change in place would remove the pause. Nodes also keep the parsed file now, and idle at 23 to 37 MB with 30,000 edges.
