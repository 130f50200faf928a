# A replay began where a variant had joined

**Found** by an independent tester (a model) of playback. Players chose that variant, and skipped the first 20 s.

**Cause.** A variant was offered if it had any of the range.

**Fix.** Players get only the variants that have all of it, if any does.

**Test.** `Clips.OfferPlayersNoVariantThatLacksTheirBeginning`.

**Cost.** Such a range plays without the variants that joined or left within it.
