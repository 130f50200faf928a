# A restore could not tell when a rule was given

**Found by** an independent tester (a model) of the operator's tools, partly by reading.

**How it showed.** After [two](restore-undoes-denials.md) [fixes](restore-takes-the-wrong-rules.md), `restore` still:

- brought taken-down segments back, if `allow` and an idle hour had followed the take-down;
- undid a later `allow`, `revoke --lift` or end of a blackout, without a word;
- repeated an old disk's revocations and blackouts, long since lifted;
- on a fleet, exited with 0 after reading one journal, and told the operator to empty the other two.

**Cause.** It inferred a rule's age from its journal's, and read take-downs from a note that is forgotten.

**Fix.** The ledger dates each rule (`src/ingest/ledger/rule_dates.h`), and a restore carries the dates along. A take-down's date is kept for good.

- A history that goes on from the backup has the last word on every rule, lifts included. No clocks are compared.
- Of any other history, only rules that are dated after the backup count. Every journal is read, so an old disk that ran last hides nothing.
- A rule is on two origins. So on a fleet `restore` changes nothing until it is given `--rules-from` or `--undo-rules`.

| Option | Outcome, by reasoning |
|---|---|
| Positions since the fork | Revocations and blackouts have none, and a restore gives the rules that it keeps new ones |
| The upload clock | Origins that began afresh have another |
| The wall clock | Chosen. It matters only between histories |
| Keep the note of every channel that was ever taken down | Mends only the first point |

**Cost.** One small note for each blackout, and each channel that ever had stored settings or was taken down. A fleet's restore needs one more option.

**Limits.** Revocations shared one date, and lifts had none, [until level 3](restore-drops-lifts.md). Rules from 0.3.0 have no date, so they count only in a history that goes on from the backup, or [has the rules of one](second-restore-after-an-upgrade.md).

**Tests.** `RulesAtARestore.*`, and "on a fleet, a restore asks for the other origins' rules" in `tests/end_to_end/restore.test.mjs`.
