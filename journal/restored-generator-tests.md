# Restored tests of the generator, and what they find

A second reader (a model) found that the random broadcasts had been eased in five ways. Only tests changed here.
Those in `storm` and `ladders` have since been [traced](bugs/finds-of-fresh-seeds.md), and the slow stand-ins [pinned](bugs/last-stand-in-late.md).
`build/simulate_ingest NAMING/SETTING --seed N --explain .` shows one.

| What had been eased | Now |
|---|---|
| An appliance ran 40 seeds of faults and 20 of breaches | 100 of each |
| The hard seeds of a fixed number no longer ran under one | They do. Four of `reused_names` that ran in one form also run in the others: 24000044, 24000142, 24000149 and 24000173. Those four pass |
| A loss was excused from 1 s before a second start's birth | Only once a request of that start has come. No new finding |
| `ladders` ran only with a new number for each start | It runs with every naming |
| `rare_cues` had no short windows | It has them. See below |

## Open, where the contract is kept

All are pinned as `changes-at-once`.

| Broadcast | Seeds | Finding |
|---|---|---|
| `numbered/storm` | 61000205 | A wrong key, variants with two times under one number, a lost segment and a needless discontinuity |
| `numbered/storm` | 61000315 | Segments out of order, and a needless discontinuity |
| `new_names/ladders` | 5, 6 | A variant has a gap where the first has media. So it is in 5 of the first 40 seeds; the test plays 10 |
| `new_names/stall` | 65 | All tracks have a gap at one number |

## Open, where it is broken

These are pinned as `unseen-breaches`, in `tests/data/open-findings.txt`.

| Broadcast | Seeds | Finding |
|---|---|---|
| `new_names/intruder` | 42, 79 | A second encoder's segment is listed |
| `new_names/replacement` | 37 | A wrong key |
| `new_names/divergence` | 74, 86 | An untrue 200 |
| `fixed_number/ladders` | 4 | A variant has a gap where the first has media |

These 14 of `fixed_number` are pinned as `restart-unseen`, in `tests/packager/hard_seeds.h`.
They are regressions: their tests allowed no wrong answer before [inference was removed](ingest-no-inference.md).

| Setting and seed | Finding |
|---|---|
| `outage` 25000180, `proxy` 25000142 and 26000123, `stall` 24000076 | A wrong init segment |
| `late_close` 25000157, `takeovers` 24000012 | Two variants have two starts' segments under one number |
| `stall` 24000170 | Two starts are mixed with no discontinuity |
| `proxy` 24000135 | So they are, and out of order |
| `outage` 24000044 | Likewise, and the variants differ under one number |
| `outage` 24000122, `stall` 26000023 | Mixed, out of order, and an untrue 200 |
| `origin_restart` 24000143 | An untrue 200 |
| `storm` 26000023 | A wrong init segment, length and order, variants that differ, and an untrue 200 |
| `storm` 29000074 | Two variants have one time in different periods |

## Short windows in `rare_cues`

With them, 3 of 200 numbered seeds from 1000001 seemed to skip entries, and 12 seemed to get an untrue 200. The viewer looked every 5 s, and a backlog passed through the window between two looks.
It now looks after every step in this setting. That left 4, all of an untrue 200: a track's first step adds more than a window holds.
A 200 says that the segments are in the timeline, so the judge accepts it for subtitles that it finds there, ahead of a full window, at its first look at the track.
Of 500 seeds each of `numbered`, `push` and `new_names`, none then has a wrong listing, an untrue reply or a loss.
`flaw:slow-stand-in` is left in 1000373 and 1000481, and under `push` also in 1000311 and 1000461.

## Hand-written cases

An end marker at another origin than its last segment's once got 200, and now gets 202. Giving it 200 again was tried: that made an untrue 200 in `fixed_number/late_close` 5, and failed a test of `Ties`. So it stays.
