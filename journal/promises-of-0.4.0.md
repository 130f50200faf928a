# Where the guarantees said less than 0.4.0's

**The problem.** A comparison of the two releases' guarantees found four places that promised less. Three came from cures of a wrong answer or a leak. All that follows is reasoned, and nothing was measured.

## An end marker with several sources: restored, but for one case

`operator_ends` had become the default with several `sources`, because a backup that fails with a marker, while the main is down, ended the event for good. So no such event ended by itself, even if all its encoders ended well.

| Option | Verdict |
|---|---|
| Obey only the markers that push sends after exit code 0 | It leaves out encoders that upload themselves, and needs push to tell a clean exit from its own stop |
| Wait for every listed source | A slate that was never started would keep each event open |
| **Wait for every source that has sent during the event** | Chosen, as `all_sources_end` |

`operator_ends` is off again. What is left is the case itself: one source has died with no marker, and the other sends one. A backup that fails and one that ends well send the same bytes, so one rule must serve both.
The default keeps the event open, as a false end cannot be taken back. `all_sources_end = false` gives 0.4.0's rule. The tests are `AllSourcesEnd.*`.

0.6.0 [ends those events too](vouched-ends.md). The rest of this section is as it stood in 0.5.0.

Three narrower rules would end an event whose backup has died. Each was checked against that pair, and none was built.

| Rule | The false end that it brings back |
|---|---|
| A marker waits only for the sources before its own in `sources` | The main fails with a marker while the backup restarts. It is the same fault with the names swapped |
| Forget a source that has been silent for some minutes | An outage of the main that lasts longer, in which the backup then fails |
| Obey at once a marker that push sends after exit code 0 | ffmpeg exits with 0 when its feed drops, unless a script says otherwise, as the recipes do |

What could be mended is that nobody was told. `status` said only "stalled". It now names the sources whose marker has come and those whose has not, and the command.
It does so for `operator_ends` too. The test is `ChannelStatus.SaysWhyAnEndMarkerHasNotEndedTheEvent`.

## Push's marker waits for the exit: cannot be restored

0.4.0 passed a marker on after 3 s, or after a minute for a script, and listed both limits as wrong answers. An encoder that lives on after a true end and [one that is slow to fail](bugs/push-slow-failure-ended-event.md) look the same to push until the second exits.
Take two that send the same bytes and their marker at the same time. One exits with 1 after 5 s. 0.4.0's bound demands the end within 4 s of the other, and until then push has seen no difference.
So any time limit ends some event falsely, and only the operator can choose, with `--ends-at-marker`. An encoder that exits well still ends its event within the bound.

## A paid channel's lease of 5 minutes: cannot be restored

The lease is both how long replays outlast the origins, and how long a cut-off edge can miss a revocation. To the edge [the two are one state](bugs/revocation-is-outlived.md), so 30 minutes of the first are 30 minutes of the second.

An edge could keep the longer lease while it still hears shields that are stale too. But a region that is cut off with its shields looks just like that, so commands would have to name 30 minutes again. It was not built.
Nor does it help to ask every shield: the origins may be running, and cut off from all of them.
`lease = "30min"` gives 0.4.0's rule, and the changelog says so among the upgrade steps.

## A frozen machine: nothing was lost

0.4.0 assumed that monotonic clocks run, and listed the frozen machine that outlasts its lease as a known issue. It behaves as it did. The guarantees now say this at that assumption, and not as an exception to the lease.
