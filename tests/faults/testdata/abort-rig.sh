# Sourced after apart.sh. cannot_restore HOST: its CRIU fails each restore, so a move there aborts after a whole dump.
cannot_restore() {
	mkdir -p failing
	printf '#!/bin/sh\nexec %s --action-script %s "$@"\n' "$(command -v criu)" "$T/failing/script" >failing/criu
	printf '#!/bin/sh\n[ "$CRTOOLS_SCRIPT_ACTION" != pre-restore ] || { echo >>%s; exit 1; }\n' "$T/restores" >failing/script
	chmod +x failing/*; : >restores
	stop "$1" TERM; PATH=$T/failing:$PATH agent "$1" --mover criu --task-log-dir "$T/out-$1"; await_ready "$1"
}
