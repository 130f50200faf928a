# An operator's end did not hold against a spooled run

- **Found by** a reading of the manual's promises.
- **How it showed.** A run that began during an outage, before `tidewave end`, delivered its first segments afterwards and began a new event.
- **Cause.** Late segments that come in order are just what a restart sends.
- **Fix.** Push says in `Tidewave-Age` how long it has had each upload, by a clock that never steps. A run whose first playlist is older than the end is refused. An encoder that sends directly, and has no such header, is still taken for a restart. Reading its number or dates as a time was rejected, as a slow clock would then bar a true restart.
- **Test.** `Spooling.AnOperatorsEndHoldsAgainstARunThatBeganBeforeItInAnOutage`.
