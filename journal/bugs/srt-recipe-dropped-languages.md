# The SRT recipe dropped every language but one

**Found by:** an independent tester (a model).

**How it showed.** A feed with two commentaries reached viewers with one, and nothing said so.

**Cause.** Without `-map`, ffmpeg takes one stream of each kind.

**Fix.** The recipe maps all sound. An audio group would let browsers choose, but `-var_stream_map` must name each stream, and fails on a feed with another number of them. So the manual gives that as a second form.

**Test.** "both languages of an SRT feed reach viewers" in `push.test.mjs` runs both forms from the manual.

**Cost.** In the first form every viewer downloads every language.
