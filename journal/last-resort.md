# Refusals while there is room

**The problem.** In the full count, 667 sites each named two others as their `overflow`. The first refusal came with under 1% of the fleet's places in use: the three sites of one slow machine were short of
processor time, and nothing sent their newcomers anywhere else. Routers also refused part of a sudden crowd that fitted.

## Beyond `overflow`

`overflow` was both an order of preference and a fence. Those who set it nearly always want the first.

| Option | Outcome |
|---|---|
| Leave it, and tell operators to list every site | A list is tried in order, so the first far site would get everybody |
| Offer the other sites in the same round as the listed ones | Not built. A crowd that need only wait 300 ms at home would be sent across the world |
| **A second round over all other sites, only when the newcomer cannot even wait for a listed one** | Chosen. `overflow_only` and `overflow = []` keep the fence |

Backups still keep to the list. A fleet with no room at all now refuses before any round, where it used to search its sites five times for each refusal.

The rehearsal's judge still excuses routers' refusals of a crowd while the fleet is full. The small form of `night-in-regions-short` has three sites, so its crowd overfills the whole fleet:
495 were refused, from 83% of `max_viewers` on, of the 85% that newcomers may have. No routing can admit those.

## A sudden crowd at a router

A router holds as many newcomers as the edges have vacant places, and refuses the rest at once. Two things made that number too small.

1. It took only its own share of them, a sixth with twelve routers, though a crowd can come to one router. It now holds up to the whole.
2. A quiet edge's places are [a guess](true-capacity.md), which on a busy machine is 160 for an edge that carries thousands. Such an edge now reports up to eight times its guess as worth waiting for, within its other limits. It admits nobody on that hope.

Either way a wrong hope only makes a refusal late. **Wrong guess:** my first rule dropped the hope once the guessed places were booked, which is just when it is needed. 948 of 3,000 got in, and now all do (`BusyMachines`).

## Still open: a quota that cannot be read

`crowd-refused-with-room` wants a crowd to fill 66% of such a quota, and it fills 53 to 69%. A trace of the model shows that this is mostly the reserve, and no error of measurement.
In that case requests and not bytes are what costs, so lowering cannot relieve the edge, and newcomers get only half of its processor. An edge that could read its quota would stop at 50%.
The estimate also falls to about 40% of the truth while the crowd is being refused, as a loop that was stopped lays all of its time to its viewers. It takes 25 s to recover. Neither was changed.
