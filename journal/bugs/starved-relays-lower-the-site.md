# Relays that were short of processor time lowered their site

**Found by:** the review of release 5c03064.

**How it showed.** Both relays were stopped for 300 ms at a time, with every link free. The site fell to its lowest rendition in 6 runs of 6, and sound edges waited up to 5.3 s.

**Cause.** A transfer's time included the time for which the relay itself had not run, so it reported a queue above.

**Fix.** `cache::OwnStalls` notes when a timer of 25 ms is late, and that time is taken out of every delay that is blamed on a link. The
[handover](relays-hold-up-their-cell.md) covers what is left. By itself it was not enough: such a relay is slow to hand over too, and 3 seeds of 60 took up to 6.9 s.

The same goes for the age by which a fill is late.

**Test.** `Random/NodeFaults.*/starved_relays`. Before, 8 of 60 seeds lowered the site. After, none of 200, and the slowest segment took 1.7 s.

**Cost.** Forty wake-ups a second on each shield and edge.
