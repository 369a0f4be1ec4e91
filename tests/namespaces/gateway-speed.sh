#!/usr/bin/env bash
# TCP's throughput and ping's round trip between two tasks, and between a task and an ordinary host through a gateway.
#
#   gateway-speed.sh PERCH [RUNS [SECONDS]]
#
# It needs root, iperf3, ip and ping, and runs in namespaces of its own, which end with it. Machine 1 has the gateway and
# the client tasks, 2 has the servers, and 3 is outside. A build without gateways gives only the rows between tasks.
set -euo pipefail
if [[ $$ != 1 ]]; then
  [[ $# -ge 1 ]] || { echo "usage: $0 PERCH [RUNS [SECONDS]]" >&2; exit 2; }
  exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
perch=$(realpath "$1") runs=${2:-3} seconds=${3:-3}
mount -t tmpfs tmpfs /run
cd /run

on() { nsenter --net="/run/netns/n$1" "${@:2}"; }
await() { for _ in {1..200}; do "$@" >/dev/null 2>&1 && return; sleep 0.05; done; "$@"; }
for n in 1 2 3; do
  ip netns add n$n
  on $n ip link set lo up
done
ip link add fleet index 12 netns n1 type veth peer fleet index 21 netns n2
ip link add lan index 13 netns n1 type veth peer lan index 31 netns n3
for n in 1 2; do on $n sh -ec "ip address add 192.0.2.$n/24 dev fleet; ip link set fleet up"; done
for n in 1 3; do on $n sh -ec "ip address add 2001:db8::$n/64 dev lan nodad; ip link set lan up"; done
on 1 sh -c 'echo 1 >/proc/sys/net/ipv6/conf/all/forwarding'
on 3 ip route add default via 2001:db8::1

"$perch" keygen cluster --replicas 192.0.2.1:7400 >/dev/null
export PERCH_CLUSTER=/run/cluster
store=(--listen 192.0.2.1:7400 --data-dir data --runtime-dir marks)
on 1 "$perch" store init "${store[@]}" >/dev/null
on 1 "$perch" store "${store[@]}" 2>store.log &
on 1 "$perch" router --listen 192.0.2.1:7401 2>router.log &
await sh -c "nsenter --net=/run/netns/n1 '$perch' status | grep -q 192.0.2.1:7401"
for n in 1 2; do
  on $n "$perch" host --listen 192.0.2.$n:7402 --name h$n --rack r --namespaces 2>host$n.log &
  await on $n "$perch" run --host h$n true
done
servers=()
for i in {1..8}; do
  on 2 "$perch" run --host h2 iperf3 --server >/dev/null 2>server$i.log &
  await grep -q 'running as' server$i.log
  servers+=("$(awk '{ print $NF }' server$i.log)")
done
gateway=false
if "$perch" gateway --help >/dev/null 2>&1; then
  gateway=true
  on 1 "$perch" gateway --listen 192.0.2.1:7403 --prefix 2001:db8::/64 2>gateway.log &
  await on 3 ping -c1 -W1 "${servers[0]}"
fi
sleep 0.5

task() { on 1 "$perch" run --host h1 -- "$@"; }
outside() { on 3 "$@"; }
# rate FROM STREAMS [FLAG] sums one stream to each of some servers.
rate() {
  for server in "${servers[@]:0:$2}"; do
    "$1" iperf3 --client "$server" --time "$seconds" --format g "${@:3}" 2>>client.log &
  done | awk '/receiver/ { sum += $(NF - 2) } END { printf "%.1f", sum }'
}
trip() { "$1" ping -q -f -c 10000 "${servers[0]}" 2>>client.log | awk -F/ '/^rtt/ { print $5 * 1000 }'; }
row() { printf '%-16s %14s %18s %6s\n' "$@"; }
row '' 'round trip, us' 'one stream, Gbit/s' eight
for ((run = 0; run < runs; run++)); do
  row 'task to task' "$(trip task)" "$(rate task 1)" "$(rate task 8)"
  if $gateway; then
    row 'outside to task' "$(trip outside)" "$(rate outside 1)" "$(rate outside 8)"
    row 'task to outside' '' "$(rate outside 1 --reverse)" "$(rate outside 8 --reverse)"
  fi
done
