# The upgrade from 919eca0 could ignore a new key, or refuse a packager for good

**Found by:** a tester of the operator's tools.

**How it showed.** Under a stream, when an upgraded origin first led.

| Shown | Cause | Fix |
|---|---|---|
| A key that had just been replaced was ignored, and segments got the one before | That release noted no addresses, so the upload passed for a second encoder's | An upload with no address is the run's |
| An fMP4 packager got 409, and then 412 until it restarted | An old origin's upload, with no address, took the place of the channel's first encoder | It takes no place |
| A needless discontinuity, if the playlist still showed one of the packager's | The converted run seemed to have passed that number without one | Any number that it has listed may have had one |

**Tests.** `Unnamed.*OfTheFirstRelease*` and `StoredFormat.ADiscontinuityThatTheOldIngestNotes*`.

**Cost.** None. That release could not tell two encoders apart either.
