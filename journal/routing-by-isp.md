# A viewer's site goes by its network, its ISP and its place

## The problem

A tester (a model) set up 0.4.0 with a cache inside an ISP. The cache got 11 of 60 viewers of other networks, and was another ISP's backup in ten masters of ten.
The only tool was `networks`, a list written by hand, which made a site a preference and never a limit. A viewer that no list held went anywhere, by free places.

## One gate for every way to a site

A viewer can reach a site in eight ways: a router's redirect, `overflow`, `max_sites`, a full edge's redirect, the master's backups, `Tidewave-Backups`, Content Steering, and the evacuation of a site that is cut off.
All of them ask the dispatcher. So the viewer's address now travels in `Approach` and `Guest`, and the dispatcher gives no exclusive site that does not list it. A `Guest` with no address counts as a stranger, so a new caller that forgets the address fails closed.

- **Evacuation** draws its sites ahead of time, for all viewers at once. It draws no exclusive site, unless its own is exclusive and names the other in `overflow`. Each viewer is then checked as it is sent.
- **Steering** names its sites in the query, which the token does not sign. Each answer therefore checks the address again. That also moves a phone that has left the ISP, and empties a site that has just become exclusive.
- **Not chosen: the permitted sites in the session's token.** It would save the lookups, but a token lasts a day and the routes change.
- **Not chosen: 403 for a stranger's playlists and segments.** That ends a playing session, as when one viewer calls over IPv4 and IPv6 and the ISP announces only one. Only masters are turned away.

## The table

`NetworkTable` keeps a tree for each prefix length, and searches them in turn. A BGP table has about 25 lengths, so a miss would walk 25 trees. It also gives a network to one site only, and two caches of one ISP get the same announcements.

`SiteNetworks` flattens all sites' networks into disjoint ranges, each with the number of its list of matching sites. An index by the first 16 bits leaves a binary search over a few ranges. A property test compares it with a search through every network.

## How the files travel

| Option | Verdict |
|---|---|
| Each host reads its own copy | Copying by hand, and nodes that disagree send a stranger to and fro |
| The text in the edition | 16 MB for a million lines, in the log and in every snapshot |
| Sorted, front-coded and compressed, in the edition | Chosen |
| `asns` and places compiled to prefixes by the operator | Hosts would need no databases, but a city database has millions of ranges, and edges need the AS number anyway for ceilings. Not built |

The packed files are one more parcel of the edition, so the edition's format and signature did not change, and no new level is needed. An older program refuses the new keys of `cluster.toml`, and so stops such an `apply`.
Nodes parse and build off their loops, including the one shield that signs editions on a single machine.

## What the daemons really print

BIRD 2.0.12 and FRR 8.4.4 were run with a session between them, and their output is in the tests. A parser that takes the first address of each line would have been wrong twice:

- FRR leaves the network's column empty for a second path, and wraps a long network onto a line of its own. The first address of those lines is the next hop, often `0.0.0.0` or `::`.
- `birdc` prints a command's error on its standard output, after its usual heading. So unknown lines are errors, and are not skipped.

A default route is refused, as one line from an ISP would otherwise give its exclusive site every viewer.

## What it costs

`bench/networks.mjs`, on a 32-core AMD EPYC virtual machine, with one core for the server and a random address in each request. Processor time for a join in microseconds, as the median and range of six rounds of 2 s:

| | Router | Edge's master | `apply` takes |
|---|---|---|---|
| No networks | 18.5 (14.3 to 22.6) | 35.9 (32.1 to 47.6) | 0.3 s |
| A million networks, in an exclusive site | 19.1 (15.0 to 27.5), 3% more | 37.6 (27.6 to 42.4), 5% more | 2.1 s |
| And `asns` and `location`, with both databases | 21.1 (18.8 to 30.2), 14% more | 41.8 (34.8 to 46.3), 16% more | 2.2 s |

The rounds differ by more than the variants do, so these shares are rough. Five rounds on a busier machine gave medians of 9.3, 8.7 and 12.1 at the router. The file's cost is lost in that noise, and the databases' is not.
They were small ones, of 25,600 networks, and real ones will cost more. A router's memory went from 20 MB to 53 MB, and to 86 MB after a further reload with the databases, with a peak of 137 MB.
While a million networks were applied twice to ten hosts, the slowest segment reached a viewer 401 ms after its upload began.
