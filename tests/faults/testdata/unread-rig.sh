# Sourced after lib.sh and record-rig.sh by the scripts about a Go task that moves with a message unread.

# build_from SOURCE OUTPUT
build_from() {
	mkdir "$T/$2.src" && cp "$(dirname "$0")"/unread-rig.d/*.go "$1/go.sum" "$T/$2.src" || die "no sources"
	(cd "$T/$2.src" && sed '1s/.*/module lab/; /^tool /d' "$1/go.mod" | sed '/^tool (/,/^)/d' >go.mod &&
		go mod edit -require perch.example/perch@v0.0.0 -replace perch.example/perch="$1" &&
		GOPROXY=off go build -buildvcs=false -trimpath -mod=mod -o "../$2" .) >"$T/build.log" 2>&1 || die "go build: $(tail -n 8 "$T/build.log")"
}
build_05() { mkdir old && git -C "$PERCH_SOURCE" archive 9303c322 | tar -x -C old || die "the source of 0.5"; build_from "$T/old" lab05; }
lab() { spawn "$1" "$1" "$T/$2" "$1" "$(ip_of "$1"):7420"; within 10 grep -q started "$1.log" || die "the agent of $1"; }
# begin_move PROGRAM_OF_A PROGRAM_OF_B: returns while b restores the task $t.
begin_move() {
	cluster; machine a b; lab a "$1"; lab b "$2"
	t=$(perch task create -q --kind db --host a) || die "the task"
	{ echo "pay 100"; sleep 60; } | perch stream "$t" >stream.log 2>&1 &
	within 10 grep -q accepted a.log || die "the stream"; sleep 0.5
	spawn move op "$PERCH" move "$t" --to b
	within 10 grep -q restoring b.log || die "the move"
}
replicas() { kill -"$1" "${PID[s1]}" "${PID[s2]}"; }
# judge HOST: how long the message takes once the task runs there. The majority returns after 8 s.
judge() {
	within 10 grep -q resumed "$1.log" || die "the task did not resume"
	local began=$(now) took
	within 8 grep -q ^got "$1.log"; replicas CONT; within 15 grep -q ^got "$1.log"
	took=$(($(now) - began))
	verdict "the running task got its waiting message after $took ms" is "took < 2000"
}
