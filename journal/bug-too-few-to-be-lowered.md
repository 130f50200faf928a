# A site whose edges have a few viewers each is never lowered

**Found by:** a tester of the real programs.

**Open,** as `too-few-to-be-lowered`. No fix has been tried.

**How it shows.** Three edges shared a link that was cut to half of the demand for 45 s. With 2 or 4 viewers an edge the site was not lowered in any of 7 runs, and two of them had 23 and 63 stalls.
With 10 it was lowered in about a second. Release 5c03064 stalled alike.

**Cause,** by reading. An alarm needs 20 votes, which fade over 4 s, and a viewer casts one every 2 s. That floor is what keeps a few clients from lowering a site, since two viewers whose own links turn slow look the same.

**Left to try.** Edges could report their few late votes, for the origins to add up over the site. That would cover 12 viewers on three edges, and not a site with fewer than ten.

**Test.** The case `halve-tiny-site` of `simulate_overload`.
