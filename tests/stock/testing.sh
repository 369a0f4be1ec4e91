# Functions for tests. A test is a bash file that the rig sources, in a subshell.

fails() { echo "FAILS: $*"; exit 1; }
holds() { echo "holds: $*"; exit 0; }
bad() { echo "bad set-up: $*"; exit 2; }

eventually() { # SECONDS COMMAND...
  local end=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < end)) || return 1
    sleep 2
  done
}

# start N COMMAND runs a command that starts a container, and sets task to its address.
start() {
  on "$1" "$2" >/dev/null || bad "$2"
  task=$(on 0 "perch task list | awk '\$2 == \"netns\" { newest = \$1 } END { print newest }'")
}

# client KIND ADDRESS [PORT] starts client.py on g0, and waits for its first answers. verdict KIND ends it, and fails if it did.
client() {
  on 0 "rm -f $1.*; (python3 client.py $* >$1.out 2>&1 & echo \$! >$1.pid; wait \$!; echo \$? >$1.status) </dev/null >/dev/null 2>&1 &"
  eventually 240 on 0 "grep -qs ready $1.out" || bad "no answer from $1"
}

verdict() {
  on 0 "kill \$(cat $1.pid); rm $1.pid; until [ -s $1.status ]; do sleep 0.5; done; tail -n 1 $1.out; exit \$(cat $1.status)"
}

# hosts prints the numbers of the guests that take tasks.
hosts() { (cd "$RUN" && echo g[1-9].disk | tr -d -c '0-9 '); }

kernel() { on "$1" uname -r | cut -d. -f1,2; }

# move N ENGINE moves the task to a guest, and fails unless that engine has carried it.
move() {
  local outcome
  outcome=$(on 0 "perch move $task --to g$1 2>&1") || {
    [[ $outcome != *"did not answer"* ]] || bad "the guests are too starved to answer within half a second: $outcome"
    fails "$outcome"
  }
  expect_engine "$@"
}

expect_engine() { # N ENGINE
  local last
  last=$(on 0 "perch task history $task --json | tail -n 1 | jq -r '[.engine, .not_standby // empty] | join(\": \")'")
  [[ ${last%%:*} == "$2" ]] || fails "the move to Linux $(kernel "$1") was not by $2, but by $last"
}

# first_engine N ENGINE chooses the one that is tried first for tasks which leave a guest, until the test ends.
first_engine() {
  on "$1" "systemctl set-environment PERCH_ENGINE=$2" && restart_agent "$1" || bad "g$1 has no agent"
  engines_chosen+=" $1"
}

remove_tasks() {
  on 0 'cat *.pid 2>/dev/null | xargs -r kill -9; rm -f *.pid' >/dev/null 2>&1
  on 0 "perch task list | awk '\$2 == \"netns\" { print \$1 }' | xargs -r perch task delete" >/dev/null 2>&1
  each "$(hosts)" on '[ -z "$(ls /var/lib/containers/storage/overlay-containers | grep -v containers)" ] || { podman rm --all --force --time 0; podman volume prune --force; }
    for c in $(ctr container ls -q); do ctr task rm --force $c; ctr container rm $c; done' >/dev/null 2>&1
}

clean_up() {
  local n
  remove_tasks
  for n in ${engines_chosen:-}; do first_engine "$n" ""; done
  on 0 "perch uncordon $(for n in $(hosts); do printf 'g%s ' "$n"; done)" >/dev/null 2>&1
}
