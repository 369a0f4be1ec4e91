# An independent test of pods

The tester was a model that had not written the code. It read the changes to Kubernetes since 0.6 (03d60170), and played scripts on 489f5c0b.
It had about eight minutes of play, five clusters at once on eight cores. Each script ran once, so this says nothing of rare faults or of speed.

## Found

Both are regressions, and each control holds.

| Script | What happens | Release 0.6 | Cause |
|---|---|---|---|
| `move-deletes-a-projected-directory-in-use` | A program's working directory is in a projected volume. After a move, it cannot open its files by their relative names. The ConfigMap is immutable, so kubelet would never have replaced that directory. | Refuses the move | `checkNodeFilesUnused` takes a planted version for carried, but `announceVersions` removes it. An open file outlasts that, and a directory's entries do not. |
| `move-drops-a-pods-own-preference` | A pod prefers, with weight 100, any node but one that it names. A move deletes that preference, and the pod went to that node. | Keeps it, and takes another node | `shun` knows its own term only by its shape. |

No fix was tried. The first could refuse a working or open directory again, or keep the planted version while one is in it. The second could note its own term in an annotation.
By the code, a program that has only remembered a resolved path in such a volume loses it too, as it did in 0.6. That was not played.

## Held

`holds-namespace-deleted-between-hops-ends` is new, and shows that a twin's finalizer does not strand its namespace. Its control was not played. These all exited 0:

- `cancel-between-hops-deletes-the-pod`
- `copy-hides-a-failed-network-probe`
- `drain-deletes-a-drivers-workers`
- `eviction-says-a-pod-has-moved-that-stays`
- `excused-probe-makes-an-unready-pod-ready`
- `freeze-without-perch-services-fails-a-liveness-probe`
- `holds-namespace-deleted-between-hops-ends`
- `holds-pod-between-hops-ends-with-its-owner`
- `job-that-ends-in-mid-move-runs-again`
- `label-policy-keeps-an-old-record-in-its-budget`
- `label-policy-strands-a-moved-pod`
- `move-makes-an-unready-pod-ready`
- `moved-pod-never-hears-of-its-new-token`, only its control
- `moved-pod-reads-that-it-has-no-labels`
- `moved-pods-secret-outlasts-it`
- `orphaned-statefulset-loses-its-moved-pod`
- `other-policy-hides-the-hold`
- `pod-deleted-between-hops-comes-back`
- `pod-deleted-between-hops-skips-its-finalizer`
- `pod-move-deletes-what-the-pod-owns`
- `pod-that-ends-between-hops-is-deleted`
- `pod-that-watches-its-token-never-moves`, only its control
- `preempted-twin-kills-its-pod`
- `second-hop-undoes-changes-to-a-pod`
- `statefulset-scaled-to-zero-keeps-its-moved-pod`
- `stopped-agent-fails-a-pods-liveness-probe`
- `tenants-pod-with-a-liveness-probe-never-moves`
- `twin-deleted-without-a-controller-kills-its-pod`

The other scripts of `pods-rig.sh`, which are most of them, were not played.

## The tests that were changed

These were only read.

| Change | Is it as strict? |
|---|---|
| Evictions expect 200 instead of 404 | Yes. They still count moves and match the words, a repeat must get 404, and a new test checks that the eviction meets only the terminating record. |
| An open token is no longer refused | Yes for the token, whose old and new contents are checked. But that was the scenario's check of `checkNodeFilesUnused`, which it now never sees refuse. |
| The fallbacks for 0.5 | The tests went with their code. The unprobed twin's test now sets the annotation by hand, and keeps its assertions. |
| `TestAPodThatHopsWhileItIsHandedOverFollowsItsOwner` | Yes. It only lets the deleted twin lose its finalizer. |
| `paused-services-fail-a-frozen-pods-probe` | Its verdict is the same, and it waits longer. It no longer pauses the target's `perch-services` before the freeze. |

Reading found no way for an eviction that is let through, or the handover's dry run, to delete a living pod.
The standby passes every probe of a pod that it has no will for, while both the agent and `perch-services` are away. By the code, that includes a pod with one container that keeps crashing. It was not played.

## The two regressions' fixes

- A process that holds a *directory* of a projected volume is refused again, as in 0.6. Only an open file outlasts the removal of its version.
- The preference that avoids a failed node now also names `failed-moves.perch.example`, and only a term with that name is replaced. Telling it by its shape was a guess.
