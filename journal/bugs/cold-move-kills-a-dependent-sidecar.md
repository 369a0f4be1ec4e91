# A cold move left a dependent sidecar stopped

**Found by** an independent test of the fix for [repeated jobs](cold-move-repeats-or-loses-a-container.md), before any release had it.

**How it showed.** A sidecar ended when its server closed their connection. A cold move signalled the server first, took the sidecar for a finished job, aborted, and started only the server again.

**Cause.** Each container was checked and signalled on its own, so one's check could follow another's signal.

**Fix.** All are checked before the first signal. One that ends after that counts as stopped by the move.

**Tests.** The scripts `containerd-cold-move-kills-a-dependent-sidecar` and `podman-cold-move-kills-a-dependent-sidecar`. The same change for runc alone has no test.

**Cost.** A job that finishes between the check and its signal is started again, as one that finishes just as its signal comes always was.
