# Putting the user's scheduler in charge

**Problem.** A scheduler that woke from a pause killed 95 live tasks with the right incarnations. Its drains balanced by count and broke
anti-affinity 67 times, and it could avoid that only by giving up the drain's pace and its "safe".

| Option for fencing | Verdict |
|---|---|
| A lease | Not built. It needs clocks, and a pause between the check and the write defeats it. |
| The highest term that any write has carried wins | Not built. One mistyped number fences everybody, and the old copy acts until the new one first writes. |
| A header | Not built. A mistyped header is silently unfenced, while an unknown JSON field is an error. |
| A term that the store issues, as a field that is checked when the write is applied | Built. It is outside the request's identity, so a standby may repeat its predecessor's request. |

A restore ends the term, because the backup's term may be one that had been replaced. Terms follow revisions, which leap at a restore.

**Plans.** The state machine enforces targets, limits and pauses as each move begins, so a start that races with an update or a change of
leader cannot break them. The leader only chooses the next task. Scanning for one costs the whole plan for each start when most tasks wait
for a group, so a task that finds its source or group full waits at that limit, and is looked at again only when it has room. In virtual
time a fully planned drain of 3,000 tasks ends within the same 1.45 s as an unplanned one.

Order is a priority and not a barrier. A barrier would let one hung host stop the rack. A caller who wants waves plans one wave at a time.

**A second drain.** It used to run beside the first, so its targets and pace overrode the first's. Refusing every overlap would break the
habit of running the command again after Ctrl-C. So the oldest drain of a host moves its tasks, a later one that asks for nothing else
waits and says so, and any other is refused. One test had sped a drain up by starting another; that is now `perch drains update`.

**History.** Who asked is kept beside the ring of recent changes, one note for each run of changes with one origin. Putting it in the
changes would have sent it to every router.
