# Sourced after files-rig.sh by the scripts that upgrade a running cluster. It begins with the binary $OLD, by default $RELEASE_07.

cp "${OLD:-${RELEASE_07:-}}" old || die "it needs RELEASE_07"
NEW=$PERCH PERCH=$T/old

# restart NODE...: one at a time, with $PERCH.
restart() {
	local m
	for m; do
		stop "$m" TERM
		case $m in s?) replica "$m" ;; r?) router "$m" ;; *) agent "$m" ${FILES[$m]:+--mover criu --task-log-dir "$T/out-$m"} ;; esac
		within 15 ready "$m" && within 15 perch status --servers || verdict "$m did not come back: $(tail -n 1 "$m.log")" false
	done
}
# upgrade HOST...: the steps of docs/reference/upgrades.md.
upgrade() {
	perch backup save before.bak >&2 || die "the backup"
	PERCH=$NEW; restart s1 s2 s3 r1 r2 "$@"
	perch upgrade finish >finish.log 2>&1 || verdict "the finish: $(<finish.log)" false
}
