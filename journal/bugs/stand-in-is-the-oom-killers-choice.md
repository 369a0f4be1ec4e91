# A moved Podman container died when one worker should have

**Found by** an independent test of the connectors.

**How it showed.** A moved container met its memory limit. The kernel killed its stand-in, the largest process of the cgroup, and the container exited 137. The script is `moved-podman-container-dies-for-one-worker`.

**Cause.** Podman finds a container's cgroup by the process id that it knows, which is the stand-in's. So the stand-in joined the container's cgroups, with an ordinary `oom_score_adj`.

**Fix.** Podman takes the longest path of any hierarchy, so under cgroup v1 the stand-in now stays out of the memory cgroup, as it did of that for processes. It also gets the score -1000, once it has started runc, which is what protects it under v2.

**What is left.** Under v2 an agent without `CAP_SYS_RESOURCE` cannot set that score. The test machines lack that capability, so the score has not been seen to work.
The stand-in's threads still count against `--pids-limit` under v2. Podman accepts only the container's cgroup or one below it, and a Go program cannot do with one thread.

**Cost.** None.

**Tests.** `TestAStandInStaysOutOfTheMemoryCgroupOfVersion1`, and the script.
