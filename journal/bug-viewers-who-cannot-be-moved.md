# Viewers who could not be moved waited 3 s for a ceiling

**How it showed.** With `?stay`, behind a proxy, or on another scheme than their neighbours' names, the viewers of a halved edge stalled: 13 and 15 of 60 seeds, on a link and a processor.

**Cause.** The controller counted the site's room for 3 s, whether or not anybody could use it.

**Fix.** Every half second of moving, a tenth of the excess must have left. Otherwise the room counts as none, and the site is lowered. This needs no list of the reasons
for which a move can fail. Demanding a quarter lowered 1 site of 60 whose moves were working.

**Test.** `stayers-link` and `stayers-processor`, with no stall in 80 seeds each.

**Cost.** They are lowered a second later than if the edge had known.
