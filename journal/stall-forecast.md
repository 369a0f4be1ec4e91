# A stall that can be promised

**Problem.** Nothing bounded a freeze. A dry run said only "live" of a task that would stop for seconds, and an aborted restore showed no freeze at all.

## The limit

| Question | Chosen | Not chosen |
|---|---|---|
| How is a freeze foretold? | By counting what the task has, at a price for each engine | By timing a trial. A host that is briefly busy would then refuse small moves, and a dry run would disagree with its drain. |
| What keeps the promise, if the forecast is wrong? | The source aborts a freeze that reaches a limit which somebody has set | The forecast alone. It knows nothing of the host's load. |
| Does the default of 2 s abort too? | No, it only refuses | Aborting. Another try would take as long, and add its stall to the first. |
| Does the default hold where a cold move is allowed, or for a pod that only prefers to move? | No | Holding. A task would lose its memory to a limit that nobody had asked for. |
| How often does a drain try a task that was aborted so? | Twice | Once, which a busy moment would decide. Five times, as for a failed checkpoint, stalls it five times. |
| Who times an aborted freeze? | The source, which holds back its word for up to 2 s until the task runs | The target, which never sees the thaw. Its figure is used only if the source is not heard. |

## How good the forecast is

`tests/census/run` gives each program's freezes, and keeps its dry run. A forecast counts as right if the median of three freezes is within 20 ms or a factor of 2.

The prices were fitted to 22 runs on three cores of a machine with a load of 70, from which up to 15% of the time was stolen, and held near the idle figures in [standby-threads.md](standby-threads.md) and [precopy.md](precopy.md).
There, 13 are right. All nine misses are too short:

| Why | Program | Forecast, ms | Real |
|---|---|---|---|
| The standby is refused only in the freeze, and CRIU takes over | php-fpm, haproxy, rabbitmq | 41, 26, 52 | 245, 122, 387 |
| Large memory, by CRIU | redis, gunicorn with 5 processes | 101, 189 | 219, 884 |
| Not looked into | tomcat, mysql, uwsgi, celery | 30, 36, 33, 169 | 67, 86, 74, 385 |

Then 13 other programs were moved on the same machine, and **10 were right, where the aim was nine in ten.** The misses were bind (25 against 114, since CRIU took over), postgres (46 against 93) and minio (25 against 130).
No idle machine was measured.

Higher prices would fit that machine, but would refuse moves that an idle one makes in time. A forecast that is too short costs at most two freezes of the limit's length.

## A mixed drain

Ten of the census's programs were drained under load with `--max-stall 100ms`, once. The dry run named the two that were then refused: celery, at 168 ms, and one whose own label allowed 1 ms.
Six moved while their clients ran, frozen for 34 to 88 ms. varnish froze for 78 ms before its standby gave up, and CRIU's forecast of 325 ms then refused it. tomcat had not moved yet when the clients stopped. No client had an error.
Clients waited up to 567 ms during the moves, and up to 239 ms before them, since all shared three cores.

That run found a bug. A move that was open when the limit was raised failed the old limit, and left its task `unmovable`. Such a failure no longer counts.

## Left

- The forecast does not know how fast a task writes, nor how fast the link is. It is made once, before the rounds.
- The limit holds for each freeze. A move that falls back to CRIU has up to three.
- Go tasks have no forecast.
