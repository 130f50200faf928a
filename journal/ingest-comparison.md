# The old and the new ingest engine, under one generator

The engine of 0.2.0 had three random packagers, each with its own oracle. Its rules had been fitted to their seeds, and the oracles excused
what those rules could not tell. A model of the [new design](ingest-contract.md) did worse for reused names, but on another packager. Nobody could say which was better.

**The new engine loses far fewer segments, and is wrong less often in all. It is not better in every setting, and numbered runs are not yet free of faults.**
Both of those had been conditions of the switch, which was made without them.

## The generator and the oracle

`tests/packager` makes a broadcast in three steps: encoders cut media, packagers write files and playlists, and a network delivers them. A seed picks one of seven
packagers' manners and some of 52 features, for each of five namings and 29 settings. The oracle reads replies, viewers' playlists and the timeline, and no notes, so the same
source builds against both engines. It counts wrong listings, untrue replies, lost segments (those that came whole and in time) and flaws, such as a needless discontinuity.

| Choice | Instead of | Why |
|---|---|---|
| No allowances. A broadcast is labelled with the clause that it broke. | Excusing what no receiver can tell | An excuse is a rule of one engine, and would favour it. |
| All requests are drawn beforehand. | A packager that reacts to replies | Both engines get the very same requests. `simulate` and `push_test` have packagers that react. |
| Each feature has its own dice. | One stream of random numbers | A failure can be shrunk to the few features that it needs. |
| CI names each open seed. | A bound on each total, which was tried first | A new failure could hide behind a fixed one. |

The oracle was first tried on the old engine, with 100 numbered seeds of each setting. Where the old suites covered the setting and the contract was kept, it found no wrong listing but by its own mistakes. It catches 12 planted bugs.
Four first tries at planting did not show, as other code made up for them.

Its own mistakes were these. It expected an IV where `SAMPLE-AES` in fMP4 has none, stopped following a lowered playlist when its ceiling expired, and replayed ads past `retention`.
Where two runs make the same bytes it must work out which one an entry is, and its first two rules for that each blamed a right listing.

## Old against new

Seeds from 5,000,001: 300 of each setting with crashes and 50 of each other. They were fresh at the switch, when reused names gave 36 wrong broadcasts and new names 34. Later fixes for `read_back` were made from them. Each cell is old → new.
Old is 29bffa2, and new is fe0229b. Wrong and untrue count broadcasts, and lost counts segments.

| Naming | Contract | Broadcasts | Wrong | Untrue | Lost |
|---|---|---|---|---|---|
| `numbered` | kept | 3,974 | 9 → 2 | 40 → 3 | 27 → 1 |
| `push` | kept | 3,883 | 0 → 1 | 1 → 1 | 2 → 0 |
| `new_names` | kept | 3,641 | 24 → 18 | 53 → 46 | 9,545 → 69 |
| `reused_names` | kept | 3,162 | 22 → 18 | 40 → 31 | 447 → 60 |
| `fixed_number` | kept | 3,200 | 239 → 59 | 192 → 71 | 1,505 → 211 |
| `numbered` | broken | 426 | 66 → 36 | 159 → 146 | 1,751 → 647 |
| `push` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |
| `new_names` | broken | 1,059 | 57 → 36 | 110 → 154 | 3,202 → 250 |
| `reused_names` | broken | 1,538 | 118 → 97 | 136 → 258 | 9,231 → 5,964 |
| `fixed_number` | broken | 1,500 | 387 → 149 | 321 → 272 | 2,987 → 6,078 |

These are the settings in which the new engine is wrong more often, or loses more from an encoder that keeps the contract. Differences of one or two are within chance.

| Setting | Contract | Broadcasts | Wrong | Untrue | Lost |
|---|---|---|---|---|---|
| `numbered/outage` | kept | 300 | 0 → 1 | 0 → 2 | 0 → 0 |
| `numbered/takeovers` | kept | 300 | 0 → 0 | 0 → 0 | 0 → 1 |
| `push/storm` | kept | 300 | 0 → 1 | 0 → 0 | 0 → 0 |
| `new_names/read_back` | kept | 300 | 0 → 5 | 0 → 0 | 2 → 2 |
| `new_names/frozen` | kept | 247 | 0 → 1 | 0 → 2 | 436 → 2 |
| `new_names/proxy` | kept | 237 | 0 → 5 | 0 → 15 | 5,381 → 13 |
| `reused_names/read_back` | kept | 300 | 4 → 5 | 0 → 2 | 7 → 2 |
| `reused_names/frozen` | kept | 247 | 0 → 2 | 0 → 3 | 23 → 5 |
| `reused_names/bad_link` | kept | 243 | 0 → 2 | 0 → 2 | 40 → 1 |
| `reused_names/origin_restart` | kept | 242 | 0 → 0 | 0 → 2 | 26 → 30 |
| `reused_names/late_close` | kept | 262 | 0 → 2 | 1 → 1 | 52 → 5 |
| `reused_names/takeovers` | kept | 234 | 1 → 2 | 0 → 4 | 4 → 9 |
| `numbered/divergence` | broken | 259 | 1 → 7 | 132 → 123 | 0 → 44 |
| `new_names/proxy` | broken | 63 | 0 → 4 | 1 → 7 | 1,435 → 15 |
| `new_names/divergence` | broken | 259 | 3 → 8 | 85 → 127 | 326 → 44 |
| `reused_names/stall` | broken | 98 | 0 → 5 | 0 → 12 | 10 → 9 |
| `reused_names/outage` | broken | 66 | 0 → 1 | 0 → 5 | 1 → 12 |
| `reused_names/origin_restart` | broken | 58 | 0 → 1 | 0 → 1 | 28 → 26 |
| `reused_names/late_close` | broken | 38 | 0 → 1 | 0 → 1 | 4 → 1 |
| `reused_names/proxy` | broken | 300 | 0 → 3 | 0 → 28 | 6,845 → 5,153 |
| `reused_names/storm` | broken | 64 | 9 → 16 | 4 → 1 | 28 → 21 |
| `reused_names/divergence` | broken | 259 | 3 → 8 | 91 → 126 | 43 → 44 |
| `numbered/own_numbers` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |
| `push/own_numbers` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |
| `new_names/own_numbers` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |
| `reused_names/own_numbers` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |
| `fixed_number/own_numbers` | broken | 17 | 0 → 1 | 0 → 0 | 0 → 0 |

