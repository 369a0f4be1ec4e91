# Settings and the package

## One list of settings

A settings struct beside the flags would drift from them. Instead the file and the environment feed the flags
themselves, so a new flag is a setting at once, with the same parser. Values are taken as written, which keeps YAML
from turning the rack `010` into 8. Variables carry the role, since one machine may run all three.

`--check` is a flag of the node's own command for the same reason: it cannot read settings differently.

A host's file was rewritten in 31 ways that editors and people produce. None was misread. Those with a code fence,
a no-break space after a key, or an empty or misspelt value were refused. One message quoted the logging library,
and now lists the levels.

## The package starts nothing

Debian's habit is to restart a service on upgrade. Here that would lose a host's tasks, and a fleet-wide upgrade
would restart every replica at once. So the scripts only make the user and two directories.

## What separate machines showed

The commands of the deployment page were extracted and run unchanged on eight VMs at MTU 1,500, each in a minimal
Debian 12 booted with systemd in a container. They worked the first time. Then, under one stream and a drain of 501
tasks, every node was reloaded and its package reinstalled, one replica was killed, and the other replicas and the
routers were restarted. The stream's 1,700 lines came back intact, and each replica found its disk proven.

The page had no way to run `perch run` under the host's unit, which has no root. A drop-in was tried there, and a
program outlived a restart of its agent; the package now ships it.

## go install

The module's path has no host, so `go install PATH@VERSION` cannot find a git repository by itself. The documented
way is a clone. `packaging/check` also serves the last commit as a module from a directory, and installs that.
