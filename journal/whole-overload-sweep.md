# CI plays the whole overload sweep

**The problem.** A review of the tests found that CI played 10 seeds of each case, while allowances were still a share of 40 or 200. So a case could fail on most of its ten seeds and pass.
Two cases that allow no stall had begun to stall on seeds that CI did not reach, and eleven recorded rates had been entered without being measured.

**What failed.** Scaling the allowances to ten seeds failed five cases that are no worse than recorded: one miss in ten is over any small share.

**The choice.** CI plays every case's own seeds, which took about a minute on 20 busy cores. The eleven rates are measured.

**Open bugs that it shows.** The first and last were [traced later](bugs/rated-full-edges-stall.md). Each got a test that is expected to fail on its seed, with its count of stalls.
The first two were at first given allowances, but a second reader (a model) pointed out that any seed could then have stalled any number of viewers.

| Case | Seed | Rate |
|---|---|---|
| `rated-stay-full-site` | 40 | A viewer stalls in 4 of 200 other seeds |
| `halve-uneven-site` | 119 | 1 of its 200 seeds |
| `rated-lose-edge` | 10015 | 1 of 200 seeds, with three stalls |
