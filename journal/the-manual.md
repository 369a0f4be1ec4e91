# The manual

**The problem.** The manual had grown to 50,000 words in 26 pages of equal rank. Each was true and dense, and none said what to do first. To move one Podman container between two machines, a newcomer needed parts of four pages: deployment, containers, runtimes and network.
Nobody had typed those parts in order on a stock host. Doing so showed that one of the examples could not work there.

## Its design

| Part | For | Rule |
|---|---|---|
| README | Someone who is deciding whether to look further | Under 1,200 words, with every open bug that loses data |
| `docs/guide` | A newcomer, once, in order | One cluster from the first page to the last. Commands, what they print, and the common case. |
| `docs/reference` | Someone with a question | One topic a page, with every exception |
| `docs/design.md`, `docs/performance.md` | A contributor, or a sceptic | One move through the layers; each figure once |

Procedures moved from the reference to the guide, and the reference links to them. The guide repeats a rule only where a step needs it, and then without its exceptions.
The README's twelve limits became five. Each of the others was looked up in the reference before it was dropped.

| Question | Chosen | Not chosen |
|---|---|---|
| The first cluster | One replica and two hosts. Page 6 adds two replicas, and so also teaches how to replace one. | Three replicas and two routers, as the old page had. That is up to seven machines before the first move. |
| The first client | On the operator's machine, through a gateway | `machine-address`, which needs an agent there and a cordon. A client in a container, which the next drain would move too. |
| How hosts get keys | By token | The shared `host.pem`, which takes no new host after the first revocation |
| Addresses | Written out, with each block's first line naming its machine | Variables for the reader to set. Such a block cannot be typed as it stands, nor played by a script. |
| Keeping it true | `tests/stock/follow-guide` plays the pages themselves, and CI plays those of Kubernetes | A second copy of the commands, as in `tests/stock/manual.sh`. Such a copy can pass while the manual is wrong. |
| The example of a refusal | A POSIX message queue, which one command makes | `--interactive`, the first guess. Its dry run said that it would move. |

The guide came to about 9,500 words, where 12,000 were planned. What was left to add were exceptions, which the reference has.

## How it was followed

A script typed the blocks, and no person has read the guide as a newcomer would. Two sets of machines were used. Both had one Debian 13 image, with systemd 257, Podman 5.4 and netavark, Debian's containerd, and CRIU 4.2.1.
It was `tests/stock/build-image`'s, without the other kernels and servers, and without Debian 13's own CRIU.

| Machines | What differs from a stock host |
|---|---|
| **Guests** under QEMU's emulation, with Debian's 6.12 | They shared two cores with other work, and `perch status` once took 46 s. |
| **Namespaces:** the same image, booted by its systemd in namespaces of this machine | Linux 7.3, no AppArmor, no `CAP_SYS_RESOURCE`, and a cgroup v2 with no controllers. So containers had no limit on processes, every hard limit on cores was 0, `ctr run` was given `--cpu-shares 0`, and the program of `perch run` was root. |

| Page | Guests | Namespaces |
|---|---|---|
| 1 | | Run on this machine itself, with a binary that was already built |
| 2 | Followed to its end, with the two repairs below | Followed |
| 3 | Followed as far as `--ip6`. The first `perch move` exited 4 when the starved leader went silent, and the move then committed, by CRIU. **The moves of containerd's container and of the program were not completed.** | Followed |
| 4 | **Not followed** | Followed |
| 5 | **Not followed** | **Not followed.** `tests/kubernetes/run` plays its three blocks, which differ only in comments from those that it played before. |
| 6 | **Not followed** | Followed, with the power cut and the restore |
| 7 | **Not followed** | Followed, also from the package of 0.6. A client's connection lasted through that roll, and through a move after it. |

At 3fc10707, pages 2, 3, 4, 6 and 7 ran in one go, on fresh machines in namespaces. The script checks exit codes, and not what is printed.

These were not followed anywhere:

- **The downloads.** The guests have no Internet, so the images were Debian's redis under the public image's name. In a fresh Debian 13, the block for CRIU ran as far as its second `apt-get update`, which refused this machine's mirror of Debian 14 as expired. `build-image` had fetched the same six packages. The line that finds the mirror was added later, and tried only on Debian 12.
- Prometheus's settings, `perch replica replace`, `--from-checkpoint`, going back a release, and the removal of Perch from Kubernetes. They are taken from the reference.
- The reboot and the power switch of `follow-guide` under QEMU. In namespaces, other functions stood in for them.

The outputs in the guide are those of the namespaces, from several runs. One was edited: the refusal on page 4 had a second obstacle, for the missing `CAP_SYS_RESOURCE`. No time in them measures anything.

The units' order, which had never been tried, holds in namespaces. A Podman container with `--restart always` and a named task ran again after a power cut and after a reboot. At a shutdown both containers' scopes stopped before the agent, and no task was left lost.

## What it found

In the product:

| Found | Outcome |
|---|---|
| On a packaged host, `perch run`, `exec` and `copies` looked for the agent of `perch up`. The old manual's example failed so. | [Fixed.](bugs/packaged-hosts-commands-miss-their-agent.md) |
| The agent's unit has `LimitCORE=0`. Without `CAP_SYS_RESOURCE`, a target then refuses every task with the usual unlimited hard limit. **The dry run says that such a task would move.** | Not fixed. Hosts with that capability are not affected. |
| If over 10 s pass between the source's reading of its clocks and the start of the standby, the standby's clocks lag by the excess. That is found only in the freeze. A guest froze twice in vain, with lags of 45 and 27 s, and CRIU then carried the task. | Not fixed. By reading, a slow pull of an image does the same. |
| For `podman run --detach --interactive`, the dry run foretold a standby, and the move went to CRIU in its freeze. | Not explained. |

In the manual:

| Found | Repair |
|---|---|
| CRIU's packages need `libprotobuf-c1`. The stock image had hidden that, since it has Debian 13's CRIU too. | The guide installs it. |
| An exported `PERCH_CLUSTER` overrides the `cluster` of `--config`, so `perch store init` failed where the operator's machine is also a replica. | The guide passes `--cluster`. |
| A network that names tasks after containers refuses the names that Podman makes up, since they have an underscore. | The guide says so. |
| The first draft said that a container keeps its logs. Under systemd, Podman logs to the journal, which stays behind. | Corrected. |
| `podman restart` gives a container a new address, which "permanent" had not led one to expect. | The guide has a section on it. |
