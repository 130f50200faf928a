# Commands and reports that misled an operator

Independent testers (models) found these by following the manual.

| Symptom | Cause | Fix |
|---|---|---|
| With `$TIDEWAVE_CONFIG` set, nine commands ignored `--config`, so `rotate` or `drain` hit the wrong cluster | CLI11 applies `envname()` to commands that were not called too, and siblings shared one variable | The environment only gives the initial value. No other option had a variable. The test takes its commands from the reference |
| `export`, a copy and `reload` put `init`'s certificate back | `export` never passed the operator's certificate on | It does, if an outside authority signed it |
| A chain with an expired intermediate was put in force | Only the first certificate's dates were read | The dates of its issuer count too |
| `status --check` passed while no newcomer could play | One severity, however many URLs failed | Critical when no edge with room is reached, with a metric and the alert `EdgesUnreachable` |
| `status` called files lost that two origins had | A fetch that timed out counted like "not here" | "Lost" needs both others' word. Otherwise it says that it cannot fetch them |

**Which hosts get the operator's certificate.** Giving it to all would break two working setups: origins that packagers call by a name which it lacks, and hosts with certificates of their own in `hosts/`.
So an origin gets it only if it is named, and `https.exported` records what `export` wrote, so that it replaces only that or `init`'s. A certificate that exists only on the host is still overwritten by a copy of the folder.

**Why not every date in the chain.** An expired cross-signature at a chain's end is sometimes served on purpose, and clients that trust the newer root ignore it. Since 0.6.0 `apply` refuses such a chain [unless it reaches a trusted root without that certificate](files-that-stop-viewers.md).
