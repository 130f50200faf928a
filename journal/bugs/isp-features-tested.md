# What a test of the ISP features found

An independent tester (a model) tried routing by ISP, ISP ceilings and the session log on real processes.

## Mended

| Fault | Cause | Now |
|---|---|---|
| An FRR export that was cut within its legend passed as a list with no networks, and one that was cut before a second table passed as whole | Only the end of the file was checked, and only within a table's rows | Every table must end before the next begins |
| An indented network after BIRD's or FRR's heading was skipped in silence | Indentation alone marked a further path | A line is skipped only if it also begins with no network |
| Two files with byte order marks, once joined, were refused for a line that looked right | Only the first mark was taken off | Each line's is |
| A crash lost session records, and counted none | Only the dead process knew of them | [The number is kept beside the log](../session-log.md#a-crash) |
| With a hung disk, a few reloads made the edge drop records at once, and not after five minutes | Each reload's trial of the file took a minute's place in the queue | The file is tried only when nothing waits |
| A reload cleared the warning of a full disk | The trial writes nothing, and so succeeded | Only records that are written clear it |

## Held

- **Promise 3.** Seventeen sessions of two ISPs, with HLS, low latency, rewind, start-over and DASH, asked three edges at random, from either ISP's address. One edge had no `asn_database`.
  For 80 s an ISP's and a site's ceiling changed at random, an edge and the shield restarted, and an edge was paused. In 4,599 playlists and 1,406 MPDs no entry, part or period changed.
- **Players.** hls.js with low latency and Shaka Player with DASH were lowered by an ISP's ceiling, and rose again.
- **Bytes.** 600 viewers on two edges that shared one file, through a reload and `tidewave restart`: the log and the clients both had 41,872 requests and 2,078,522,067 bytes. Whole replies were exact over HTTP/2 and the direct transport too, and for hls.js with low latency and Shaka Player with DASH.
- **Addresses.** IPv6, mapped and forwarded addresses got the right site, and a forged `X-Forwarded-For` did not.
- **The fuzzer** of networks files ran 81,753 inputs under ASan and UBSan with no find.

## Left as it is

- A client that reads slowly and then breaks a reply off is counted for what its own socket had taken. curl read 0.7 to 1.9 MB of 8 MB, and the log had 3.8 to 5.4 MB. That included the edge's own socket, which [is now left out](../session-log.md#bytes-that-add-up).
- If no viewer of an ISP gets a playlist between its first ceiling and the next segment, that one lower segment is not prefetched, as the ISP's playlists are watched only once they are served. All later ones were, also beside a site's ceiling.
