# Expected failures that can fail

**The problem.** A review found that the tests of open bugs showed almost nothing. In C++ any failure inside the marked block satisfied the mark, so a rate
of 1% could become 100%, or the set-up could break, unseen. In JavaScript a pass was accepted too. Nineteen scenarios excused any publishing delay, even a minute.

## The form

| Option | Outcome |
|---|---|
| Keep the block, and match the text of its failure | Not built. It tells set-up from bug, but not a small miss from a large one |
| An ordinary test of today's value | Not built. It loses the demand, and a fix looks like a regression |
| One value, with what is wanted and the worst of today | Chosen. Nothing is caught, so a broken set-up fails as in any test |

Having to name a value found two tests that measured the machine:

- `packager-moves-late` did not show. Its upload took 838 to 867 ms in six runs, and the test asked for under 1 s. The bug is that so little is left, so it now wants 750 ms.
- `failover-handshakes` asked that 600 handshakes take under a second of whatever core it ran on. It now divides the cost of P-384 by that of X25519 in the same process: 6.3 to 8.7 in five pairs.

`many-narrow-shields` gave 155, 0, 480, 39, 260 and 604 stalls in six runs, so one run can judge neither bound. It plays at least six in `make test-long`. My first bound, that
some run has under 100 stalls, passed those six, but would have failed one time in eleven at that rate. It now fails when three runs have over 1,000.

Counting `lossy-relays` over all 300 seeds took 35 s, for 2 hits. `count_seeds` plays a fixed few for the upper bound, and goes on only until the first hit: 15 s.

## The scenarios' figures

Release 0.2.0, five runs of each (six of one), six at a time on five cores of a machine whose cores were all busy. The machine's own lag was 100 to 3,540 ms, with a median of 253.

| Scenario | Publish to fetched, ms | Other excused guards, ms |
|---|---|---|
| `halve-edge-link` | 804 to 1,056 |  |
| `halve-edge-processor` | 974 to 1,135 |  |
| `halve-site-link` | 1,065 to 1,327 |  |
| `halve-site-processor` | 1,276 to 2,453 |  |
| `home-links` | 774 to 1,027 | Segment wait 556 to 599 |
| `lowering` | 1,573 to 1,737 |  |
| `origin-links` | 868 to 911 | Upload 838 to 867 |
| `origin-stalls` | 737 to 836 | Upload 640 to 723 |
| `overload-core` | 1,011 to 1,125 |  |
| `overload-link` | 1,212 to 1,638 |  |
| `overload-link-tls` | 731 to 901 |  |
| `overload-processor` | 793 to 996 |  |
| `overload-processor-routers` | 669 to 794 |  |
| `share-greedy` | 809 to 880 | Segment wait 883 to 1,441, start-up 664 to 1,391 |
| `shield-links` | 1,458 to 2,417 |  |
| `shield-processors` | 1,081 to 1,465 |  |
| `site-uplink` | 1,802 to 2,170 |  |
| `slow-both` | 697 to 1,016 | Upload 446 to 681 |
| `slow-origin` | 691 to 901 | Upload 491 to 685 |

I first set the figures a few hundred ms above these runs, plus the lag that each run measures. **That was too tight:** the next run of `shield-processors`, beside a compiler,
took 2,269 ms with a lag of 222, against a figure of 1,900. Five runs say little of a tail. The four scenarios that have ever passed 2 s now get 3 s. The figures will miss a small
regression, but not a lost round of 2 s. Six of the nineteen missed no guard in the table's runs, and with more runs could perhaps lose their excuse.

A review called that an eased test, and the four have their first figures again. In two later runs of CI, three of them stayed under 1 s, and `site-uplink` under 1.4 s.

## Overload's rates

The allowances of `simulate_overload` had been fitted to seeds 1 to 200. I played each case on 150 to 1,000 seeds from 10,001, and `tests/sim/load/rates.cc` records the counts.

**Wrong guess:** that the allowances were too tight. All twenty lie above the measured rates. What fails other blocks is mostly the cases with *no* allowance. Ten of them miss now and then:

| Case | Misses | How |
|---|---|---|
| `delay-most-plays-on` | 5 of 600 | Stalls |
| `narrow-site-link` | 3 of 1,000 | One stall each |
| `ramp-link`, `halve-edge-link`, `halve-for-good-link`, `halve-some-lowerable` | 1 of 600 each | One stall |
| `cold-crowd-processor` | 3 of 600 | Too few play |
| `slow-readers`, `calm` | 2 and 1 of 600 | Refusals |
| `halving-is-noticed` | 2 of 600 | Not within a second |

At the usual sizes that is 1.7 misses a sweep, so about four blocks in five failed.

| Option | Outcome |
|---|---|
| Raise the allowances | It would allow more on the usual seeds |
| A binomial bound from the measured rate | A rate measured as 0 of 600 would allow nothing, and the table shows that such rates are not 0 |
| Fisher's exact test of the block against the record, at 1 in 100,000 | Chosen. It allows for chance in both samples. The old allowances still hold on the usual seeds |

The price is little power on a small block: a case that never missed in 600 may miss about four of 40 other seeds. Larger blocks are judged more finely. A fresh block of 40 from seed 500,001 passed, and all six
planted bugs of overload control are still caught. Where most seeds stall, the rate cannot grow much, so the mean number of stalls may at most double.
