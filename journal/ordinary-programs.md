# What ordinary programs have

## The problem

The [census](../tests/census/README.md) found nine of 36 programs that could not move live in a usual setting. Each was stopped by one kind of state, which others have too.
This entry has the kinds that are now carried. [pinned-pages.md](pinned-pages.md) has the long freezes.

| Kind | Found in | How it is carried | What else was tried or thought of |
|---|---|---|---|
| A login's keyring | sshd, through PAM | The target makes one under a random name, and each thread joins it by that. | `KEYCTL_SESSION_TO_PARENT` would keep the name `_ses`, but serves only a parent with one thread. No call chooses a serial number, so PAM's revocation at the logout fails, and the keyring ends with its last process. |
| A NUMA policy | MongoDB under `numactl` | Two traits, for threads and for areas. | Equality would refuse a target with fewer nodes, so a subset suffices. Only machines of one node have been run. |
| A socket that was linked and unlinked | supervisord | Its directory is searched for its inode, and it is then treated as renamed. | CRIU takes it for deleted, and removes the new file, so its image is corrected. |
| A terminal | Anything under `--tty` | CRIU passes the master to the mover, which gives it to the stand-in. | runc has been let go by then. Its empty connection to the console socket ended the stand-in, whose hang-up killed the restore. |
| A Unix message with credentials or a descriptor, for a moment | rsyslog, and Node's cluster | It is not. The brake lets the task read it, and stops the task again, as it does for a watch's events. | Each program had lost a move of the census so. |
| A user other than root | PostgreSQL and most images | A standby needs no `CAP_SYS_RESOURCE`, so that check now waits until CRIU is chosen. | |

## Wrong answers that were found on the way

| Bug | Cause | Fix |
|---|---|---|
| A child that had failed with 128 was collected as a success. | CRIU's zombie exits with seven bits of its code. | The restore is held at a gate while a tracer catches that process, and changes its call. All zombies are then read back. |
| A parent lost the news that its child had been continued. | The move takes back the news of its own `SIGCONT`, and Linux keeps only one flag. | The brake notes the flag first. |
| The reader of a named pipe saw a hang-up before any writer had come. | CRIU opens the pipe for writing as it restores it. | Such a reader is opened afresh. |
| Bytes were lost from a named pipe that had a writer and no reader. An independent test found it. | CRIU copies them only through a reading end. | The mover opens one, and copies them with `tee`. |
| A watch on a symbolic link became one on its target. | In an overlay CRIU goes by the path, and follows it. | It is refused. |
| After a standby had fallen back, Podman's volume stayed on the target, and every later try was refused. | The sweep ran while the mover still had the volume's files open, and took it for another user. It showed in two of three moves of MinIO. | The sweep waits for the mover's Discard. |

A source of 0.6 sends none of the first four facts, so its moves keep those bugs.

## MariaDB's ring

MariaDB reads and writes its files through an io_uring, for which the kernel adds threads to the process. One of them never ends.

| Option | Verdict |
|---|---|
| End those threads, so that CRIU can dump the process | They block every signal, and the kernel refuses a tracer's change of their mask. It was dropped. |
| **Let a standby leave them out** | Chosen. They have no state once every request has given its result, and the copy's kernel starts its own at need. |

Only a thread of the program can finish a request, so a freeze that catches one lets the task run on, and stops it again. A ring that is never seen without one is refused before the copy.
The kinds of request are read from the ring's slots, which are used again. So one that gives several results could go unseen, if the counters also agreed. A reader showed that this takes no chance: a multishot poll that has fired once leaves them equal. The witness now also compares the ring's armed polls.

A standby carries contexts of AIO too. Only requests move a context's tail, so it makes as many polls of an eventfd, which end at once.
