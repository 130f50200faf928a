# A restart lost its first segments when its first playlist had to be sent again

**Found by:** the check from outside.

**Open, with no known cause and no test.**

**How it shows.** Second recorder, seed 46020, on 8070ae9, three times in one run. An unnamed fMP4 packager with dates sends each request to any origin, and restarts after 2 s.
A rendition's init segment gets 200 at one origin, and its first segment 200 at another 10 to 20 ms later. Its first playlist goes to the third, which is cut off. The playlist is sent again 1.1 s later, is held, and gets
412: nothing shows which upload of the init segment is this run's. That rendition's first segment or two are never listed. The other renditions, whose init segments came in the same millisecond, are published.

**Tried, in virtual time on dd5f546.** All three published everything.

- Two renditions, one of them 1.1 s late with its playlist.
- A third, whose init segment and first segment are as late, since that might look like the next process.
- The record's first 21 s of requests, at their times and origins.

That rig gives each request a connection of its own, and all origins one clock. So kept connections and the origins' clocks are what is left to look at. The rule is `History::is_surely_meant` or `Binder::is_own`.
