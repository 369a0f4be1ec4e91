# A move stopped a timerfd that was just due

**Found** by an independent test of standbys. A container with 100 one-shot timerfds waited for ever after 7 moves, and in another run after 17.

**Cause.** `timerfd_gettime` says "no time left" both of a timer that is not set and of one whose interrupt is still to come. The second has no tick yet either, so the copy got a timer that was not set. The witness passes over that state, since it changes while a process is stopped. CRIU's half had the same hole, by reading.

**Fix.** Both engines ask the kernel whether its `hrtimer` is queued or running (`hidden/deadlines.go`). A standby takes the deadline from there too. That replaced a loop of calls which could not read a timer with a period of a few microseconds.

**Test.** The rows `due-timer-files` and `counting-timer-files` of `TestEachDescriptorIsCarriedOrRefused`, and `move-stops-a-timerfd-that-is-due`.
