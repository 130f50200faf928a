# A leader that was cut off from the shields lowered no site

**Found by:** a tester of the core.

**How it showed.** A site's uplink shrank while the leading origin heard its peers but no shield. The site was never lowered, and six viewers stalled for 63 to 135 s in all. A ceiling that was in force was lifted after 20 s.

**Cause.** Reports travel in the shields' polls, and only the leader acted on them. It took its own deafness for a site that had gone silent.

| Option | Outcome |
|---|---|
| A deaf leader gives up the lead | Reasoned only. It adds a reason to move the lead, which pauses publishing, and with all shields down the lead would have to stay somewhere |
| Every origin acts at once | Reasoned only. Three origins judge a borderline strain, and each lowering costs three entries |
| **A follower acts on what the leader has left undone** | Chosen. It waits 0.2 s to lower and 3 s to raise. The releaser already works so |

A site's silence now counts only while an origin hears every shield, and a follower raises only while it hears all but one.

My first rule let silence count with one shield unheard, since a relay reports to two. A tester of the fix cut the other one off from the edges, and a follower lifted a needed ceiling 18 to 67 times in a run.
That origin sees just what it sees of a dead site while one shield is down, so the test that demanded a lift there was wrong. Both shields call in it now.

**Test.** `OneDeafOrigin.*`. With the fix the tester's two cases were lowered after 2.1 s, as with no cut, and nobody stalled.

**Cost.** Under that fault a ceiling comes 0.2 s later. With a shield down, the ceiling of a site that has no running edge stays until one returns. A follower that has just restarted does not know that a raise failed before, and may try it early.
