# Capacity figures that are true, or say that they are unknown

**The problem.** A site that showed "spare 19" admitted 395 viewers, and two idle edges showed 3,400, 138 and 992 in turn. "There is room to lose…" rested on those figures.

**The cause.** *Spare* was the figure by which admission works. That only has to be right as the edge gets full. Below that, a processor's capacity is extrapolated from what is mostly overhead,
and a link of unknown rate or a quota that cannot be read does not show at all. A mean over half a minute had made the figure steadier, but no truer.

## How far off it was

In virtual time, one edge is filled to a random share between 0 and 80% of its capacity, asked for its spare places, and then filled by a ramp (`tests/sim/load/forecast_test.cc`). 60 seeds each.

| The real limit | Admission's figure is over 15% off | The edge now claims to know | Of those, over 15% off |
|---|---|---|---|
| `max_viewers` | 0 | 60 | 0 |
| A declared link | 5 | 30 | 4 |
| The processor | 16, by up to 3,400 times | 10 | 0 |
| A link of unknown rate | 60 | 0 | |
| A quota that cannot be read | 60 | 0 | |

The misses that are left are an edge's last few places, and are under 3% of all its places. No estimate can have 15% of a difference that tends to nothing.
With a sample of 100 viewers and not 200, one more seed was off by 6% of the places.

## A real core

One edge, with full-size segments over TLS on loopback, took a ramp of 58 viewers a second on a busy machine. It first refused at about 2,340 viewers, and ended with 2,580. One run.

| Viewers | 1,514 | 1,676 | 1,837 | 2,002 | 2,166 | 2,328 |
|---|---|---|---|---|---|---|
| Its places, as it reckoned | 2,050 | 2,157 | 2,296 | 2,377 | 2,411 | 2,391 |

The model's cost is linear, and had made me trust the figure from 70% on. On the real core *spare* was then 536, and 830 more got in before the first refusal. So places count from 80% on, and a processor's *spare* is only ever "at least".

## Options

| Option | Outcome |
|---|---|
| A longer mean | It was there already. It does nothing against a bias |
| Calibrate with a load of the edge's own at its start | Not built. Loopback overstates a real path up to fourteenfold |
| Remember the places at which the edge was last full | Not built. It would be wrong after a change of ladder or of the share of TLS, with nothing to show that |
| **Say "unknown" until a stated limit or the load itself shows the figure** | Chosen |

`max_viewers` is the operator's word, and is believed only while nothing speaks against it: a link that could not carry that many at the top rendition, or more than 1,000 viewers for a loop that has shown nothing yet.
`tidewave plan` must give an answer before the match, when nothing has been shown. So it does take `max_viewers`, and `link_rate` over `--bitrate`, at their word, and says for how many edges it did.

**Wrong guess:** that the idle estimate errs low, as batches make viewers cheaper, and so could be shown as "at least". With one viewer the model's edge reckoned on 1.3 million and admitted 391.
