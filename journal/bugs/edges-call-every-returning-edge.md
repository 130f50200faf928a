# When a region returns, every edge calls every returning edge

**Found by:** the full count, from [each process's use of time](../where-the-time-goes.md).

**Fixed.**

**How it shows.** 666 edges started again under 3.9 million viewers. Two seconds later every edge of the fleet was busy in its own code, also those that had never stopped. A machine's nine edges went from 1.7 cores to 5,
playlists waited over a second, and viewers timed out and reconnected, which kept the machines full. There were 2.8 million stalls.

**Cause.** An edge that has turned anybody away in the last minute [checks the public names](edge-cut-off-from-viewers.md) of the edges that have no viewers. It checked all of them, in every site, at up to 200 a second, and each check is a TLS
handshake on the loop that serves viewers. Nine edges in ten had held or refused a newcomer shortly before. A returning edge completed about 150 handshakes a second before it had any viewer. The cause was inferred from those counts and the code; no profile was taken on the machines.

**Wrong guess.** We had blamed [the same collapse](../full-count.md#a-regions-return) on the shields' handshakes. This time those ran on other threads, no shield's busiest thread passed 40%, and the collapse came all the same.
The small run that seemed to prove the first cure had so few viewers that no edge had turned anybody away.

**Fix.** An edge checks only a name to which it has itself sent somebody, so it makes no more checks than redirects, and repeats only those that fail. Routers are few, and still check every edge without viewers.

| Option | Why not |
|---|---|
| Check only the sites in the edge's `overflow` | By default that is every site |
| Share one rate among all edges | Of 2,000 edges each would check one name in several seconds, and hardly ever the one that it needs |
| Make the handshakes on other threads | The fleet would still do a million of them for nothing |

**At full count again,** a machine's edges went from 1.3 cores to 1.7 at the return, and the quicker nine tenths of the machines had 2,263 stalls where they had had 2.4 million.

**The cost.** An edge learns of a broken name only after it has sent somebody there. Before, it could learn it in the seconds after its first redirect.

**Test.** `src/edge/redirect/reachability_test.cc`: with 200 empty edges and one redirect, an edge asks one question in 10 s, where it asked 800.
