# What the interfaces add to a move

**The question.** How much longer does a move, a dry run or a drain take through the command, the API or `kubectl drain` than the move itself?

## The table

One Redis moves with its memory, under containerd, between hosts on one machine. Each rig had four cores of a machine with a load of about 60, and no time was stolen. Times are in seconds, three runs each, on 3c2e6ec1.
`benchmarks/interfaces` gives the first two columns, and compares Redis's digest afterwards. It calls the API with `curl`, over a new connection each time. `tests/kubernetes/run timing` gives the third, and does not check the values.

| | The command | The API | kubectl |
|---|---|---|---|
| A move, small | 0.55, 0.34, 0.42 | 0.45, 0.34, 0.34 | 4.6, 3.9, 3.6 |
| A move, 512 MiB | 1.33, 1.41, 1.27 | 1.44, 1.31, 1.34 | 3.8, 4.6, 5.2 |
| A dry run, small | 0.06, 0.06, 0.07 | 0.07, 0.06, 0.08 | 0.37, 0.17, 0.15 |
| A dry run, 512 MiB | 0.08, 0.09, 0.08 | 0.07, 0.09, 0.08 | 0.13, 0.15, 0.13 |
| A drain, small | 0.70, 0.57, 0.63 | 0.65, 0.62, 0.60 | 4.4, 5.0, 4.1 |
| A drain, 512 MiB | 1.76, 1.76, 1.72 | 1.60, 1.92, 1.85 | 5.7, 5.2, 5.1 |

kubectl's move is one eviction, and its drain has a `--pod-selector`. Its dry run reads only the pod's record. Two other runs of its drains gave 3.4 to 4.5 s and 3.8 to 6.9 s, and ten small pods took 9.7 to 11.2 s.

- The command and the API cannot be told apart. An earlier measurement with tasks that copy nothing put the command's own start at about 20 ms.
- A drain ends 0.2 to 0.5 s later than a move, since it waits until the host is [safe](../docs/reference/protocols.md#safe-to-switch-off).
- **kubectl adds about 3 s, which is kubelet's start of the twin.** A new pod took 2.8 to 3.8 s to become ready in the same cluster. By the controller's log, a small pod's drain spent 0.4 s on the check, 2.3 to 3.4 s on placing the twin, 0.3 to 0.5 s on the move, and 0.2 to 0.3 s on the handover.
- A container that mounted the machine's `/usr`, `/lib` and `/lib64` read-only took 2.2 to 4.2 s to move, and 0.8 to 1.0 s to check, through either interface. That was not traced.

## The worst gap was a minute

A drain with a selector took **65.7 s** on 7b85f920, in one run, and 67 and 70 s on cc1590cf. So did any drain by a service account, by the code.

A moved pod's old record stays for a minute, so that its token works. kubectl waits for that record after an eviction that succeeds, and takes 404 for done. The controller answered 404 only when a person drained every pod of a cordoned node.

| Option | Verdict |
|---|---|
| Answer 404 on any cordoned node | An evictor with a limit would not count the move, and would take another pod. That is [a wrong answer that was fixed](bugs/eviction-that-moves-a-pod-counts-as-failed.md). |
| Let the record go sooner | The pod's token would stop working before its client has read the new one. |
| Let it go if the pod has never read its token | kubelet reads that file at every sync, so its time of access says nothing. |
| **Tell kubectl from such an evictor** | Chosen. |

We had first given that last option up, because an admission request has no user agent. But before admission, the API server records who manages each field of the body, and names that manager after the user agent. kubectl's eviction always has the field `deleteOptions`.
So on a cordoned node the controller now answers 404 if that manager is kubectl (`controller/success.go`). That also spares a pod with no token the wait of 3 s. A tool with another name, such as kured, still waits.

`drain-of-some-pods-waits-a-minute` shows it with the real API server, and `TestOnlyKubectlIsSparedTheWaitForAnOldRecordInADrainOfSomePods` guards the rule.

## Hosts that have no mover

On cc1590cf, a drain of programs on such hosts started its first move after 505 to 580 ms, where 0.7 took under 10. The driver waits for the source's `wire.Room`, and a host whose mover checks no tasks never sent one, so it waited out `roomTimeout` (`driver/briefing.go`). That was not measured again.
