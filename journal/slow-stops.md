# Stopping a task that is slow to stop

**The problem.** A move stops its task twice: for a moment as the copy begins, and in the freeze. A thread in `fsync` stops only when that returns. A standby gave it 250 ms, and CRIU 10 s, and all other threads stood still meanwhile.
Two such failures then barred the standby for as long as the task stayed on its host. An independent test of the system's limits showed that with PostgreSQL beside a backup, and with five smaller programs.

## What is done

`trace.Parking` comes before each stop. It interrupts the threads that are in uninterruptible calls, and waits for them while the rest of the task runs and the rounds go on. A thread that took over 50 ms stays held as its call returns.
The stop then takes those threads over. A standby's stop runs on their tracer's own thread. CRIU's brake sends `SIGSTOP` first, and then lets them go into that stop.

| Script | Before | After |
|---|---|---|
| `background-fsync-freezes-a-container-for-seconds`: calls of 4 s | A client waited 3.9 s | 10 ms, or 120 ms under CRIU |
| `max-stall-waits-for-an-fsync`: a limit of 300 ms | Frozen twice for 3.8 s, and then given up | 9 ms, or 124 ms under CRIU |
| `postgresql-beside-a-backup-never-moves-again` | Never moved | Moved in 7.6 s, with no abort |
| `busy-moment-bars-a-containers-standby-for-good` | Never moved | Moved in 7.9 s, with no abort |

These are single runs on four cores of a shared machine. The figures before are the finder's.

## Options

Only the chosen one was built. The others fell to these arguments.

| Option | Why not |
|---|---|
| Wait longer in the freeze | The agent holds the task's packets from before the stop, so clients wait for the disk whatever the order of the threads. |
| Watch for a moment at which no thread is in such a call | The scripts' saver rests for 100 ms in every 4 s, and a last round of files takes longer. A busy database has no such moment. |
| Let the parked threads go just before the stop | A PostgreSQL backend then gives up the log's lock, and another begins the next `fdatasync` within microseconds. |
| Park before asking for the turn | The turn may be many seconds away, and a parked thread may hold a lock that all need. |
| Park every thread that is found in an uninterruptible sleep | Each round takes the lock of the task's memory, so ordinary threads are often found so, in `mmap` or a page fault. They would stall for the whole last round. |

## A wrong guess

The first version parked any thread for 400 ms at most, to keep every stall below 2 s. An independent test found two tasks that then never moved, though 0.7 moved them: `several-slow-writers-never-move`, whose three calls of 1.5 s end 0.5 s apart, and
`saver-on-a-slow-link-never-moves`, whose last round takes 0.7 s. A thread may now wait twice as long as its own longest call, since whatever depends on it bears those calls already. The two drains take 7 and 11 s, with no abort.

## What a source remembers

A slow stop is not the engine's fault, so it has a note of its own, and never bars a standby. The first three are fallbacks, which a move or a drain repeats at no cost in tries. Later ones are plain failures, so that a task which can never stop is named.
To make all of them plain failures would have let one chance delay abort a `perch move`. Both notes are forgotten ten minutes after their last entry.

## Costs

- Each stop first reads one small file for each thread, while the task runs. The freeze's does so twice: at the turn, and after the last round of files.
- A task holds its turn to freeze while it waits for its disk. Its host lets another in after 2 s.
- A parked thread stands still for up to 0.8 s, or for four times as long as its own longest call. No report of a freeze includes that.
- The freeze itself is no longer, within the noise. The median of 40 moves of a container with 50 threads was 16.9, 20.0, 17.8 and 16.1 ms before, and 17.6, 18.6, 17.4 and 18.4 ms after, in alternate runs on a shared machine.

## What is left

- A task whose calls take over 20 s does not move live. Each attempt fails, and says why.
- A thread that begins a slow call in the last milliseconds before the freeze still costs that attempt, and a stall of 250 ms, or 1 s under CRIU.
- A thread that is parked while a round opens its newborn process makes that round fail for the process.
