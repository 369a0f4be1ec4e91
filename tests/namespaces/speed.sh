#!/usr/bin/env bash
# One TCP stream through Perch and through wireguard-go, in turn, over one veth pair at MTU 1500.
#
#   speed.sh PERCH WIREGUARD_GO [RUNS [SECONDS]]
#
# It needs root, iperf3, ip and wg, and runs in namespaces of its own, which end with it.
set -euo pipefail
if [[ $$ != 1 ]]; then
  [[ $# -ge 2 ]] || { echo "usage: $0 PERCH WIREGUARD_GO [RUNS [SECONDS]]" >&2; exit 2; }
  exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
perch=$(realpath "$1") wireguard=$(realpath "$2") runs=${3:-3} seconds=${4:-5}
mount -t tmpfs tmpfs /run
cd /run

ip netns add n1
ip netns add n2
ip link add veth netns n1 type veth peer veth netns n2
on() { nsenter --net="/run/netns/n$1" "${@:2}"; }
await() { for _ in {1..200}; do "$@" >/dev/null 2>&1 && return; sleep 0.05; done; "$@"; }
for n in 1 2; do
  on $n ip address add 192.0.2.$n/24 dev veth
  on $n ip link set veth up
  on $n ip link set lo up
  (umask 077; wg genkey >key$n)
done

for n in 1 2; do
  on $n "$wireguard" --foreground wg$n >wg$n.log 2>&1 &
  await on $n wg set wg$n listen-port 51820 private-key key$n \
    peer "$(wg pubkey <key$((3 - n)))" endpoint 192.0.2.$((3 - n)):51820 allowed-ips fd00::$((3 - n))
  on $n ip address add fd00::$n/64 dev wg$n nodad
  on $n ip link set wg$n up
done
on 2 iperf3 --server >/dev/null &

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
on 2 "$perch" run --host h2 iperf3 --server >/dev/null 2>server.log &
await grep -q 'running as' server.log
task=$(awk '{ print $NF }' server.log)
sleep 0.5

measure() {
  printf '%-13s' "$1"
  "${@:3}" iperf3 --client "$2" --time "$seconds" --format g ${IPERF_FLAGS:-} 2>>client.log |
    awk '/sender/ { resent = $(NF - 1) } /receiver/ { print $(NF - 2), "Gbit/s,", resent, "retransmissions" }' | tail -1
}
measure veth 192.0.2.2 on 1
for ((run = 0; run < runs; run++)); do
  measure wireguard-go fd00::2 on 1
  measure perch "$task" on 1 "$perch" run --host h1
done
