# A variant's long segment repeated its stand-ins

**Found by** a model that was testing DASH, with stock ffmpeg.

**How it showed.** One of two variants had no key frame for 8 s. Its playlist listed two stand-ins and then the whole segment, so 4 s played twice.

**Cause.** A late segment was listed unless over half of its time had been. That is meant for gaps, where viewers have seen nothing.

**Fix.** A segment that overlaps a stand-in is left out, and stand-ins cover the rest of its time.

**Test.** `Outages.AVariantThatMissesKeyFramesListsNoTimeTwice`.

**Cost.** Its playlist gets 409, as it already did for longer segments.
