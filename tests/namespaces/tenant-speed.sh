#!/usr/bin/env bash
# What tenants cost, and what one tenant's flood takes from another, on three hosts joined by a bridge.
#
#   tenant-speed.sh PERCH [RUNS [SECONDS]]
#
# It needs root, iperf3, redis and ip, about 12 idle cores, and runs in namespaces of its own, which end with it.
set -euo pipefail
if [[ $$ != 1 ]]; then
  [[ $# -ge 1 ]] || { echo "usage: $0 PERCH [RUNS [SECONDS]]" >&2; exit 2; }
  exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
perch=$(realpath "$1") runs=${2:-3} seconds=${3:-2}
mount -t tmpfs tmpfs /run
cd /run

on() { nsenter --net="/run/netns/n$1" "${@:2}"; }
await() { for _ in {1..200}; do "$@" >/dev/null 2>&1 && return; sleep 0.05; done; "$@"; }
ip link add lan type bridge
ip address add 192.0.2.9/24 dev lan
ip link set lan up
ip link set lo up
"$perch" keygen cluster --replicas 192.0.2.9:7400 >/dev/null
export PERCH_CLUSTER=/run/cluster PERCH_RUN_USER=root
store=(--listen 192.0.2.9:7400 --data-dir data --runtime-dir marks)
"$perch" store init "${store[@]}" >/dev/null
"$perch" store "${store[@]}" 2>store.log &
"$perch" router --listen 192.0.2.9:7401 2>router.log &
await sh -c "'$perch' status | grep -q 192.0.2.9:7401"
for n in 1 2 3; do
  ip netns add n$n
  ip link add to$n master lan up type veth peer veth netns n$n
  on $n ip address add 192.0.2.$n/24 dev veth
  on $n ip link set veth up
  on $n ip link set lo up
  on $n "$perch" host --listen 192.0.2.$n:7402 --name h$n --rack r --namespaces 2>host$n.log &
  await on $n "$perch" run --host h$n true
done

# task HOST TENANT [FLAG...] COMMAND...
task() { on "$1" "$perch" run --host "h$1" --tenant "$2" "${@:3}" 2>>tasks.log; }
for tenant in default red blue; do
  task 2 $tenant --name server sh -c 'iperf3 --server & exec redis-server --protected-mode no --save ""' >/dev/null &
  await task 1 $tenant redis-cli -h server ping
done
"$perch" tenant peer red friend >/dev/null
address() { "$perch" task get "server@$1" | awk 'NR == 2 { print $1 }'; }

# flood HOST TENANT: blue sends that tenant's server datagrams, as fast as one core can, until the file "flooding" goes.
flood() {
  task "$1" blue python3 -c 'import os, socket, sys
s, data = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM), bytes(1200)
while os.path.exists("flooding"):
    for _ in range(1000): s.sendto(data, (sys.argv[1], 9))' "$(address "$2")"
}

# measure LABEL CLIENT SERVER [FLOOD...]
measure() {
  local to flooder=
  to=$(address "$3")
  touch flooding
  (($# == 3)) || { flood "${@:4}" & flooder=$!; sleep 0.3; }
  printf '%-26s' "$1"
  task 1 "$2" iperf3 --client "$to" --time "$seconds" --format g | awk '/receiver/ { printf "%6s Gbit/s", $(NF - 2) }'
  task 1 "$2" redis-benchmark -h "$to" -t get -c 8 -n $((seconds * 30000)) --csv | awk -F'"' '/GET/ { printf "%8d GET/s\n", $4 }'
  rm flooding
  [[ -z $flooder ]] || wait $flooder
}
for ((run = 0; run < runs; run++)); do
  measure "default tenant" default default
  measure "one tenant" red red
  measure "peers" friend red
  measure "denied flood, from afar" red red 3 red
  measure "denied flood, same hosts" red red 1 red
  measure "own flood, from afar" red red 3 blue
  measure "own flood, same hosts" red red 1 blue
done
