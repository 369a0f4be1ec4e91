# Every script outside CI, played once at 0.8

About 960 scripts were played at 961f29c7, and the last 116 of them at a later commit. Three shared each set of four cores, on a machine with a load of 100 to 300.
Forty-four failed. We replayed them to find their causes, on four cores that were still crowded. A replay that holds shows only that the failure depends on load or luck.

## Faults of the product

| Script | Cause | Outcome |
|---|---|---|
| `moved-udp-socket-keeps-its-old-nodes-backend` | Two standbys were refused before CRIU moved the pod, and the eviction's answer was then "has gone". | [Fixed](bugs/pods-connected-udp-socket-gets-no-standby.md), and it holds. |
| `holds-runtimes-timers-through-moves` | A stop ends `recv` with `EINTR`, and Python begins its 4 s again. The script was written for a fix that was undone. | It failed again. That is [an open bug](bugs/move-ends-a-timed-wait.md). |
| `holds-packets-under-faults` | TCP waited 5.2 s after a host's outage. Nothing was lost. | [Open, with no cause found](bugs/tcp-is-late-after-moves-in-an-outage.md). |
| `paused-gateway-makes-a-server-get-requests-twice` | A SYN passed both gateways, and reset a connection. | [Its entry](bugs/second-syn-resets-a-cookies-connection.md) |
| `deadline-waits-twice-for-a-hung-target` | The second live move had too little time. | [Fixed](bugs/deadline-leaves-slow-targets-that-had-time.md) |
| `double-move-drops-tcp-bytes` | Starved connections fall behind. None is wrong. | [Its entry](bugs/double-move-drops-tcp-bytes.md) |

## Stale or broken set-ups

| Script | Cause | Outcome |
|---|---|---|
| `podman-resumes-from-a-checkpoint`, `holds-pods-checkpoint-outlasts-its-sources-reboot`, `pod-lost-in-mid-move-drops-its-checkpoint` | They hold up CRIU's restore, and a standby now made the move. | They choose CRIU, and hold. |
| `move-back-makes-dlopen-give-another-library`, `move-makes-firebird-lose-commits`, `move-breaks-dovecots-open-sessions`, `move-makes-samba-forget-its-locks`, `move-makes-varnish-drop-log-lines`, `holds-postgres-through-moves-and-maintenance`, `git-that-receives-a-pack-gets-no-standby` | The census's image lacked their programs, since several filled it at once. | It has a lock, and they hold. |
| `current-node-never-moves-live`, `holds-current-node-serves-through-moves`, `node-aborts-where-the-stack-has-no-limit`, `node-with-an-address-limit-aborts-in-the-freeze`, `lsof-makes-a-busy-node-unmovable`, `backup-without-hard-links` | No current Node, or no rclone | `.ci/run` installs those. They hold, but for that of `lsof`, which shows its open bug. |
| `holds-earlier-releases-data-opens-whole` | Its client ended before the last comparison of the lists. | The client stays, and it holds. |
| `restore-in-mid-upgrade-strands-hosts` | 0.4 cannot run beside 0.8. | It begins with 0.7, and holds. So it no longer plays the bug of 0.4. |
| `change-over-diverges-a-replica-of-the-last-build` | Nor can the build that it needed. | Deleted |
| `holds-podman-5-pod-keeps-its-ledger-under-faults` | Its rig | Mended, and it holds. |
| `criu-freezes-many-threads-for-long` | Since 04ac5ed7, a forecast of 4.1 s is refused by default. | It allows 15 s, which is its verdict's limit. It then failed on saturated cores, with a freeze of 12.6 s against 12.2 s with 0.7. With them 44% idle it only just held, in 14.6 s. |
| `run-cuts-a-multipath-connections-tail` | The machine has no Multipath TCP. | Not played |

## Speed

| Script | First run | Replay |
|---|---|---|
| `many-senders` | Stalls of 2.4 s | Held, with the cores half idle |
| `copy-delays-its-neighbours` | Echoes of 9.8 ms, and a slow copy | Held, with 3.0 ms |
| `criu-freezes-a-spawning-container` | A move of 8.9 s | Held for 15 moves |
| `empty-host-freezes-a-whole-rack` | Freezes of 2 to 5.3 s | Held, with 0.5 s |
| `mixed-kinds-stall-the-store` | An election | Held |
| `gateways-death-after-a-slow-handshake-waits-3-s` | 2.1 s | Held five times of five, under 1 s |
| `holds-data-of-0-5-opens-whole` | Out of time | Held in 29 s of its 120 |
| `holds-containers-answer-rightly-through-drains` | Only two moves, and nothing wrong | Held, with 12 moves |
| `killed-dump-kills-the-task` | Out of time | The same with the cores 3% idle. It held with them 28% idle. |
| `targets-notice-takes-back-a-cold-move-in-its-stop` | The right moves, 1.2 s late | Held three times of three |
| `slow-catch-up` | The set-up left 23 s, in which its link cannot carry the snapshot. The link was full. | The same once. A second replay, with a longer limit, failed in its set-up on saturated cores. With them 39% idle it held, after 26 s. |
| `deleted-programs-wait-in-line` | Out of time | The same twice, on saturated cores. With 20 programs in place of 50, which still passes the old bound of 16, it held. **The whole script has not held.** |
| `tcp-through-moves` | Its load ended early. | The same. Requests were 13 s behind, and the load's only silent exit is at 16,384 descriptors. |
| `crowded-host-drains-slowly` | 916 moves against 3,166 | It failed again with the cores 16% idle. With them half idle it made 5,299 moves, and 0.7 made 5,872. |
| `deadline-stops-only-64-containers-at-once` | Only 44 cold moves at once | **No time** |
| `throttle-fails-a-pods-http-liveness-probe` | It found the machine too slow for its probe. | **No time** |

The scripts of four open bugs did not show them: `full-link-stalls-a-stream`, `hot-server-resumes-late`, `one-dead-and-one-clock-that-jumps` and `tcp-sleeps-after-a-long-freeze`. `routers-away-stalls-open-streams` needs 28 cores, and was skipped.

## The census

All 53 rows of [the census](../docs/reference/real-programs.md) were played, at 812f35d3 or with the fix for UDP on top. **51 moved live twice, with right data, and none changed its engine.**
`lucene` and `jvm-child` stayed where they were, for the table's reasons. `sshd` moved, by CRIU, which it does when its terminal has no unread data.

Seven rows gave no result at first, when three ran at once on four cores that other work shared: `seaweedfs` and `tomcat` lost the store's leader, and `minio`, `lucene`, `tomcat-zgc-1g`, `node-1g` and `gunicorn-1g` ran out of time. Their results are from a second run.
The times mean nothing at that load, so the table is unchanged.
