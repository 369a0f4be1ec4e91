# A twin's deletion in the foreground took a running pod's objects

**Found by** a reading of the limits of [an earlier fix](second-hops-retry-deletes-what-its-twin-owns.md).

**How it showed.** A ConfigMap had been given to a second hop's twin, which has the pod's name. A client deleted that twin by its UID and in the foreground. The ConfigMap went, though the pod lived (`foreground-deletion-of-a-twin-deletes-a-pods-objects`).

**Cause.** The twin's finalizer keeps the record until its objects have been passed on. But for such a deletion the garbage collector takes the objects first, and waits for no finalizer.

| Option | Verdict |
|---|---|
| Turn the deletion into one in the background | A webhook cannot change a deletion's options. |
| Refuse the collector's deletion of each object | Not built. It needs a webhook on the deletion of every kind. |
| Refuse the deletion, except from the collector | Not built. The collector passes on a PodMove's deletion in the foreground, which leaves the pod alive too. |
| **Refuse it from everyone** | Chosen. |

**Fix.** The policy `perch-dependents` refuses a deletion in the foreground of a record that has that finalizer. It needs no controller.

**Cost.** Such a client gets `Forbidden`, and must delete in the background, as Kubernetes' own controllers do. When an owner is deleted in the foreground, the controller deletes the twin in the collector's place.

**Tests.** That script, `holds-twin-that-owns-objects-ends-with-its-owner` and `holds-pod-between-hops-ends-with-its-owner`. The first took a refusal for a failed set-up. It now goes on to delete the twin in the background, and its verdict is unchanged.
