# A named run that began again and changed origin replayed its last life

**Found by:** a tester of packagers and players.

**How it showed.** A packager with a fixed URL restarted, numbered from 0, and sent to any origin. Viewers got the last life's segments again, mixed with the new ones and with the wrong key and
init segment, and most playlists got 409. After a life of over 10 minutes, a restart at another origin was not listed at all.

**Cause.** Each route was judged apart. Only a route whose own playlists had gone further could begin the run again, so at any other the new life became a copy that differs, for that route alone.
At the next origin it began once more. There a name meant the route's last file, which was the last life's.

**Fix.** In `named.cc`. A playlist that goes back with new uploads, in a run with one copy, begins the run again for all routes. If its route has not had those numbers it may be a second encoder's,
so it waits until the first is overdue. If the first goes on, it is a copy that differs, as before.

The wait let the second encoder's init segment pass for a replacement, so a route that waits gives none. An encoder that was only cut off would have been mixed with the new life when it came back.
It is known by its route and by numbers that only it can have reached, and becomes a copy that differs, with its own init segment.

The new tests found two more. A copy that had lost the new life's init segment put the old one back for good. And a file that the last life never listed got the new life's playlist a 409.

**Test.** `Routes.*` plays up to three lives in four ways, from one address or many, and demands the exact listing and no refusal. Five of its eight settings failed before, and four of the six `NumbersBeginAgain.*`.

**Cost.** The first playlist of a restart at another origin waits until a target duration and 0.8 s after the last segment, and 3.5 s at most. So does a second encoder's first refusal.

**What is left.** A restart at another origin that lists its first segment over 3.5 s before the last life is overdue still becomes a copy that differs. That takes long segments, and a first one that is short
or made faster than real time. Until then its requests are those of a second encoder.

Restarts among crash loops and requests that overtake each other are in [a file of their own](restarts-under-one-run.md).
