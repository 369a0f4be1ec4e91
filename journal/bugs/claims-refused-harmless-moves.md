# The checks of owners and links refused harmless moves

**Found by** an independent test of the fixes to files. Release 0.5 made all three moves.

| Script | How it showed | Cause | Fix | Tests |
|---|---|---|---|---|
| `read-only-monitor-shuts-a-host` | No volume in `/var/lib` could arrive beside a monitor with `/var/lib:/host/var/lib:ro`. | A monitor was known only by a mount at the machine's own path. | The same directories may be read-only below a prefix. On a target, no read-only mount of a common directory claims what arrives below it. Both hold for Podman's stopped containers too. | `TestAReadOnlyViewOfACommonDirectoryOwnsNothingInIt`, `TestWhichMountsReachAPath` |
| `unused-link-to-a-log-stops-a-move` | A move was refused for a log that the program had never opened. | Any file behind a volume's link counted as read. | One below `/var/log` is sent as optional, and a target that has its own drops it. Once the program opens it, it is sent afresh. | `TestALinkedLogGivesWayToTheTargetsUntilItIsOpened` |

**Rejected on paper.** To excuse every read-only mount would part a web server from the task that writes its pages. To ignore links to logs would leave the file behind where the target has none. A differing file in `/tmp` or `/var/tmp` may be data, so it still refuses the move.

**Cost.** One flag, which a target of 0.5 ignores, so that still wants an equal log. A linked log that is not copied, being over 1 MiB or in a subdirectory, must exist on the target. The freeze was not measured.

**Still open:** `readers-of-one-volume-cannot-move`. Two programs that declare one volume and have only read it are refused.
`move-parts-two-readers-of-which-one-then-writes` has the same state at its move, and then lets one of them write. On 0.5 the other goes on reading the old file; now it holds.
No record of the past can tell the two apart, and the wrong answer is the worse. A cure needs a volume that is declared read-only and kept so, which would be a new feature.
The refusal now says to install such files on each host and leave them undeclared, and `TestCRIUKeepsNeighboursFilesApart` moves two programs that do.
