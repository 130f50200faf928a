# Start-over from disk

**Problem.** An edge served segments from `cache_dir` at 4.6 Gbit/s a core, and nginx, which checks nothing, at 18. Every byte must still be checked before the first is sent. The aim was 8.

A read filled a fresh buffer from the heap, copied it into fresh pages that can be lent to a socket, and hashed those. So each megabyte was zeroed twice, faulted in 4 KiB at a time once, and copied twice.

**The limit.** nginx's 0.4 ms a megabyte is the sending, which on loopback includes the receiver's side. A checked read adds the zeroing of its pages, one copy out of the page cache, and the check, at about 0.1 ms each:
0.7 ms, or 11 Gbit/s a core. SHA-256 alone takes 0.5 ms with the processor's instructions for it, so with it the limit is about 7.

## The options

| | Verdict |
|---|---|
| **Read straight into the pages that are sent** | Kept. Origins' live reads do so too |
| **After a file's first read, check a keyed fingerprint** | Kept. It is OpenSSL's GMAC of the digest and the bytes, with the length beside it |
| Take the fingerprint when the file is written | It would spare the first read its SHA-256, but charge every segment that is never read. Not built |
| Store it with the file | The key would have to be on the disk too, and files of earlier releases would need a second path. Not built |
| XXH3 | Quicker, but whoever can write to the disk could forge it |
| Several segments at once in ipsec-mb's SHA-256 | It pays only with many reads in flight, and makes each wait for the others. Not built |
| `sendfile` after the check | The file could change between the two |

The key is random, and neither it nor a tag leaves the process. So a file that is corrupt, old or swapped, even on purpose, passes by a chance of under 2^-100. The files and their names are as in 0.5.0, and after a restart each is hashed again.
The index takes 32 bytes more for each file.

[An earlier attempt](site-pool.md#figures) was reverted, as it cut lengths to 32 bits. The length is now compared first, and `Fingerprint.RefusesAFileThatHasGrownByTwoOrFourGibibytes` tests both of its cases.
That attempt also read through a small buffer, which was one copy more.

## Figures

`node bench/archive.mjs disk --hours 0.3`, in turns, on three cores of a busy Zen 5 virtual machine. Cells are Gbit/s a core in three passes, of which the first is each file's first read.

| | Before | After | nginx |
|---|---|---|---|
| 1 MB, first run | 4.4; 5.3; 5.0 | 8.2; 10.3; 8.8 | 18 to 25 |
| 1 MB, second run | 4.3; 4.7; 5.5 | 5.5; 6.9; 6.0 | 17 to 25 |
| `--tls 1` | 3.9; 4.0; 4.4 | 5.8; 5.8; 6.4 | 5.3 to 6.2 |
| `--cold 1` | 3.6; 3.1; 3.1 | 3.6; 4.5; 3.5 | 9 to 11 |
| `--hours 2 --bytes 100000`, broken off after two passes on a crowded disk | 2.1; 1.5 | 4.4; 2.0 | 4.6 to 6.7 |

Two more runs of the new program, under `perf`, ended with 7.2 and 6.3. So 8 was reached in one run of four. The machine had over three times as many busy threads as cores.
The two changes were not built apart. A first pass has the direct read alone, and pays for the fingerprint too.

## What stands in the way

In one profile of later reads, zeroing fresh pages took 10% of the edge's time, and in another 27%. The copy took 7 to 10%, the GMAC 16%, and the loop's thread, which sends, half.
Pages cannot be used again, as the kernel may still be sending from them. Over TLS nothing is lent, so they could be, if the sender marked those that it has lent. That was not built.
