# Traffic secrets of closed TLS connections stayed in memory

**Found by:** the review of release 5c03064.

**How it showed.** After 50 connections had closed, the TLS 1.3 secrets of 18 were still in an edge's memory ([TLS records](../tls-records.md)).

**Cause.** OpenSSL 3.0 frees a connection without wiping them.

**Fix.** OpenSSL gets allocation functions that wipe whatever it frees or moves. It takes them only before its first allocation, so they
are set before any other initialiser runs.

**Test.** `StolenHost.FindsNothingInTheMemoryThatOpenSslHasFreed` reads the freed bytes back. The search of a whole edge's memory was not repeated.

**Cost.** Clearing a handshake's allocations once more. It was not measured.
