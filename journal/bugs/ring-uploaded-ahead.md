# A ring of names stopped if its files were uploaded ahead

**Found by:** a tester of the core.

**How it showed.** A packager that listed each segment three segments after its upload was listed for one turn, and then never again. While mending that we
found the opposite in a ring of four: an upload that had missed its turn was listed for the next.

**Cause.** An upload that came over two segments before its playlist was taken for a straggler of the last turn, and no other was.

**Fix.** Each listing notes how far ahead its upload was, and the next turn's is expected as far ahead. The margin is two segments, or one if the last turn got no bytes.

**Test.** `NamedRing.MayBeUploadedAhead` and `ASegmentThatMissedItsTurnDoesNotTakeTheNext`. Both failed without the fix.

**Cost.** After a loss, that name's next upload is refused if it is over a segment further ahead than before.

**What is left.** A packager whose lead grows by over two segments within one turn is refused, as its uploads look like stragglers.
