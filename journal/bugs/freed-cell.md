# A stream with two audio languages crashed origins

**Found by:** the review of release 5c03064.

**How it showed.** Video had segments of 2 s, and two languages each had one of 6 s. One or two origins died of a use after free.

**Cause.** The second language joined the first one's new family, and kept a floor above its next cell. Passing the cells below the row then freed the one being published.

**Fix.** Every change of family lowers the floor, and a track lowers it again before it passes cells.

**Test.** `Crashes.TwoLanguagesThatEachHaveOneLongSegmentGoOn`, and the [random packager](../random-packager.md).

**Cost.** None.
