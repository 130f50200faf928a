# The session log is summed in memory, and written once a minute

## The problem

The access log has two lines for each viewer and segment, sixty a minute. Its numbers are strings, it lacks ISP, country, device and CMCD, and it shares a queue of 2,048 lines with the node's own messages. Nobody could bill by it.

## Options

| Option | Verdict |
|---|---|
| Add fields to the access log, and sum elsewhere | Sixty times the lines, formatted on the viewers' loops |
| POST records to a collector | A queue, retries, credentials and a protocol, all of which log shippers have |
| A table for each loop, merged at the minute's end | No lock, but a session's connections reach several loops, and a minute could close only when all had reported |
| One table in 64 shards, and a thread that formats and writes | Chosen. A request takes one lock that is seldom contended, and only while the log is on |

The writer is a thread of its own, and not one of the node's workers, since a hung disk would keep a worker from other jobs and the process from ending. It is detached, and a stopping edge waits 2 s for it.

## Bytes that add up

Counting a body when it is given to the server is exact until a client breaks it off, as players do when they step down. So a reply carries a receipt, which is one integer, and the server hands it back with the bytes that never left the process.
With a segment of 15 MB that is broken off at its head, the test then counts less than half of it, on HTTP/1.1 and on HTTP/2.

- **What the kernel still held was counted at first,** since a closed connection can go on delivering. That was up to 4 MB too much for each break, and a segment that fitted into the socket always counted whole.
  Now a connection remembers where each body lies in its output (`src/net/http/sent_bodies.h`), and takes back what is unacknowledged at a reset, a timeout or HTTP/2's `RST_STREAM`.
  After a client's FIN it stays open until a reset or the last acknowledgement tells whether the client has gone. It asks the kernel once in eight replies, to forget those that have arrived, and only while the log is on.
- **What no edge can know** is how much of the acknowledged bytes the player read. A client that reads all and one that reads none of its socket's buffer send the same packets, apart from their windows, which the client's kernel sizes as it likes.
  Without TLS the count is the acknowledged bytes exactly. With TLS it is short by the records' overhead on the lost part, about 0.14% of that.

  A client with a socket buffer of 128 KB read about 0.7 MB of a segment of 3 MB from a real edge, and closed. One run each, without the session's playlists:

  | Reached the client's machine; in the log | Plain | TLS |
  |---|---|---|
  | Before | 847,481; 2,139,871 | 751,775; 2,391,709 |
  | Now | 788,469; 788,469 | 708,001; 705,757 |
  | Now, with the direct transport | 855,231; 855,231 | 792,627; 792,451 |

- **Not chosen: counting when the last byte leaves.** That needs a hook on every write, also with the log off.
- A minute stays open for 10 s after its end, so that a cut can be taken off the record that counted it. A negative record in the next minute would add up too, but would surprise whoever reads it.

## A full disk

A failed write drops its minute, and a half line is cut off the file. Keeping the records for a retry would lose less in a short outage, but an operator would hear of the loss only when memory ran out.

## A crash

A crash loses the minutes that are still in memory. Writing them out every few seconds would multiply the formatting, and the reader would have to tell a draft from a record.
So only their number is kept, in a hidden file that the writer's thread overwrites once a second, and the next process adds it to the dropped records. It is not synced, so after a loss of power it can be older.

## What it costs

`bench/session-log.mjs` times an edge's cheapest request, a playlist's reload with CMCD, on one core of a busy machine, with 1,000 sessions. Six rounds of each, in two turns:

| | Microseconds a request |
|---|---|
| Off | 12.0 to 13.1 |
| On | 13.6 to 18.3, with a median of 14.3 |

So a viewer, who asks once a second, costs about 2 microseconds a second more. With the log off, a profile of those rounds has no sample in its code: what is left is a test of one flag, and a few empty fields.
The program from before the change was not timed beside it. A first try at that ran out of time, as the script joined its sessions one by one, and each master waits for its proof.
