# One gap froze a stood-in variant for 30 s

**Found by:** the review of release 5c03064.

**How it showed.** One variant's encoder had died and another stood in. When that listed one EXT-X-GAP, the first stopped, and so did every viewer who was
lowered to it.

**Cause.** A variant with no stand-in for a row waited as long as a rendition may lag, though the next rows had stand-ins.

**Fix.** It does not wait when a sibling has a gap there.

**Test.** `Alignment.ASiblingsGapDoesNotHoldUpAVariantThatIsStoodInFor`. It failed without the fix.

**Cost.** None known.
