# Networks, AS numbers, an ISP's ceiling and its places were read wrongly

**Found by** independent testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| An ISP announced `0.0.0.0/1` and `128.0.0.0/1`, and its exclusive site got every viewer | Only the length 0 was refused | A list is refused if it covers half of IPv4, or of global IPv6. That also catches a full table |
| A list with a comment and CR line ends had no networks | Lines were split at LF alone | CR ends a line too |
| An AS number that was stored as a uint16 was ignored | Only uint32 was read, though the check took any type | All five types are read, and the check asks for a number |
| Under an ISP's ceiling of 600 kbit/s, viewers behind live downloaded at over 400 Mbit/s | The throttle looked up the site's ceiling alone | It uses `State::ceiling_for`, as masters do |
| `plan --lose` found 90 places for 88 viewers, and 4 were refused | An exclusive site's places counted for strangers | It leaves out those that the site's own viewers, and a lost exclusive site's guests, would not need |

**Why half.** A limit on each network's length would pass 256 networks of /8. A lower share would refuse a list that gives a site a whole continent, which 0.5.0 took.

**Tests.** `NetworkList`, `Planning.AnExclusiveSitesPlacesAreOnlyForItsOwnViewers`, `Serving.AnIspsCeilingSlowsItsViewersWhoAreBehindLive` and `tests/end_to_end/isp-routing.test.mjs`.

**Cost.** One lookup of the AS number for each segment that is behind live.
