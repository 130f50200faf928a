# A retention that was raised after the last upload was ignored

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed.** The encoder stopped, `retention` went from 20 s to a day, and the API called that effective. The replay was deleted within 70 s.

**Cause.** [The first fix](retention-ignored.md) let only an uploaded playlist carry the value. So did `rewind_window`.

**Fix.** The leader compares each channel's events with its own settings in the decision that would expire them, and before an operator's order. A raise goes into the channel's note, so it outlasts the setting and the leader.
A fact from each origin whose settings had changed would have raced with expiry.

**Test.** `RaisedWindows.*`.

**Cost.** A longer `retention` now also keeps the channel's ended events longer, which takes disk. An ended event keeps its `rewind_window`, as its playlists are final.
