# Leads that the tests of 0.8 had no time for

These are suspicions, from reading the code or from a single run. None has a script, so none is on the list of open bugs. Each is worth a try.

## The core

None of these was run, unless it says so.

- A cold move that is still copying, with its task running, is not taken back when the deadline is lifted or cold moves are forbidden again.
- An obstacle that passes by itself, such as an `exec` of a few seconds, uses up three tries in about 2 s, so the task goes cold with most of a deadline left. The manual allows that.
- A target whose disk hangs is shunned for only 2 s after each failure of 30 s, so a drain with `--parallel 1` can pay that several times.
- Room that `fallocate` reserved may count as files to copy under a deadline.
- Seen three times: a target whose disk hangs for some seconds gives "the standby's clocks are behind", which freezes the task in vain and counts as one of the standby's two tries.
- Seen once: the source's disk went read-only in a Podman cold move's preparation. Later moves failed with "its containers have yet to start again", though the container had never stopped.
- Not tried: a record of gRPC clients with groups and the budget, and a read error in one sector.

## Clients and connectors

- A Deployment's pod with a `subdomain` gains a `hostname` in its EndpointSlice at its first move (seen), which should change its name in cluster DNS.
- A pod with a listener on `eth1`'s address fails only in CRIU's restore (seen). A `ramfs` mount, or a disk's, fails only in CRIU's dump (seen). Neither is found before the freeze.
- A Podman pod whose `--volume` has `noexec` is refused, since pod.go passes only `ro` on (seen).
- `boot_id` changes between real hosts, and is not in the list of what a program can notice. A containerd container with no host name of its own should get the target's in a cold move. Neither was run.
- Podman's `--health-startup-cmd` should run again on the target, since a restore keeps no health state. It needs systemd.
- Read only, with nothing found: the packages `client`, `host`, `mover` and `tcprepair`, gateways, and routers' DNS. Not tried: the gRPC and JSON API, runc alone, and real servers that the census lacks.

## The operator's tools

- **A move with a host of 0.7 still meets 0.7's losses,** as upgrades.md says. From a source of 0.7: `move-makes-lazily-freed-memory-permanent`, `move-refills-freed-shared-memory` and `move-swells-the-children-of-several-threads` kill the container. To a target of 0.7: `standby-gives-a-tmpfs-file-its-directorys-acl` and `move-back-makes-dlopen-give-another-library` fail, and an overfull pipe is refused. The guide still offers to drain each host before its upgrade, which makes every source one of 0.7. open.yaml should say so.
- **`holds-stopped-clusters-open-whole` failed once by chance,** at a load of 170, and its failing part passed when repeated. Its client ends after 30 s, and the last comparison then misses that task.
- The fix for modules leaves `/usr/lib` out, which only its journal file says. The fix for directories leaves 0.7's programs as they were.
- If the cluster's directory is replaced whole (by `mv`, or a link), a running program of root lists the new one. security.md says that it sees that empty. No script.
- From the code: a program whose input is a socket may move cold, and loses that input. `host off` of a checkpoint's keeper says nothing of the checkpoint.
- `holds-standbys-checkpoint-resumes` failed in its set-up under a rig for mixed releases, so a standby's checkpoint across releases is untested.
- Not tried: vouches, replacing replicas and revocations in mid-roll, cold moves under runc alone, and the guide's pages as a whole.

## The packet path

- One Multipath connection (off by default) counted a `DSSCorruptionFallback` after a cut, and none on 0.7. The Watch resends old data under the latest header's options. Its bytes were right.
- A second segment that overtakes a first of 1 to 3 bytes could pass as a cookie, and the server would miss those bytes. With a gateway's MSS it gave only resets.
- A paused gateway's device holds inward first segments, which could repeat a request at a task once the outside has failed over. Not run.
- Not tried: jumbo and narrowing paths, and round trips over 40 ms.

## Moves

- Under CRIU, and from or to 0.7, a memfd loses the room that `posix_fallocate` reserved. 0.7 does that too. A standby of 0.8 keeps it.
- An accepted socket with an unread `TCP_SAVED_SYN` is now refused, as intended.
- Dry runs say live for a loopback connection that waits under `TCP_DEFER_ACCEPT`, and for an unread Unix datagram with `SO_PASSCRED`; both abort in the freeze. Not compared with 0.7.
- Only reasoned: sizer.go takes the most that one process has of lazily freed pages, so several families can each keep a sixteenth. SQLite's translation also follows CRIU's comparison. Ruby's `File::Stat` and gawk may be refused as Perl is.
- Not run: the census, real PHP-FPM or Apache with many modules, pods, cgroup v2, and the changes to netguest.

## Drains

- **`tests/checker`, seed 7712 with `-exact=false -tasks 40 -seconds 40 -faults vouch,store,host`, failed once,** on crowded cores, and was not repeated. It said "a live peer was called gone" for an echo task whose host had been killed just as a vouch began, and which the reopened store listed as lost. The task was dead, so that looks like the checker's mistake (`died`, history.py:661). One stream also waited 2.41 s across that reopening, which is not explained.
- Once, a second live move began after `deadline_near`, and was cancelled too. `hurried` may flap (driver/assess.go, `keepDeadline`), and each flap marks one more sound host.
- By reading: a task that was unmovable under another drain's limit stays so when that drain is changed or cancelled. `givesUp` counts a host with no room as untried, against the manual's table.
- Only read: the backups' `refuseNested`, the recipe's directory, `/usr/local` in cold moves, and the CLI's changes. Not tried: 512 cold moves at once, and the simulation's random runs.

