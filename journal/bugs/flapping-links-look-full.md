# Links that came and went were taken for a full link

**Found by:** the review of release 5c03064.

**How it showed.** An edge had one sound shield, and its links to the others flapped. Its site was lowered, and segments took up to 6 s.

**Cause.** Replies that TCP delivered after a cut counted as queueing. An edge that thinks itself congested asks only three shields, and the one that it hears could stand
fourth. So the next fetch was late too, which renewed the verdict.

**Fix.** Silence is not a queue. When the shields that a fetch has asked say nothing at all for 600 ms, the one that answers this edge's polls goes next, past the limit of three and
the hedge budget. That takes two silent shields, so that one dead shield still sends every edge to the same second keeper.

"A link is not full while any shield answers promptly" was the first idea, and I did not build it: with 40 shields, 37 are idle while a segment's three links are full.

At first 100 ms of silence was enough on congested links too. On halved shields' links that is routine, so a fourth shield copied segments over them, and the caught round took up to 7.1 s. 600 ms there
cured that in virtual time, but not on real processes: 8 to 9 s, and 36 to 118 of 350 viewers stalled, where the release took 2.9 to 3.7 s. A shield that was only waiting for room in the
window had counted as silent, and one was enough. With the rule above, six runs took 2.8 to 4.6 s beside six of the release at 3.0 to 5.5 s, and one run of each had stalls ([halved links](halved-links-stall.md)).

**Test.** `Random/NodeFaults.*/flapping_*`. Before, 21 and 22 of 60 seeds lowered the site, and one of each was late. After, none of 200, and at worst 2.0 s.

**Cost.** None seen.
