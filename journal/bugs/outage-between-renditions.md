# An outage that began between two renditions lost a segment

**Found by** an independent tester (a model) of ingest, in 6 of 40 cuts of a narrow uplink. Another saw a stopped variant lack its last stand-in while the encoder paused.

**Cause.** When the link came back, only a variant's playlist began the wait anew, so audio that came first made the filler due. Gaps were also listed during a long outage, though they help nobody. And the wait for an outage was granted to a variant that had long stopped.

**Fix.** Any playlist that ends a silence of the whole run begins the wait anew. A run that is one process gets no gap while it is silent. A rendition that has missed its last slot too is not waited for.

**Tried.** Waiting without limit for stand-ins too. In `push/own_numbers` 9 the encoder stops for good between two variants, and lowered viewers then never got its last segment. The origins get the same requests in both cases, so a stand-in still comes after 20 to 30 s, unless push has said in its last playlist that it holds more. That is a comment, which every reader of playlists skips.

**Found next,** by the generator's new `uplink` setting (seed 36): long segments were not yet overdue when the filler was due, so the link counted as working. Under push, another upload must now have shown that. The wait can then last one segment.

**And then.** The encoder may finish the second variant only after the first one's playlist has left. So push now says that more follows for as long as an encoder of several renditions works.
It takes that back, by sending its last playlist again, when the encoder exits with no end marker or has listed nothing for 10 s. If push itself is killed between two variants, the last stand-in waits for the next run or the event's end.

**Left.** A sender without push says neither, and gets the stand-in if an outage of over 20 s begins between two variants.

**Test.** `Outages.OneThatBeginsBetweenTwoRenditions*`, `Outages.OfAnyLength*`, `Spooling.AnOutageBetweenTwoVariants*`, `SlowVariant.*` and `Outages.AVariantThatHasStopped*`.
