# A moved container lacked part of what its runtime had given it

**Found by** an independent test of the runtimes, in the release. The health checks and the unit were reported after it.

**Cause.** The copy was made from the container's record, and a runtime does more at a start than at a restore.

| Script or test | How it showed | Fix |
|---|---|---|
| `podman-restart-resets-a-moved-volumes-owner` | The first restart changed a volume's owner and mode. | A container with no program fails to start with the new volumes, before their files arrive. That spends Podman's one change. |
| `podman-cold-move-drops-a-pods-sysctl` | A pod's sysctls were the defaults. | They are read from the infra container's configuration. |
| `podman-takes-an-id-prefix-for-a-name` | `db` was taken for the beginning of an id. | Names are compared whole, also before a volume is removed. |
| `move-into-a-taken-cgroup-cuts-anothers-limit` | An arrival imposed its limit on another container. | A cgroup with processes refuses it. |
| `moved-containerd-container-never-starts-after-a-reboot` | Its record named a namespace that had gone. | The agent makes an empty one there. |
| `exec-in-a-moved-container-has-another-clock` | Under runc 1.1 an exec had the target's uptime. | The wrapper runs runc in an equal time namespace. |
| `TestAMovedContainerKeepsItsHealthChecksAndItsVolumesOwner` | No health check ran after a move. | The agent makes the timer that Podman makes at a start. |
| `TestAnAgentWithNamespacesHasTheMachinesMounts` | Under the packaged unit no Podman container arrived. | The drop-in clears `ReadWritePaths`, which gave the agent mounts of its own. |

**What failed.** `LimitCORE=0` was a wrong guess: an agent with that limit took a container in.
With only the time namespace, every exec said "cannot exec in a stopped container": runc compares a start time, which depends on the reader's clock. It now gets a copy of its state with that time.

Neither the timer nor the unit has been run under systemd, and the report about the unit was not repeated exactly.
With the agent under `unshare --mount --propagation slave`, a container arrived, but the machine's Podman could not see its network namespace, and `podman restart` failed. With the machine's mounts that worked.

**Cost.** Two more Podman commands before the freeze of a task with volumes, and one more start of the wrapper in each exec of a moved container. Neither was timed.
