# A log that conmon replaced aborted the move

**Found by** an independent test of descriptors and files.

**How it showed.** With `--log-opt max-size`, a container whose log filled faster than it was copied never moved: "the source would replace the root of ctr.log". The script is `podman-log-rotation-aborts-a-move`.

**Cause.** conmon renames a new file over its log. The source saw another inode and sent a removal, which the target refuses for the root of a private tree, since its runtime has that file open.

**Fix.** The source sends no removal for such a file. The new contents arrive as a first round's do, in the target's own file. A target of 0.7 takes that too.

**Cost.** The new log is sent whole.

**Tests.** `TestALogThatIsReplacedArrivesInTheFileThatTheTargetHasOpen`, and the script.
