# Viewers who started over at different times stalled each other

**Found by:** an independent tester (a model).

**How it showed.** 2,500 viewers came to a two-hour event, each with a `start` of its own. From about 600 on their playlists took over a second, and a fifth to a third stalled. The edge admitted nearly all.

**Cause.** Each range has a text of its own, which is written and compressed again for every segment, in about 3 ms. That happens on a thread beside the loop, and admission measured only the loops.

**Fix.** Each loop multiplies how many such texts are asked for by how long one takes. From half of the writer's time on, newcomers with a `start` are sent elsewhere, or refused with the limit `archive`.
It goes by what is asked for, and not by the queue's delay as the tester proposed, because a queue forms only after too many have been admitted. A session counts for at most four texts in 2 s, so one that makes up ranges keeps nobody out.

Rounding each `start` to a segment would still leave 900 texts in half an hour. Building texts from shared compressed pages would raise the capacity, and is left for work on speed.

**Tests.** `StartOverCrowd.*`. In the first, 2,968 reloads were late before.

**Cost.** An edge takes only about 330 such viewers for each loop, where about 600 could play with no reserve. It also let [made-up ranges keep such newcomers out](made-up-ranges-keep-newcomers-out.md).
