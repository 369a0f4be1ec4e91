# A moved pod never heard of its new token

**Found by** an independent test (`moved-pod-never-hears-of-its-new-token`, `pod-that-watches-its-token-never-moves`).

**How it showed.** A program that reloads its token on inotify events got none, and 68 s later the API server answered 401. With a watch on the file itself, each try froze the pod and aborted in CRIU.

**Cause.** A projected or downward API volume is the twin's own. Its files change under the pod with no event, and lie in a directory that is named by another time, so a watch finds nothing to attach to.

| Option | Verdict |
|---|---|
| Refuse a pod that has such a watch | Client libraries do this by default, so their pods would never move. |
| Copy the volume as a ConfigMap is, and let kubelet put the twin's back | Not built. A ConfigMap's copy is safe because kubelet finds nothing to change. A token always differs, so any sync of the twin during the copy would undo it, for every pod with a token. And the pod would keep a dying token until a sync came. |
| Plant the pod's version beside the twin's, and remove it after the resume | Chosen. kubelet minds only the directory that `..data` names, so the two never meet. `..data` is the twin's throughout, so a pod that watches nothing sees no difference. |

After the resume, the agent replaces `..data` with an equal link and removes what it planted. Those are the events of kubelet's own update. It exchanges the link and looks at what came out, since a plain rename could undo an update that kubelet had just made.
The same mechanism carries an open token, which was refused, and a ConfigMap that a `subPath` keeps from being copied, which had the same silent swap.

The versions are read before the copy. The controller's own annotation makes kubelet rewrite a volume that lists annotations just then, so the source waits up to 2 s for that. A token that is renewed during the copy still aborts that one try, if the pod watches the file.

A target of 0.6 ignores the versions, and behaves as before. From a source of 0.6, a watch on the directory is told.

**Tests.** `TestAPodHearsOfItsTwinsVolumesAsOfAnUpdate` and its neighbours, and the pod `holder` of `tests/kubernetes/run unusual`.

**Cost.** A few small files are read and written before the freeze, and one link after it. The freeze gains no step.
