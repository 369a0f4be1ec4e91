# Every twin went to a node with another image

**Found by** an independent test of Kubernetes, with `drain-sends-every-twin-to-a-node-with-another-image`.

**Cause.** The controller gave a move up at any difference between a pod and its twin, even one that was the node's. The next eviction began a new PodMove, which knew of no failure, and the scheduler chose the same node.

**Fix.** Another image or address now counts against the twin's node, so the next try shuns it. A new PodMove also inherits the nodes that failed the same pod's last one, up to 32, in an annotation.

**Cost.** If every node has another image, an eviction makes three twins before it is refused, where it made one.

**Tests.** That script, `TestATwinThatMeetsAnotherImageIsTriedElsewhere` and `TestAPodsNextMoveShunsTheNodesThatFailedItsLast`.
