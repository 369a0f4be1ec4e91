# Where the manual disagreed with itself about the store

A review of 0.5 listed these. The roles and the causes were checked against the code, and the rest by reading the pages together.

| Subject | Verdict |
|---|---|
| Unusable routers were called known issues | The page was stale. |
| One replica dead and one rebooted | The table of bad disks left out that the others must be a majority. It is the open bug `rebooted-majority-waits-for-all`. |
| A dead source with no majority | The tests are stricter than the guarantee, and stay so. The page on testing had credited that to the guarantee. |
| "No copy is left" of a lost task | A frozen checkpoint may be. The API's comment was older than checkpoints. |
| No timeout closes a move, yet the store cancels one whose source is silent | Both hold. A cancellation only asks, and a host's report closes the move. |
| A safe host that a sender still uses | After 1.2 s such a sender is left to the routers, which the API's page had not said. |
| Streams through a restore | Open ones carry on. The page's first line had left out new ones to a task that moved since the backup. |
| An aborted cold move | The task starts afresh. The table of outcomes was older than cold moves. |
| Uncordoning a host in a drain | One with tasks aborts the drain at once. The event's comment is about one that is already empty. |
| `GetTraffic` and `FetchKeys` | Any replica answers. Two lists were stale. |
| The table of roles | It was stale, and now follows `internal/node/rpc/access.go`. |
| A token "works once" | It admits one key, so that a join whose answer was lost can be repeated. |
| The shared `host.pem` after a revocation | The deployment's steps now point to tokens. |
| Writes with no id | `RevokeHost` has one now. `CreateJoinToken` has none. `router remove` is right for the command, though the API takes an id. |
| Rolling restarts of 0.2 and 0.3, and going back after a restore | The changelog speaks of each release in its own time, and the page on upgrades of today's. |

**One was a bug.** Silence should never lose a task, but a [clone displaced a paused machine](bugs/clone-displaces-a-paused-machine.md).