## What the comparison found

The first run of the new engine, on numbered runs, was wrong in up to 4% of a setting's broadcasts. Causes, by weight:

- ffmpeg's `dash` muxer sends its last playlist again. Copies of that, or of an end marker, passed for a restart, and a whole run was listed twice.
- A run whose first entry never came kept the walker stepping for ever. Erratic packagers found a second such loop.
- Uploads were chosen by when they came, and not by when they were sent, so a dead process's held file was bound.
- A restart's playlist that overtook its file got 200 from the last run's record.
- A held playlist of an ended run began a new event.
- In both engines, expiry could move a playlist's first number back, inside a long run of gaps.

The seeds of those that are fixed are in `packager_test.cc`. On seeds 1 to 200, which the fixes were made from, reused names that kept the contract were at first wrong in 46 broadcasts, against 29 for the old engine.
The wrong guess was that a contract would make sending times needless: the fixes for those had to use them again.

Two faults were found only with real clusters: a second encoder that starts 0.7 s after the first, and a run that dies between its renditions' first playlists.
The generator's second encoder had always come 15 s late. It now also comes at once.

## Numbered runs and `tidewave push`

100,048 broadcasts that kept the contract, from seed 7,000,001, on 1986b60. That was before `push` vouched for its numbers, and before the fix for stale takeovers.

| Naming | Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|---|
| Numbered | 51,099 | 23 | 28 | 31 of 3,756,824 |
| Push | 48,949 | 18 | 37 | 28 of 3,555,933 |

The wrong ones were mostly a takeover by stale media (12), a rendition in another period than its video (16 findings), and a time listed twice (7). The untrue ones were
mostly a refusal's words: "too late" of a published segment (27), or "another encoder" where there was only one (28).

On fe0229b, from seed 1,000,001, 4 of 11,882 numbered broadcasts were wrong and 2 untrue, and 1 of 11,382 by `push` was wrong and none untrue.
`make test-long` plays those, and now demands that none fails.

[The causes in the walker](ingest-placement.md#the-tail-renditions-that-are-out-of-step) were then removed. Each row below has seeds that no fix had yet been made from. The first leaves out seven mild settings.

| Version | First seed | Broadcasts | Wrong | Untrue | Segments lost |
|---|---|---|---|---|---|
| 5f69e63 | 7,000,001 | 106,628 | 38 | 46 | 88 of 6,999,259 |
| With the walker's fixes, before the binder's of d2664d2 | 11,000,001 | 83,273 | 11 | 9 | 55 of 6,223,556 |
| With about half of [the second pass](ingest-placement.md#a-second-pass) | 13,000,701 | 72,071 | 7 | 1 | 34 of 5,311,235 |
| b92aec1, which has all of it but the last fix for takeovers | 19,000,001 | 15,187 | 0 | 1 | 8 of 1,150,873 |

**The aim of none in 100,000 was missed.** The last sweep is too small to show a lower rate, and each larger one has found new cases. Of the 7 wrong broadcasts, 5 are fixed, and the untrue one was the oracle's mistake.
The four wrong or untrue seeds that were left, and two unexplained losses, [were fixed later](ingest-numbered-runs.md).

Most lost segments that were traced are of the [kinds that cannot be known](ingest-placement.md#what-cannot-be-known).
The oracle checks each 200 and 202 against every segment that the playlist lists, so a lost segment whose reply promised publishing would count as untrue. In the last two sweeps none did.

## Real packagers and old repros

The commands of 21 recorded cases were run again with ffmpeg 5.1, ffmpeg 9 and Shaka Packager, and their requests replayed in real time to three origins, with and without a number.
On b10987c, 74 of the 84 replays were listed whole, each segment once and with its own init segment. Of the rest:

- 4 never upload their key, and get 412, as from 0.2.0.
- 4 list bare names for files in a subfolder. 0.2.0 guessed those, and the contract does not. In their 5 s they got only 202.
- 2 end before they restart, which makes two events, as in 0.2.0. Only the second was checked.

Of 54 repros of bugs that 0.2.0 had fixed, 51 held on an early build, one no longer fits any build, and two showed faults in dates and in Chromium's audio, which a later build did not have.
On b10987c, 45 of the 46 that were run again held. The other replaces a key in place 20 ms after each segment, which is now refused, but one segment was first listed with the next key.

## Seeds that CI lists as open

`tests/data/open-findings.txt` is less strict than the old sweeps, which demanded no wrong listing of a milder packager, with allowances.
Where the contract was kept, it has no wrong, untrue or lost seed for numbered runs or `push`, and four flaws. For the other namings it has 14 wrong seeds, 19 untrue, 27 lost and 44 flawed.
Since it was first written, 11 entries have left. One was added: `reused_names/hidden_proxy`, seed 95, an untrue reply to an encoder that breaks clause 3.
