# A move from 0.5 deleted a task's address labels

**Found by** an independent test of the change that carries them, before any release had it.

**How it showed.** After a move from a host of 0.5 to a newer one, the task had none of the kernel's 10 default labels.

**Cause.** The target took a source that sent no table for one whose table was empty.

**Fix.** An empty table is sent as such, and an absent one changes nothing.

**Test.** The script `move-from-0-5-empties-address-labels`, with that release's binary in `RELEASE_05`.

**Cost.** None.
