# The pod of a dead node blocks its drain

**Found by** an independent test of Kubernetes, with `dead-nodes-pod-blocks-a-drain`. **It is open.**

**Cause.** The pod's policy is `always`, it cannot move, and so its eviction is refused.

**Why it stays.** The script asks that the eviction be allowed once the node is not ready. But all that Kubernetes and the store can know is that the node is silent, and one that is only cut off looks the same.
On such a node the pod runs on with the only copy of its memory, and an allowed eviction would have kubelet kill it when the node returns. `always` promises that no eviction does so.

Kubernetes itself deletes the pod after five minutes, unless it tolerates the node's taint for longer, and the drain then goes on. An operator who knows that the machine is dead can delete the pod, and the policy `prefer` allows the eviction.
