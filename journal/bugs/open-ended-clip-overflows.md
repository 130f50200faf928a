# A start ahead of live, with no end, overflowed a sum

An independent tester (a model) saw UndefinedBehaviorSanitizer end an edge that was asked for such a master. The search for a segment after the range added a minute to the largest time. The release gave the right answer.
The sum now stops at the largest time. `Clips.ThatBeginAheadOfLive*` makes that request in CI's sanitized build. It was not run there without the fix.
