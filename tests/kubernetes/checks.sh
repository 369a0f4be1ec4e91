# What the scenarios share.

fail() { echo "FAILED: $*" >&2; exit 1; }

# check WHAT COMMAND...
check() {
  local output
  output=$("${@:2}" 2>&1) || fail "$1"$'\n'"$output"
  say "$1"
}

# says PATTERN COMMAND...: its output matches, whatever its status.
says() {
  local output
  output=$("${@:2}" 2>&1)
  [[ $output =~ $1 ]] || { echo "$output"$'\n'"does not match: $1"; return 1; }
}

# pod APP PATH: a field of the application's pods, by jq.
pod() { kubectl get pods -l "app=$1" -o json | jq -r ".items[] | $2"; }
inside() { kubectl exec "$(pod "$1" .metadata.name)" --quiet -- "${@:2}"; }
ready() { eventually kubectl wait pods --for condition=Ready --timeout 0 -l "app=$1"; }
restarts() { # of all but twins that have been given up
  kubectl get pods -o json |
    jq '[.items[] | select(.metadata.annotations["perch.example/arrival"] | not).status | .containerStatuses[]?, .initContainerStatuses[]? | .restartCount] | add'
}

# only NODE: new pods go there, until the next drain.
only() { kubectl cordon -l "kubernetes.io/hostname!=$1" >/dev/null && kubectl uncordon "$1" >/dev/null; }

# drain NODE [FLAG...]: runs kubectl again if no controller answered, as the manual says.
drain() {
  local output end=$((SECONDS + PATIENCE))
  kubectl uncordon -l "kubernetes.io/hostname!=$1" >/dev/null || return
  until output=$(kubectl drain "$@" --ignore-daemonsets --delete-emptydir-data --timeout "${PATIENCE}s" 2>&1); do
    echo "$output"
    [[ $output == *"failed calling webhook"* ]] && ((SECONDS < end)) || return
    sleep 0.3
  done
  echo "$output"
}

# evict POD [NAMESPACE]
evict() {
  kubectl create --raw "/api/v1/namespaces/${2:-default}/pods/$1/eviction" -f - <<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'"$1"'"}}'
}
moves_have_ended() { kubectl get podmoves -o json | jq -e 'all(.items[].status.phase; . == "Succeeded" or . == "Failed")'; }

# deploy NAME POLICY COMMAND [JQ]: a Deployment of one pod, and its Service. The filter changes the pod's spec.
deploy() {
  jq -n --arg name "$1" --arg policy "$2" --arg command "$3" '{app: $name} as $labels |
    {apiVersion: "v1", kind: "Service", metadata: {$name}, spec: {selector: $labels, ports: [{port: 6379}]}},
    {apiVersion: "apps/v1", kind: "Deployment", metadata: {$name}, spec: {selector: {matchLabels: $labels}, template: {
      metadata: {$labels, annotations: {"perch.example/move": $policy}},
      spec: ({runtimeClassName: "perch", terminationGracePeriodSeconds: 1, enableServiceLinks: false,
        containers: [{name: "main", image: "redis:8", command: ["sh", "-c", $command]}]} | '"${4:-.}"')}}}'
}
create() { kubectl create "$@" -f - >/dev/null || die "a workload"; }
REDIS='exec redis-server --protected-mode no --save "" --enable-debug-command yes'

# ask_probe ADDRESS [reset]
ask_probe() { curl --silent --show-error --max-time 120 "http://[$1]:8080/${2:-}"; }

# unbroken ADDRESS: the probe has seen nothing wrong, and each of its connections gets further.
unbroken() {
  local before
  eventually ask_probe "$1" && before=$(ask_probe "$1") && eventually has_gone_on "$1" "$before" && says '"failures":\[\]' ask_probe "$1"
}
has_gone_on() {
  ask_probe "$1" | jq -ec --argjson before "$2" '., (.failures != [] or all(.lines | to_entries[]; .value.count > $before.lines[.key].count))'
}

one_task_each() {
  diff <(perch task list --kind netns --json | jq -r .address | sort) \
    <(kubectl get pods -A -o json | jq -r '.items[] | select(.spec.hostNetwork or .metadata.deletionTimestamp or .status.phase == "Succeeded" | not) | .status.podIP' | sort)
}

# nothing_leaked takes a minute, for which a pod's old record stays.
nothing_leaked() {
  local node
  one_task_each || return
  for node in "${NODES[@]}"; do says '^$' on "$node" find /var/lib -maxdepth 2 -path '/var/lib/perch-runc/*' || return; done
}

# percentiles: of the numbers on its input.
percentiles() { jq -rs 'sort | "\(length) stalls: median \(.[length / 2 | floor]), p99 \(.[length * 0.99 | ceil - 1]), worst \(last) ms"'; }
