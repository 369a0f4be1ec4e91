# A container could start on files that were still arriving

**Found by** an independent test of containers through moves.

| Script | How it showed |
|---|---|
| `container-started-in-mid-move-takes-the-arriving-volume` | The moved container read another's state from its named volume. |
| `container-started-in-a-cold-moves-stop-joins-its-directory` | The same, for a bind mount. |
| `abort-deletes-a-new-containers-directory` | The move aborted, and unlinked the journal that the new container had open. |
| `run-starts-without-its-volume-after-an-abort` | A program waited for an arrival, and was started after its abort had removed the directory. |

**Cause.** Only `perch run` looked at an arrival's claims, and a named volume had none.

**Fix.** A volume is claimed and checked like a bind mount. `perch-runc` refuses a container whose mounts reach a claim. `perch run` looks for its volumes again after its wait.

**Test.** `TestNoContainerJoinsAVolumeThatIsArriving`, and the scripts.

**Cost.** A container's start lists the machine's claims. A volume's target now pays for [the look in the freeze](freeze-misses-a-new-container.md) too.
