# Three small faults of the commands

**Found by:** the review of release 5c03064.

**How it showed.** `rotate everything` without `admin.token` replaced the secrets of running nodes. `keepalived` named
`/usr/share` under any prefix. The settings page gave the wrong `format` for `init`.

**Cause.** The check for running nodes needed the token. The path and the number were fixed text.

**Fix.** The check needs no credential: whatever takes a connection counts. The path follows the program's own. The page says 4.

**Test.** `keys.test.mjs`: "sees running nodes". `safe-commands.test.mjs`: "keepalived's script".

**Cost.** None.
