# Kubernetes

**Problem.** Kubelet probes a pod's address from the node's own namespace, which had no route to tasks. On two nodes, pods with an HTTP liveness
probe had restarted four times after 85 s, and were in CrashLoopBackOff. Nor could a pod reach the `kubernetes` Service.

## How a machine reaches tasks

| Option | Verdict |
|---|---|
| A veth pair and a /128 route for each pod | Not built. Probes would outlast a stopped agent, which is a real gain. But the machine would reach only its own pods, so kube-proxy and the API server would need something more, and a probe would pass for a pod that Perch has cut off. |
| A gateway on each machine | Not built. Hosts choose among gateways, and 40,000 is too many. It also needs an IPv6 network outside. |
| The agent injects packets from a link-local source | Not built. It is a second packet path, again for local tasks only. |
| An ordinary task whose device is in the machine's namespace | Built. The packet path is unchanged, the source is checked as for any task, and restarts need nothing new. It costs one row of the table for each machine that asks. |

It is off by default because it opens the machine's listeners to every task.

**Pinning.** A drain would wait for ever for such a task. Deleting it in a drain would fail the probes of the pods that are still there. So the store
pins it, by kind, and the gateways' tasks share the rule. Each host's list of pinned tasks follows from the kinds, so no format changed. A cordon does not
keep one away, or a node that boots in maintenance would have no address. The rule does not depend on the edition, so an older log in which Go tasks
had one of the two kinds' names would replay differently. The changelog says so.

**Deleted, not lost.** Keeping the address through a reboot would suit `--advertise-address`. But then a host that was "safe" would lose a task when it
was switched off, alerts on lost tasks would fire, and a scheduler's batch restart would be refused for it. So it ends with the incarnation.

**What an ordinary ending would have done.** The end of a task calls the mover's `Discard`, which may kill every process in the namespace, and lowers
`tcp_orphan_retries` there. Here that namespace is the machine. Both were found by reading, and a test now holds them off. The device's route has
metric 256 and a gateway's 1,024, so in one namespace the first would silently drop what the second forwards. Whichever comes second is now refused.

## Services

| Option | Verdict |
|---|---|
| Set `KUBERNETES_SERVICE_HOST` in each pod | Not tried. It changes every manifest, and does nothing for other Services. |
| Translate Service addresses in the agent | Not built. It is kube-proxy again, with state that would have to move. |
| A second interface to the node, and kube-proxy with `--masquerade-all` | Worked with no code. The node translates, and sends on from its own address, which is the only source that its device accepts. |

A plugin chained after Perch's would get the same interface name, so the second interface is a second network: `max_conf_num = 2`. containerd takes the
pod's IP from `eth0`.

## What was run

Two virtual machines of 4 cores, with the components started by hand and one Perch replica. The API server was advertised at the machine's address,
and then at an ordinary IPv6 address on a VXLAN link. Pods on both nodes listed pods with their service account, the first way and the second. Probes ran every second.

| | Result |
|---|---|
| Three agent restarts (two by SIGKILL), echoes every 10 ms, twice | The longest stalls were 211 and 213 ms between pods, and 211 and 216 ms through a ClusterIP. That is one retransmission timeout. No container restarted. |
| The agent down for 6 s | The web container on that node was restarted by its probe. |
| A NetworkPolicy that denies all ingress | Accepted, and requests still passed. |
| `perch drain` of a node with pods, no mover | The moves aborted and the pods ran on. After `kubectl drain` it was safe in 217 ms, with its address in place. |
| The store down | A deleted pod stayed in Terminating, with "no majority" in kubelet's log. |

Not run: kubeadm, a reboot, webhooks, DaemonSets, Services of the type LoadBalancer, and the packaged units.

## IPv4

These ran on one machine, between two agents with separate directories, so that CRIU carried the process.

| Way | Result |
|---|---|
| `ptp`, a connection open | The move aborted: "Can't bind inet socket back". The connection carried on. |
| `ptp`, none open | It moved in 169 ms, and the next dial gave "network is unreachable". |
| TAYGA 0.9.2 behind a gateway | One connection lasted through three moves, with 513 echoes and a longest stall of 67 ms. |
| 464XLAT, with a second TAYGA in the task | Not tried. It wants a second IPv6 address and a device that no mover carries. |

## Pods' stalls under CRIU

The manual had these figures before the standby and a host's schedule existed. They have not been measured again in this form.

A stall is a client's longest wait in one move. These ran on 32 cores of an AMD EPYC, with the nodes' files in memory. No write was lost, and no connection broke or was refused.

| `tests/kubernetes/run` | Work | Result |
|---|---|---|
| `large 1024 6` | Six drains of a pod with two containers and 1 GiB | In three runs, median stalls of 170 to 199 ms, and at worst 194 to 249 |
| `many 100` | One drain of 100 small pods, each behind a Service | 51 and 56 s, with p99 stalls of 200 and 269 ms. A third run, with 40% of its processor time stolen, did not finish in the time allowed. |
