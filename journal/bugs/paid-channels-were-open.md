# A misspelt table left a paid channel free, and tokens travelled in the clear

**Found by** two independent reviewers (models). `[channels.finall]` with `require_entry` passed every check, and `final` got the free defaults. And a new fleet's edges have no HTTPS, of which nothing said a word when a channel became paid.

## The misspelt table

No check can know which channels will come, so the choice is what a channel with no table gets.

| Option | Verdict |
|---|---|
| Refuse a file with a paid table unless `[channels]` sets `require_entry` | This was the plan. It refuses the manual's own examples of 0.5.0, and so nearly every paid fleet's file, even where all channels have tables. About 25 of our test files needed an edit. Most operators would answer it with `false`, which brings the leak back |
| Make such channels paid | Viewers get 403, and nothing tells the operator why |
| **Edges close such channels** | Chosen. It is what they already did for a name in another case: 503, and a critical problem in `status`. A file whose channels all have tables works unchanged |

`apply` refuses a file under which a channel that exists would close, and so does `restart` before an upgrade. **What it costs:** a free channel that is first pushed later is closed until it has a table. Its recording is kept.
An explicit `require_entry = false` under `[channels]` still leaves a misspelt channel free, as that is what it says.

## Tokens in the clear

A file with a paid channel is refused if some edge or router off loopback has neither HTTPS nor a sign of a proxy, and so is such a change through the API. That alone would miss a player that uses the plain port of an edge with HTTPS, so such a request gets 403.
Its token has leaked by then, but a link that never works does not stay in use. A session that began under HTTPS has only relative URLs.

A fleet on 127.0.0.x is exempt, as nothing crosses a network. The reviewer's script plays on such a fleet, and asks for HTTPS or a warning, so it no longer fits. The tests below use other addresses.

**Tests.** The last test of `safe-defaults.test.mjs`, which fails without the fix. `NoUpgradeBeginsThatWouldCloseAChannel`, `APaidChannelNeedsHttpsOrAProxyAtEveryEdgeThatIsNotOnLoopback` and `TakesNoAccessTokenThatCrossedANetworkInTheClear`.
Twelve tests of queues and crowds sent tokens in the clear, and failed. Their nodes now name a proxy, and their assertions are unchanged.
