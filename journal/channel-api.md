# Channels' settings by HTTP

**The problem.** A service with dozens of matches a week had to edit, copy and reload `cluster.toml` for each. `POST /channels` gave 405.

The settings travel in the timeline, as JSON that it does not read. The checks, the effective values and the OpenAPI schema all come from the `describe()` that reads the file, so a new setting needs no line here.
The options that lost were reasoned about, and not built.

| Which wins | Result |
|---|---|
| The API, always | An operator's edit and reload would do nothing, and a leaked key could open any channel |
| The later change | Files reach hosts at different times, so nodes would disagree |
| A channel belongs wholly to one | The operator could not pin `require_entry` and leave the windows to a scheduler |
| **By setting: the channel's table, the API, `[channels]`** | Chosen. A request that would have no effect gets 409 |

A change names the version that it replaces, so patches at three origins at once lose nothing. Requests wait for a round, which first commits an empty entry. Without that, a test reads stale settings at a lagging origin.
Rounds are 100 ms apart, since every entry goes to every edge.

## A paid channel must never be free

My first plan was to let each process poll for changes, as it does for membership. A restarted edge would then have served a paid channel to anybody for 250 ms. So the settings reach the workers before the timeline that has them.

That was not enough. A request that comes before an edge's first timeline is checked by the file alone, and then waits. A test showed such requests not being refused. They are now checked again when they wake.
The other way round, a 403 by the file alone would end a good player, so until its first timeline such an edge gives 503.

A trial with curl showed that `largest_body()` limits only chunked bodies. The handler now checks the size too.

## Figures

`bench/join.mjs`, on two cores at a machine load of 40. One run, with 40 changes in each row.

| Other channels with settings | From the request until an edge obeys: median, slowest |
|---|---|
| 0 | 120, 142 ms |
| 1,999 | 158, 193 ms |

Storing those 1,999 took 3.2 s, with 200 requests at a time. The round's 100 ms is most of the delay.
