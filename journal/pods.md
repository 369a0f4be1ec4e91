# Moving pods

**Problem.** Pods had Perch's addresses but could not move, and most containers run under Kubernetes. A pod's node cannot change, kubelet owns its containers' records, and a connection to a ClusterIP lives in one node's conntrack.

## Who makes the target's containers

Under Podman and containerd the agent copies the runtime's record. kubelet would kill a sandbox that it has no pod for, so here the order is reversed: the controller makes a twin, kubelet starts it, and the move finds stand-ins waiting.
The `kubelet` engine therefore only pairs containers by name and sorts mounts. Notes, sweeps and supervisors are the other engines', and so is their behaviour under crashes.

A container's id changes at each restart, so a note bars the *pod*, by its UID, until kubelet removes its directory. An annotation on the old pod would have been less code, but a kubelet that is cut off from the API would not see it, and would start a second copy.

## The twin's labels

| Option | Verdict |
|---|---|
| None until the move has committed | A prototype did this. The twin escapes other pods' anti-affinity and miscounts its own spread. Mending that is a second scheduler. |
| All, from the start | Placement is right. But two endpoints share an address, one unready, and kube-proxy keeps either. In the prototype new connections failed for up to 2 s. |
| Labels for scheduling, removed before it has an address | Not built. It is a race, and a crash loses it. |
| **All, and a policy that refuses an unready status with an address** | Built. The API sees the twin go from Pending to Ready in one step. A client behind kube-proxy that dials every 50 ms was never refused. |

The same rule covers the old pod during the move, which also keeps a Job from seeing it fail. Its cost is that a twin's waiting reason shows only in Events.
The twin's controlling owner is the PodMove, so no ReplicaSet adopts it. A disruption budget still counts it as healthy, so the webhook delays that budget's ordinary evictions.

## The handover

Two pods cannot change owners in one write. An owner that is one over chooses the victim, so it must be one short. It then makes a spare, which for a Job or StatefulSet is a second copy.

| What stops the spare | Verdict |
|---|---|
| Speed | Unsound if the controller dies between the writes. |
| A webhook on every pod's creation | Not built. While the controller is down it must stop all pods, or none. |
| **An admission policy with the PodMove as its parameter** | Built. It runs in the API server. That learns of a hold by a watch, so the controller first tries to break its own, by a dry run. |

A StatefulSet's pod hops twice, since its twin cannot have its name. Deleting the record first would take one hop, but an abort would then lose the pod.

A unit test crashes the controller after each of its writes in turn. After every write it checks that the living pod is in its Service, and that the owner has exactly one pod or is held.

## Services

| Option | Verdict |
|---|---|
| A gateway that runs kube-proxy | Worked in the prototype with no code. One machine carries all Services, and cannot be drained. |
| Moving conntrack entries | Not tried. The far end would still see the old node's address. |
| **Changing the address at `connect` and `sendmsg`** | Built, as four cgroup programs. |

The program must still *see* the Service, or a resolver drops its answers. A map by socket cookie does that, and stays behind in a move. A map from backend to Service needs no state, but would misname a backend that is called directly.
So the hook also sets `SO_MARK` to a hash of the Service, which CRIU carries and every node can look up. The mover clears the mark while it copies unread datagrams, or it would replay them from an address that the socket is not connected to.

The programs are attached without links, so they outlive their process with no BPF file system. A successor fills its maps, attaches, and then detaches the old ones.

## perch drain

First guess: let the store's drain fail harmlessly at targets with no twin, while the controller moves the pods. Each pod aborted at every host and was then reported as having no target. A drain could also have moved a task into a twin that the controller was deleting.
Now a source's assessment says `Scheduled`, and the drain waits. It remembers that, because a check that fell just after an aborted move lacked the word, and the drain moved in.
A plain `perch move` could still hit a waiting twin. So the controller's request id is the twin's UID, and the target refuses a move under any other. Renaming the task for each twin would have needed every router.

## What went wrong

- A dry run was first allowed through, and a budget of zero then refused it for ever. It now gets the 404 of a real move.
- Go's listeners use Multipath TCP, and a pod may not set that sysctl. The CNI plugin turns it off for pods.
- A `subPath` of a ConfigMap that had changed froze the pod at every try: CRIU tried to make the deleted file again. It is now refused beforehand.
- A second twin on the same node found the address still attached, and kubelet waited over 10 s to try again. A retry now waits for the last twin to go.
- The old record, kept for its token, showed as `Error`. The policy now keeps its last status, and it shows as `Terminating`.
- Every PodMove was a parameter of the hold, so 100 moves made each pod's creation 100 evaluations. Only those with a label are now. The API server took 40% of a core before; the load changed too, so the gain alone is not known.
- In one drain of 100 pods an evicted leader kept its lease until it was killed, and nothing moved for most of a minute. Its log went with it, and an idle leader did not do it again. Its stop is now bounded at 2 s.

## Figures

All nodes shared one machine of 32 cores, with their files in memory.

| Work | Target | Result |
|---|---|---|
| Two containers and 1 GiB, 3 × 6 drains | p99 of 100 ms | **Missed.** Medians of 170, 197 and 199 ms; worst 194, 249 and 224. |
| 100 pods | 60 s | 51 and 56 s, with 1% and 7% of the time stolen. A run with 40% stolen was cut off. With about one free core it was not done in 200 s. |
| The same | p99 of 150 ms | **Missed.** 200 and 269 ms, with medians of 157 and 153. |
| Drains with kills | 300 | **78,** in three runs on three shared cores, stopped before their final checks for leaks. An earlier run of 14 passed those. |

A gibibyte adds little to the stall, so the freeze's fixed cost is what is left to cut. It has not been profiled for pods.

The first three long soaks all failed, at drains 6, 11 and 31:

- Twice a sidecar died seconds after a move, and its Service refused connections while it restarted. The first guess was corrupt memory. But it left no trace, and died just as it was asked to print, which points to SIGPIPE.
  runc notes the descriptors of CRIU's shim as the container's, and could look while the shell had redirected one. The *next* move then did not reconnect that pipe. The shim now waits in a subshell, and it has not recurred.
- Once containerd was killed as it started a Job's twin. The twin failed, and the policy that hides an unready status hid that too. It now lets a failed twin through.

## Refused, and not solved

- **HTTP lifecycle hooks.** kubelet sends an aborted twin's `preStop` to the living pod. Ending the stand-ins first needs a way from the controller to each node, and would not cover a twin that someone else deletes.
- **Writable persistent volumes.** Shared ones could work, but the proof of sharing assumes one path on both hosts, and no network file system was at hand to test with.
