# `perch run` cut off a program's last bytes, and exited 0

**Found by** an independent test of programs under `perch run`.

**Symptom.** After SIGTERM a server wrote 2 MB and exited. Its client got 1,997,072 bytes and hung (`stop-cuts-last-bytes`). With no
signal, a peer that was busy for 7 s lost 90% of 1 MiB (`slow-reader-loses-the-tail`). `perch run` exited 0 both times.

**Cause.** The task's device is removed once closed connections have finished sending. That wait used the command's
context, which the signal had already ended. It was also limited to 5 s, and its result was not looked at.

**Fix.** The wait outlasts the interrupt that ended the program. While any connection has data, it lasts as long as the kernel
keeps trying, as it would without Perch. If the kernel gives up, or a further interrupt comes, `perch run` says so and does not
exit 0. A connection with only its end to send still gets 5 s, so a vanished peer does not delay a stop.

**What failed.** A socket that has gone looks the same whether it finished or timed out, so the namespace's abort counters decide.
The `procfs` library has fields for them but never fills them in, and the first version crashed on that. Both scripts
passed with the crash; `TestRun` caught it.

**Tests.** `TestAStoppedProgramsLastWordsReachASlowReader` and `TestRunSaysWhenLastWordsAreLost` fail without the fix. Both scripts now
deliver every byte.

**Cost.** A peer that stops reading can keep `perch run`, and its task, for some minutes.
