# Shields filled their places for rewinds waiting for each other

**Found by:** an independent tester (a model) of the caches.

**How it showed.** 2,400 viewers sought cold segments. Two shields gave under 200 a second, where one gave 3,000.

**Cause.** A second keeper spent its eight places on asking the first, whose places waited for it in turn.

**Fix.** The top shield, the second keeper and the others each have a queue with places of its own. So the top shield's fetches wait for no place that another shield can hold up.

**Tests.** `RewindPlaces.*`.

**Cost.** A shield can have three times as many rewinds under way.

**Not confirmed on real processes.** The tester's case, with 72 edges, still stalled all viewers in its one run after the fix. That run had four shared cores under a load of over 70, and no control.
