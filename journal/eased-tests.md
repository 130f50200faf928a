# Eased tests, narrowed promises and unsteady tests

What had been eased between releases 919eca0 and 5c03064, and how each stands now. Each row was checked against the code or the manual.
*Strict* is the old form or a stricter one. *Both* keeps the eased form, with the strict one as an expected failure of the known issue named.

## Tests

| # | Test | State | Evidence |
|---|---|---|---|
| C1 | Eleven deleted restart cases | Ten restored, two of them with [other expectations](bugs/restart-tests-deleted.md). One was wrong | `Backlogs.*`. `ARefusalThatNobodyWaitedForIsGivenAgain` demanded 200 for a playlist that lists a segment which was refused, and a 200 says that all are published |
| C2 | A window that is sent once more | Strict | `Copies.UploadsSentOnceMoreAreANoOp` |
| C3 | Facts that come again later | Both, `late-unnamed-run-gets-a-discontinuity` | `Copies.FactsThatComeAgain*` |
| C4 | Replies that may be any 2xx | Pinned, but for one in `restarts_test.cc`. Both where the reply is still 202, `unnamed-replies-in-doubt` | `Copies.ARewrittenSegmentGets200`, `ARestartMayGoToAnotherOriginAtOnce` |
| C5 | Rivals and proxies in the rough oracle | Strict | No setting may have a wrong broadcast |
| C6 | The rough oracle's losses and twins | **In part** | Each count has a ceiling, but 2% of prompt segments may go unlisted, and 70% of an unnamed run's behind a proxy |
| C7 | Allowances in `simulate_overload` | Both. Three allowances are gone and eight are lower. **Other blocks of seeds can still fail** | `EveryAllowance.HasAStrictForm` |
| C8 | Small `halve-site-processor` | The share is 0.59 again. It keeps 600 viewers, as 35 cost less than an idle edge | `scenarios/small/` |
| C9 | `site-uplink` | Strict | 0.5 at both sizes, and CI also plays 0.3 |
| C10 | Small `shield-links` | Strict | 0.5 at both sizes |
| C11 | Small `overload-processor` and `halve-site-spinner` | The first has the full size's crowd again. **The small spinner is still eased** | 5.4 times the audience comes in 4 s, and retries. The spinner's 35 viewers fill no core, and filling one takes thousands. The simulator's `halve-site-processor` stands in |
| C12 | `share-greedy` | Strict | A crowd of 100 |
| C13 | The rehearsal's packager | The old one was wrong | [Below](#the-rehearsals-packager) |
| C14 | The simulator's packager | **In part.** CI plays 1,000 more seeds with unnamed runs, but its packager still takes time to restart | `simulate --abrupt` restarts at once, and is not in CI. A repeated 409 passes, as a 2xx would be untrue |
| C15 | Relays on full links, and origin fetches | Strict for the relays. Both for the fetches, `slow-counts-as-faulty` | `FullLinks.EveryEdgeSaysSo*` |
| C16 | A cycle of relays, and the dispatcher's figures | Strict, for today's design | [Below](#cycles-and-the-dispatcher) |
| C17 | 28 tests of the pacer and of pressure | **In part.** 14 demands hold, 8 are expected failures, 4 were reversed on purpose and 2 are not restored | [Below](#the-pacer-and-pressure) |
| C18 | A lag's shadow | Strict | `tests/outside/lags.mjs`: a lag excuses a miss that it fell into, and no more than its length. Each of nine changes to that rule fails a test |
| C19 | `reserveIsKept`, `retriesAreShort` | Deadlines still, but excused only by a lag of 2 s or 1 s just before | Each has a spoilt record that fails |
| C20 | `faithful`, `admission` | The needless discontinuity is a check of its own, `late-unnamed-run-gets-a-discontinuity`. A 404 is allowed only until an event is listed | `lateRunsStayWhole`, `admission` |
| C21 | Thin links | 55% is tried, though not in CI. Above a ceiling the 4 s hold for what is listed in the segment's place | `THIN_LINKS`, `fourSeconds` |
| C22 | The outside check in CI | Strict | A second run is all beyond the promises, with cuts |
| C23 | Planted bugs | Strict | 2,000 seeds, as in CI's real run |
| C24 | ThreadSanitizer | Unchanged, with reason | The other folders' tests have one thread |
| C25 | `backup.test.mjs` | Unchanged, with reason | hls.js does the same on a file server |
| C26 | Void runs of the outside check | Strict | It fails if lags leave over half of a deadline's cases open, and else is a named skip |
| C27 | Void rehearsals | A named skip, once the promises have held | `scenarios.test.mjs` |
| C28 | The scenarios' guards | All are asserted. Both for the timed guards that some scenarios miss | [Figures](bugs/guards-not-asserted.md) |
| C29 | A loss or crash in a void rehearsal | Strict | `conclude` in `tools/rehearse/judge.cc` |
| C30 | Skips without root or IPv6 | Counted and named | `.ci/run`. The upgrades from earlier programs are always among them |

## Promises

| # | Narrowed | State |
|---|---|---|
| B1 | "Apart from the known faults" | The old words are back. The known issues are stated as bugs |
| B2 | One segment buffered, or two silent edges | No longer an assumption, but `too-little-buffered`. The outside check still excuses it |
| B3 | A packager's own lateness | The sentence is gone. "The packager delivers each segment in real time" is assumed, and the outside check excuses as much |
| B4 | Each node runs as one process | The old words are back: each origin |
| B5 | Exact only for named runs | **Still narrowed.** An unnamed run may be refused, and has known issues |
| B6 | "Keep their copies identical" | Gone. What is left is `diverged-copy-first` |
| B7 | What a 202 means | **Still narrowed.** It may mean "cannot be shown to be this run's", or "stands by" |
| B8 | A name always means the same bytes | Gone |
| B9 | Not under 55% of the bitrate | Gone. What is left is `narrow-uplink` |
| B10 | Rates of stalls | Out of the promises, and in the known issues |
| B11 | Refusals at two thirds of a core. A dead edge seems alive for two seconds | One second is back, but for `cut-off-router-guesses`. Newcomers stop at 70%, **not at three quarters** |
| B12 | Small edges notice lost processor time late | The sentence is gone |
| B13 | "Set `max_viewers` where the link is the limit" | **Still advised**, and `unknown-link` |
| B14 | One deadline for a segment and its playlist. `priority` | **Both still advised.** No origin can mend the first. Channels are limited to 256 |
| B15 | The target duration rises once | **Still so**, as `entry-over-target` |
| B16 | hls.js does not end on fMP4 after a restart | **Still so.** It is the player's fault |

## Tests that failed now and then

The runs here are few. They show no rate.

| Test | State |
|---|---|
| Small `lowering`, small `overload-link` | No stall in three runs each. `sudden-loss` and `unknown-link` are still open |
| Small `halve-site-processor` | **Not cured** with under a core for each run, where [mostly the audience falls behind](bugs/stalls-under-overload.md#the-third-attempt) |
| Small `overload-link-tls` | Unchanged. CI asserts a refusal and the promises, and not how many were admitted |
| Small `halve-edge-processor`, which was not on the list | [Four causes are fixed](bugs/moves-end-in-lowering.md). With a core for each run, 2 of 24 were still lowered |
| Chromium's start on fMP4 | [A cause that fits](bugs/chromium-cannot-start.md) is fixed |
| The old `playbin` | Unchanged. `playbin.js` still sets `connection-speed` |
| `backup.test.mjs` | As C25 |
| `outside.test.mjs` | As C18 and C26 |
| The simulators' fixed seeds | **Still so.** Other seeds can meet known issues |

## The rehearsal's packager

It gave an origin 600 ms for each request, and now gives it 600 ms for a segment and its playlist together. The old form measured the packager's patience and not the origins:
if one wakes for the segment and not for the playlist, it takes 1.15 s although the other two answer in no time at all.
`PackagerTest.WaitsOnlyOnceForAnOriginThatWakes*` plays that against such ideal origins, and fails with the old form.

The new form could hide a sound origin that needs over 600 ms, by leaving it. The simulator's packager waits 1.2 s and the outside check judges each reply, and both demand 1 s of a sound origin.

## The pacer and pressure

The old tests called code that is gone, so each demand is put to today's, with its old figure. Names in lower case are cases of `simulate_overload`.

| Demands | State | Tests |
|---|---|---|
| A busy link with a short queue and no silence; order of need; all go when it is no longer tight; little is added to a queue | 4 hold | `Pacing.*`, `Link.GetsNothingMore*` |
| Random delays, mixed links and 5,000 slow clients do no harm; a link is learnt and forgotten | 4 hold | `delay-at-random`, `mixed-links`, `flood-of-slow-clients`, `link-is-forgotten` |
| A loop that is behind refuses, and keeps a reserve; so does a spent quota; a pause or a small audience teaches nothing; a lull adds no room; a stopped loop lowers nothing | 6 hold | `Control.*`, `stutter` |
| A ceiling within 1 s of a halving, also after a rush | 2 fail in 7 and 3 of 40 seeds, as `sudden-loss` | `halving-is-answered`, `answered-after-a-rush` |
| A delay for a fifth, most or all holds no segment for long | 3 fail, as `delay-looks-like-a-full-link` | `delay-a-fifth`, `delay-most`, `delay-all` |
| Some viewers turning slow is no congestion | 1 fails, as `slow-provider` | `throttled-provider` |
| A processor's limit is kept for a minute while stops go on, and forgotten 11 s after they end | 2 fail, as it lasts 20 s either way | `Control.TheRoomThatStopsHaveShown*` |
| A spent quota or a stopped loop refuses only once requests wait; admission returns after one quiet round; every edge of a lowered site paces | 4 reversed, by the reserve of 30% and [by measurement](controller.md#a-second-look) | |
| A late loop's verdicts on its link count for less; a later reply does not count against an earlier one | **2 not restored.** Deliveries are now timed by the kernel | |

## Cycles and the dispatcher

The old test made two relays ask each other, through a call that is gone. Edges now ask only those ahead of them, and
`Cell.EdgesStandInOneOrderWhateverTheirListsSay` shows that 200 lists which disagree make no cycle. One kind is left: a relay that hands over asks an edge behind it. That ends when
the other edge hears of the handover, and without that step two tests in `node_faults_test.cc` fail. Forced without the handover's signal, the cycle does not end by itself in 20 s, so that signal is its only guard.

The flood is 3 s again, and passes. The 900 newcomers are back too, over one second, since a crowd is let in gradually on purpose. They are dealt in the old proportion where free places alone
count, and otherwise exactly by the cap on a site's share.

## The changes between 35fdfe4d and b94c155a

A second reader (a model) compared these with their old forms.

| Change | Verdict |
|---|---|
| The wait in `isp-routing.test.mjs` | **Eased, and restored.** It waited for the very redirect that it then asserted, so any number of wrong ones passed. It now waits until the edge offers that site as a backup, and the first ten redirects must go there. That passed 30 times of 30 |
| `with_timestamp` | As strict. Of 13.6 million slots whose timestamps run on, it judges 34 more and 10 fewer. For those 10 the old check took the clip's end from a tag before its beginning |
| `SecondRestart` | Stricter: it gained a limit of six round trips and 100 ms |
| `NodesThatAreCutOffInTurn` | The old test is kept whole with `set_aside_after = "0s"`. With the default, the next cut waits up to 1 s for the returned origin. That is weaker because [the product is](set-aside.md), which the guarantees say and another test pins |
| The pins of `holes-close-together` | Stricter: each seed has its symptom, where any one of three had to fail. A further fault on a pinned seed would still pass |
| `paxos_fixture.h` | The same steps and assertions. The new ones are only for seats |
| `sim/faults.cc`, `tally.cc` | Functions moved and a table was formatted. No fault or figure is gone |
| `edge/status_test.cc` | Deleted with `SteadyPlaces`. `known_places_test.cc` demands the same of a busy edge, and that an idle one's guesses are not shown at all |
| `planted/bugs.cmake` | No bug is gone. Two texts follow the code, and plant the same faults |

These older allowances remain:

- CI lets 16 scenarios be skipped when every promise held, and a measured pause of the machine is as long as a guard's miss, or the audience ran late. Without that, one pause would fail CI by chance.
- [Seed 119](link-estimate.md#seed-119-of-halve-uneven-site) of `halve-uneven-site` may have its one stall.
- The random packager's judge excuses losses after a second start under a fixed number, which closes the run.
- `players.test.mjs` turns Shaka Player's adaptation off before the end. The player's fault has its own pin.

The timeline's invariants are checked by the simulator and by random broadcasts, in `tests/support/timeline_invariants.h`. They are not assertions in `edit.cc`: those stay on in a release, and one that failed on a committed entry would stop every node, at each start.
With a slot's time set back on purpose, the simulator failed on 4 seeds of 4.
