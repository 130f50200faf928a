# A restart with fewer `loops` reset the connections that waited

**Found by** two independent testers (models).

**How it showed.** `loops` went from 4 to 1 under `tidewave restart`. 6 of 219 new connections were reset, and in the other tester's case 25 of 1,071.

**Cause.** Each loop has its own listening socket, and Linux deals new connections among them. The new process closed the sockets that no loop had taken, which resets whatever waits in them.

**Fix.** Those sockets stay open, and every loop accepts from them (`surplus_listeners`). Both testers' cases now lose none.

| Option | Outcome, by reasoning |
|---|---|
| Accept what waits, and then close | Handshakes that are under way are still lost |
| Give each spare socket to one loop | From 4 loops to 3, one would get half of all viewers |
| `tcp_migrate_req`, or a BPF program that migrates | Needs a sysctl or a capability |

**Test.** `SharedPortTest.ARestartWithFewerLoopsAnswersEveryClientThatWaits`.

**Cost.** Until the ports next close, as at a drain or a plain start, a connection to a spare socket wakes every loop, and each round of accepting makes one more call for each spare socket.
