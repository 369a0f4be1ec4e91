# Names and times in a task's history

**Problem.** A history named whichever host had a locator now, which might never have run the task. Its times lived in one process, and a
rolling restart lost them all.

| Option | Verdict |
|---|---|
| Put a time and a host in each change of the feed | Not built. Every router would store and receive them, for one command's sake. |
| A file of times beside the log | Not built. A replica that fetched a snapshot would still have none. |
| Date each log entry, and keep the busy seconds and the ended incarnations in the state | Built. Each list is bounded at 65,536. |

No rule reads the date, so a wrong clock gives only a wrong time. What is not kept is left blank, as it is for changes from before the upgrade.

An open move's age was worked out from each replica's own clock, and fell at a change of leader. It is now read off the machine's clock alone, which
the leader advances with an empty entry each second while there is a move or a drain.
