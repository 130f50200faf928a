# A redirected newcomer was held until its player gave up

**Found by:** the check from outside.

**How it showed.** Outside seed 44104: a crowd of 260 for about 220 places. One newcomer was redirected after 0.5 s, heard nothing from the next edge for 2 s,
left, and was admitted by a third in 11 ms. Start-up's p99 was over 2 s in 3 of 12 runs with a crowd. CI's seed has a crowd too, so it could have failed.

**Cause.** Two waits, each with a clock of its own: up to 1.2 s for room at that edge, and then up to 1 s for a turn at another. By reading there was a third. The
wait of 6 s for places that fill slowly counted places at edges which the newcomer had passed, or whose scheme it could not use, so it was certain to end in a 503.

**Fix.** A redirected newcomer's turn ends at most 1.5 s after its request was read. It still takes its token, so no more are sent in a second than before. Nobody waits for
places that it cannot be sent to.

**Not done.** Refusing at 1.5 s, or whenever under 30 places are left. That would meet the guard on start-up by breaking the one on admission, and stock players
do not come back after a 503, while they wait 8 s or more for a master.

**Left, as `crowd-starts-slowly`.** Edges that admit r newcomers a second need n / r seconds for n. Beyond 2r at once, a newcomer is either late or refused, and late is better.
Each redirect can also add a wait.

**Tests.** `Redirecting.TheWaitsForRoomAndForATurnEndBeforeAPlayerGivesUp` measured 2.2 s before, and `Dispatching.NobodyWaitsForPlacesThatItCannotBeSentTo` got two waits.
`Turns.ACrowdThatFitsIsSentOnWithinTwoSeconds` is expected to fail. `simulate --pool` passes 1,500 seeds before and after.

**Cost.** Some redirects leave up to a second earlier than their turn.
