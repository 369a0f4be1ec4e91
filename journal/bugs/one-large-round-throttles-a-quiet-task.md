# One large round throttled a quiet task until its freeze

**Found by** the [study of the whole rack](../where-the-time-goes.md), and repeated by an independent test of overload.

**How it showed.** In one drain 48 tasks were throttled, most of them memcached in its periodic crawl, through rounds of 1 KiB. In `one-large-round-throttles-a-quiet-task` a program rewrites its memory once, and is then held for half of the time for 8 s. The log said that it had lost 1 to 2 s.

**Cause.** One round raised the throttle's level, and nothing lowered it. The lost time was worked out from the rounds alone, without the rests between them.

**Fix.** After a short round the level falls, as far as the task would still write at only half its link's rate (`pace.ease`). A hard writer, whose rounds are short only because it is held, so keeps its throttle. The throttle now counts its own holds, and its mover has a freeze's weight only while the level is above zero. It cost nothing.

**The script's measure was wrong too,** and its control failed in one run of three. It took the last sample that found the program running for the start of the freeze. But a program runs once more as it is killed, and also runs CRIU's code in its freeze.
So the window could lie in a long freeze. It now ignores those samples, and its limit is the same. It found 51% before the fix, and 0% after it and in the control.

**Tests.** `TestAThrottleFallsOnceTheTaskWritesLess`, and the script.
