# A channel that had given its place away came back without one

**Found by:** a tester of [another fix](order-takes-a-channels-place.md) of `max_channels`.

**How it showed.** In a full cluster a channel was taken down, another took its place, and `allow` let the first one upload again. The cluster then had more channels than its deadlines hold for.

**Cause.** Two tests decided who takes a place, and who is spared the check. A channel's old runs passed the second and not the first. Reading them showed a second case: a channel that an operator has ended gives its place away after an idle hour, and is remembered for a day.

| Option | Outcome |
|---|---|
| `allow` fails while the cluster is full | Reasoned only. It mends one case, and an order to lift a ban should not depend on other channels |
| Check every channel that has no event | Reasoned only. A new channel could then lose its place between its first file and its first playlist |
| **One test for both, and a flag from an order to the next upload that is taken** | Chosen. Without the flag the order itself would count as activity. My first try set it only after a take-down, so `allow` gave an idle channel its place back |

**Tests.** `ManyChannels.OneThatIsAllowedAgainNeedsAFreePlace`, `.OneThatIsAllowedAgainHoldsNoPlaceUntilItIsSentTo` and `.OneThatWasEndedLongAgoNeedsAFreePlace` failed without the fix.

**Cost.** One more field in a channel's note, which older notes read as false. In a full cluster such a channel gets 403 like a new one.