## Runtimes and pods

- A kept checkpoint's container cannot be removed with `podman rm --force`: it fails after 30 s, and under 0.7 after 5 s.
- The controller's `fellBack`, pods' limits, the CRIU engine, Podman 5 and runc alone were read or skipped, not played. No random faults under load were played.
- By the code, a pod whose agent dies with its gate closed cannot be killed by kubelet either.

## From the test of random commands

- A hold goes by the beginning of a step's name. So the rounds for `mover: checkpoint` and `mover: restore` stop at the `prepared` steps before them, and those two get no command.
- A mover that takes long to start fails its check with "the mover does not answer", and a pod's move then fails with no second try. Seen once, on very crowded cores.

## From those who mended the regressions

- If a dead node's pod is deleted by force while no controller runs, or before it has reported its address, the node's host is not retired.
- While `perch-services` is down, a move's throttle can still slow a probe over the network.
- A sole gateway that is cut off from the routers while a second one starts could repeat an outside client's first request.
- A connection that NAT forwards into a nested namespace probably still waits for TCP's timer after an outage.
- CRIU's restorer keeps the ordinary OOM score, so a task that grows by thousands of threads after its check could get a resident of a nearly full target killed.
- Under cgroup v2, an agent without `CAP_SYS_RESOURCE` cannot protect a Podman container's stand-in from the OOM killer.
- Ruby and gawk may be refused for their last `stat`, as Perl was.

## The last fixes

- Read only in part, and not run: checksums against real corruption, the gateway changes, UDP slots, subPaths, d3770232.
- 70f95fe8 translates an answer only if the socket's port would pick that backend *now*. An answer that is on its way as a Service gains a pod, or as 9b0c554f changes the number of slots, may come from the backend's own address, which a resolver drops.
- A pipe's enlargement past /proc/sys/fs/pipe-max-size needs `CAP_SYS_RESOURCE`, so a spliced pipe of 1 MiB may still abort on fragmented memory.
- `checkMountType` now refuses a container's own NFS mount and a read-only overlay, cold too, though neither has files to lose. The manual says so.
- Salvage applies for the whole life of a task that an abort started, so a deliberate deletion months later frees no disk for a week.
- The webhook also changes a static pod's mirror, which then shows 3 while kubelet uses 1.
- The claim that three failures suffice assumes that probes fail by timeout. After a slow probe, kubelet's pending tick can put three quick failures within a second.

## After the work on speed

- Beside six slow writers, a client waited 3 s on crowded cores. No report of a freeze includes the time that a thread is parked.
- A drain's check of a task can be a minute old when the task moves.
- `leaveHungTargets` can act twice for one task. No test fails without `liveCopyTime`.
- Pausing agents and gateways reset one connection to a server with SYN cookies in 2 of 9 runs, and a gateway's death in 1 of 14. Release 0.7 does so too.
- Podman's `--timeout` gained 2 s over three hops.
- Read-only mounts of `/usr`, `/lib` and `/lib64` stretch a small container's move to 2 to 4 s.
- `kubectl apply --server-side` reports a conflict for a pod whose threshold was raised.
- With three routers, one that restarts beside a rebooting replica stops the store.
- `audit:criu`, on cores that had a load of over 100, once saw no requested move commit for 20 s. Its drain's moves took 6 to 8 s each then.

## After the second pass over the open bugs

- h2o and starman are frozen twice in vain at each move, and then go by CRIU: `opener.groups` differs. So is a pod that holds a file of a projected volume open through an update.
- Under runc alone, each live move runs the `prestart`, `createRuntime` and `poststop` hooks again. A Deployment's `subPath` of a downward API file with its name changes in a move.
- A moved program that has its copy of `/etc/hosts` open, or watches it, is frozen in vain at later moves. After an edit that shrinks the file, a reader can see the old tail for a moment.
- The guide's upgrade never copies `namespaces.conf` again, so upgraded hosts lack its `LimitCORE`.
- A written private mapping that is larger than its file sends a task to CRIU.
- Under `root_squash`, a target may leave names stale below another user's private directory on NFS.
- A mover that is killed just after it thaws a standby may leave a child's wait to end with `EINTR`.
- `returnsWithoutR10` trusts any stub of `syscall` and `ret`, so assembly whose caller keeps r10 across it would keep a shortened timeout.
- Beyond 1,024 held openings, a stalled gateway's bare acknowledgement passes unmarked. A client that sends first to a server with only a cookie waited 4.6 s after a pause of 7 s, where it had waited 0.5.
- With 400 full pairs of Unix sockets, CRIU's freeze rose from 0.4 s to 1.4 to 2.4 s, on crowded cores.
- `outage` takes the largest `Leaderless`, so one router that has long been cut off lets a new leader believe a clock that is ahead.
- `leaveHungTargets` takes back another's live move without asking whether the drain's own limit on stalls allows one.
- A paused source's mover was once reported as `target_slow`.
