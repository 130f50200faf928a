# One origin's hung disk stalled all who played the past

**Found by:** an independent tester (a model) of the caches.

**How it showed.** 600 viewers needed 300 cold segments a second, and got 190.

**Cause.** Each fetch waited 300 ms afresh for that origin, in one of eight places. The short patience with a source that has been overtaken, and silent since, applied only to caches.

**Fix.** It applies to origins too.

**Tests.** `FillerTest.RewindsDoNotEachWaitAfresh*`.

**Cost.** Until that origin is heard again, a rewind that it is asked for costs a second request after 5 ms.
