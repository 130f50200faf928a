# Shields filled their places for rewinds waiting for each other

**Found by:** an independent tester (a model) of the caches.

**How it showed.** 2,400 viewers sought cold segments. Two shields gave under 200 a second, where one gave 3,000.

**Cause.** A second keeper spent its eight places on asking the first, whose places waited for it in turn.

**Fix.** The top shield, the second keeper and the others each have a queue with places of its own. So the top shield's fetches wait for no place that another shield can hold up.

**Tests.** `RewindPlaces.*`.

**Cost.** A shield can have three times as many rewinds under way.

**On real processes,** a script stood in for the edges. Its 576 callers asked two shields for 6,000 cold segments, and asked the other shield too after 300 ms.
In two runs each, 0.3.0 gave 130 to 140 a second, and the fixed shields 2,500 to 2,700. In one run each, three shields gave 2,500, and one alone 4,600.

**The case with real edges has no verdict.** The tester's case, with 72 edges, still stalled all viewers in its one run after the fix. That run had four shared cores under a load of over 70, and no control.
So did a second run, on three such cores, whose control with one shield did not finish.
