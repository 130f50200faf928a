# A stand-in showed the wrong moment of the match

**Found by:** the review of release 5c03064.

**How it showed.** A variant joined 8 s into the event, numbered from 0, and lost a segment. Its viewers played seconds 14, 16, 10 and 20. Lowering paired the
same numbers.

**Cause.** In a run's first 30 s any newcomer was taken for a rendition that lags. Dates were never looked at.

**Fix.** Dates decide. A dated variant of a named run is renumbered to its ladder's rows, so it gets stand-ins and is lowered. An undated one that may have
begun late is never spliced. The test also found that when the leading variant lost an upload, one that lagged lost the same segment: the row is now kept for
it. See [lining renditions up](../lining-up.md).

**Test.** `LateVariant.*`, for joins from 2 s to 60 s, with dates and without. It failed without the fix.

**Cost.** An undated variant that really lags by a segment or more from its start gets gaps instead of stand-ins, and is not lowered. In format 3 such a
variant can still be lowered wrongly, as older nodes must list the same.
