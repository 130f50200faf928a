# One edge's wrong clock made sound edges refuse its viewers

**Found by:** the review of release 5c03064.

**How it showed.** An edge whose clock was two days behind admitted viewers. When it died, every other edge gave them 403, "the session has expired".

**Cause.** Each edge wrote and judged the expiry by its own wall clock.

**Fix.** From format 4 on, a token holds its expiry on the stream clock, and a flag says so. An edge adds the time since it received its newest entry. A request that waited for
the edge's first refresh is judged again. Older tokens still go by the wall clock.

**Not chosen.** The wall time in the timeline is the leading origin's, so one wrong origin would end every session.

**Test.** `expiry_test.cc`.

**Cost.** Sessions outlast `session_lifetime` by the time for which no two origins were in touch. Access tokens and redirects' grants still go by wall clocks: the first come
from outside, and a newcomer whose grant fails is only checked again.
