# A held round took over 4 s to an edge that lost its cell

Found by: a second reader of [the releases](halved-links-stall.md), as a remark. It showed in virtual time only.

**How it showed.** A site's uplink dips, so it gets a round only after the hold of 2 s. Just then one edge loses its cell and all shields but one. With 8 edges and 40 shields it served that round after up to 4.5 s.

**Cause.** It gave each pair of the neighbours ahead 400 ms in turn, 1.6 s in all, and then searched the shields two at a tick, 1 s for 40.

**Fix.** An edge that has heard no neighbour for 200 ms asks them all, and their trials run together for as long as none answers. Once one does, they go in turn as before, so failed relays still send only the next two to the shields.
The first pass over the shields takes half a second, however many they are.

**Test.** `AHeldRound.*`: three of six seeds were late before.

**Cost.** Up to six more polls when both relays fall silent. With over 20 shields the first pass sends the same polls sooner.
