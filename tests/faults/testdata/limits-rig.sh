# Sourced after lib.sh and apart.sh by the scripts whose programs run under limits.

# unit CONTROLLER: makes a control group, as systemd does for a service, and sets $UNIT. `STARTED_BY=$T/in-unit start ...` runs `perch run` there.
unit() {
	UNIT=$(cgroups_of unit | grep -m 1 "/$1/" || cgroups_of unit | head -n 1)
	mkdir "$UNIT" && compgen -G "$UNIT/$1.*" >/dev/null || die "a control group with the controller $1"
	tidy() { within 5 remove_cgroups "$UNIT"; }
	printf '#!/bin/sh\necho $$ >%s/cgroup.procs; exec %s "$@"\n' "$UNIT" "$PERCH" >in-unit; chmod +x in-unit
}
