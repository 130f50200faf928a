# One edge of 2,000 crashed

**Found by:** a run at full count. While a lost region came back, the second relay of a cell in another region died of a segmentation fault. Its machine's
cores were full, and its log was silent. Nodes now print a backtrace, with glibc's `backtrace_symbols_fd`. A stack overflow still leaves none.

**One cause was found and removed. Nothing proves that it was this crash's.**

The resolver gave each lookup a thread, and detached it. `pthread_detach` in glibc 2.36 marks a thread as detached, and then reads its descriptor once more.
The descriptor lies in the thread's stack. If the caller is preempted between the two, the thread can end and give its stack to a cache of 40 MB. When five
more threads end, that stack is unmapped, and the caller faults as it resumes. That takes peers with host names, many lookups at once and a starved loop.
The run had shields on 15 named hosts, and an edge checks all shields when one is late. A cluster on one machine uses addresses, and looks nothing up.

**Fix.** A lookup's thread waits until `detach()` has returned. Joining it would make the loop wait for a thread that may be preempted.

| Tried, on a very busy machine | Result |
|---|---|
| Reading the client, the server, fills, replication and held requests for lifetimes and re-entrancy, which was the first guess | No fault found |
| Two rehearsals over TLS under AddressSanitizer, of 200 and 150 s, with shields and edges paused, starved and delayed, and shields restarted | No report. The first was too starved to stream properly. |
| The three AES-GCM routines, which the sanitizer cannot see into, with every buffer next to an unmapped page, up to 3,300 bytes | No fault |
| The old resolver alone, 40 names at a time, preempted only by the kernel | No crash in 3.7 million lookups |
| The same, paused for 0.3 ms at random instructions | No crash in 51 pauses at the right place |
| The same, paused for 50 ms whenever a timer finds it in `pthread_detach`, while other threads end: the test of 0f6781b8 | 9 of 10 runs crashed. Two further runs were traced, both to that read. |
| The test, with the fix | 0 of 30 |

The fourth row is the reason for doubt: the fault is rare even among lookups on starved cores.

Lookups have since [moved to c-ares](../addresses-and-names.md#c-ares-after-all), and have no thread.
