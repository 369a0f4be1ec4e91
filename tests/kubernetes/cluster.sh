# The cluster. This script's network namespace is the control plane, with Perch's store, router and a gateway.
# Nothing outside can be reached from it. Each node has namespaces of every kind but users', and its own /etc, /opt and /var.

REPOSITORY=$HERE/../..
PATIENCE=${KUBE_PATIENCE:-300}
NODES=(a b c)
declare -A NUMBER=([a]=11 [b]=12 [c]=13) FIRST=()
PROGRAMS=(criu runc containerd containerd-shim-runc-v2 ctr etcd coredns kube-{apiserver,controller-manager,scheduler,proxy} kubelet kubectl
  redis-server redis-cli busybox ip nft iptables conntrack jq curl openssl)
# kubelet would write these, which belong to the whole machine. It gets files in their place, and is told not to write.
SYSCTLS=(vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000)

say() { printf '%4d s  %s\n' $SECONDS "$*"; }
die() { echo "set-up failed: $*" >&2; exit 2; }

# eventually COMMAND...: repeats it until it succeeds. It prints the last output if it runs out of patience.
eventually() {
  local end=$((SECONDS + ${PATIENCE})) output
  until output=$("$@" 2>&1); do
    ((SECONDS < end)) || { echo "$output"; return 1; }
    sleep 0.3
  done
}

# guide HEADING: the first commands under it in the manual's guide, or else in its reference.
guide() {
  awk -v h="## $1" '$0 == h { under = 1 } inside && /^```/ { exit } inside; under && /^```sh/ { inside = 1 }' \
    "$REPOSITORY"/docs/{guide/5-kubernetes.md,reference/kubernetes.md}
}

# The cluster's cgroups lie below the caller's, and so keep its limits.
cgroups() {
  local controllers path
  while IFS=: read -r _ controllers path; do
    [[ $controllers || -e /sys/fs/cgroup/cgroup.controllers ]] || controllers=unified
    echo "/sys/fs/cgroup/${controllers#name=}${path%/}/${T##*/}"
  done </proc/self/cgroup
}

make_cgroups() {
  local dir
  for dir in $(cgroups); do
    dir+=/$1
    mkdir "$dir" || return
    [[ ! -e $dir/cpuset.cpus ]] || { cat "$dir/../cpuset.mems" >"$dir/cpuset.mems" && taskset -cp $$ | cut -d: -f2 >"$dir/cpuset.cpus"; }
  done
}

remove_cgroups() {
  local dir
  for dir in $(cgroups); do # A frozen process cannot die.
    [[ ! -d $dir ]] || find "$dir" -name freezer.state -exec sh -c 'for f; do echo THAWED >"$f"; done' sh {} +
  done
  for dir in $(cgroups); do [[ ! -d $dir ]] || eventually find "$dir" -depth -type d -delete; done
}

# image NAME ENTRYPOINT PROGRAM...: an archive with busybox and those programs of this machine.
image() {
  local root=$T/root program
  mkdir -p "$root"/{bin,etc,tmp,data}
  for program in busybox "${@:3}"; do
    program=$(command -v "$program")
    cp -L "$program" "$root/bin/"
    ldd "$program" 2>/dev/null | grep -o '/[^ ]*' | xargs -r cp -L --parents -t "$root"
  done
  for program in $(busybox --list); do ln -s busybox "$root/bin/$program" 2>/dev/null; done
  "$REPOSITORY/kubernetes/pack-image" "$root" "$1" "$2" && rm -r "$root"
}

build() {
  mkdir "$T/bin" && "$REPOSITORY/kubernetes/build-image" "$T/perch.tar" && tar -xOf "$T/perch.tar" layer.tar | tar -xC "$T/bin" ./perch &&
    CGO_ENABLED=0 go build -C "$HERE" -ldflags '-s -w' -o "$T/bin" ./probe &&
    image localhost/pause:1 '["sleep", "1000000"]' >"$T/pause.tar" &&
    image docker.io/library/redis:8 '[]' redis-server redis-cli "$T/bin/probe" coredns >"$T/redis.tar"
}

spawn() { "${@:2}" >>"$T/$1.log" 2>&1 </dev/null & }

# join NODE: puts this shell in the node's cgroups.
join() { local dir pid=$BASHPID; for dir in $(cgroups); do echo $pid >"$dir/$1/cgroup.procs"; done; }
on() ( join "$1"; exec nsenter --target "${FIRST[$1]}" --mount --net --uts --ipc --pid --cgroup "${@:2}" )
# daemon NODE COMMAND...: runs it there, and again whenever it ends.
daemon() { spawn "$1-$2" on "$1" sh -c 'while :; do "$@"; sleep 0.5; done' sh "${@:2}"; }

# boot NODE: the life of its first process.
boot() {
  local dir setting controllers
  hostname "$1"
  for dir in /run /dev/shm /sys/fs/cgroup; do mount -t tmpfs tmpfs $dir; done
  for dir in etc opt usr/local/sbin; do
    mkdir -p "$T/$1/$dir"/{upper,work}
    mount -t overlay overlay -o "lowerdir=/$dir,upperdir=$T/$1/$dir/upper,workdir=$T/$1/$dir/work" /$dir
  done
  rm -rf /etc/{cni,containerd,perch} /opt/cni
  mkdir -p /etc/containerd /opt/cni/bin "$T/$1"/var/{lib,log,tmp}
  ln -s /run "$T/$1/var/run"
  ln -s /usr/lib/cni/{ptp,host-local,loopback,portmap} /opt/cni/bin/
  for program in criu runc; do ln -sf "$(command -v $program)" /usr/local/sbin/ || true; done # unless that is where it is
  mount --bind "$T/$1/var" /var
  for setting in "${SYSCTLS[@]}"; do
    echo "${setting#*=}" >"/run/${setting//\//-}"
    mount --bind "/run/${setting//\//-}" "/proc/sys/${setting%=*}"
  done
  while IFS=: read -r _ controllers _; do
    case $controllers in
    "") mount --mkdir -t cgroup2 none /sys/fs/cgroup/unified ;;
    *) mount --mkdir -t cgroup -o "${controllers/name=/none,name=}" none "/sys/fs/cgroup/${controllers#name=}" ;;
    esac
  done </proc/self/cgroup
  mount --make-rshared /
  touch "$T/$1/up"
  while :; do sleep 1000 || true; done # A shell collects orphans.
}

start_machine() {
  make_cgroups "$1" || return
  (join "$1"; exec unshare --mount --net --uts --ipc --cgroup --pid --fork --mount-proc \
    bash -ec "$(declare -p SYSCTLS; declare -f boot); boot $1") &
  eventually test -e "$T/$1/up" || return
  FIRST[$1]=$(pgrep -P $!)
  ip link add "to-$1" master br0 up type veth peer name eth0 netns "${FIRST[$1]}"
  on "$1" ip -batch - <<END
link set lo up
address add 198.18.0.${NUMBER[$1]}/24 dev eth0
address add fd00:18::${NUMBER[$1]}/64 dev eth0 nodad
link set eth0 up
route add default via 198.18.0.1
route add default via fd00:18::1
END
}

start_node() {
  local image
  on "$1" tee /etc/containerd/config.toml >/dev/null <<END
version = 3
[plugins."io.containerd.cri.v1.images".pinned_images]
sandbox = "localhost/pause:1"
[plugins."io.containerd.cri.v1.runtime"]
restrict_oom_score_adj = true
disable_apparmor = true
END
  on "$1" bash -ec "$(guide "Prepare each node")" || return
  daemon "$1" containerd
  eventually on "$1" ctr version || return
  for image in pause redis perch; do on "$1" ctr -n k8s.io images import "$T/$image.tar" >/dev/null || return; done
  cat >"$T/$1/kubelet.yaml" <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
protectKernelDefaults: true
cgroupsPerQOS: false # or it asks for all the processors of the machine
enforceNodeAllocatable: []
failSwapOn: false
failCgroupV1: false
oomScoreAdj: 0
makeIPTablesUtilChains: false
volumePluginDir: /var/lib/flex
resolvConf: ""
clusterDNS: ["fd00:96::a"]
clusterDomain: cluster.local
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
evictionHard: {nodefs.available: "0%"}
imageGCHighThresholdPercent: 100
END
  eventually kubectl get --raw /readyz || return
  daemon "$1" kubelet --kubeconfig "$KUBECONFIG" --config "$T/$1/kubelet.yaml" --node-ip "198.18.0.${NUMBER[$1]}"
  # The zeroes keep it from setting conntrack's limits.
  daemon "$1" kube-proxy --kubeconfig "$KUBECONFIG" --proxy-mode nftables --masquerade-all --bind-address :: --oom-score-adj 0 \
    --conntrack-max-per-core 0 --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0
}

start_control_plane() {
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >tokens.csv
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout tls.key -out tls.crt \
    -addext subjectAltName=IP:198.18.0.1,IP:fd00:18::1,IP:fd00:96::1,DNS:kubernetes 2>/dev/null
  cat >"$KUBECONFIG" <<END
apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: test}}]
clusters: [{name: test, cluster: {server: "https://198.18.0.1:6443", certificate-authority: $T/tls.crt}}]
users: [{name: test, user: {token: "$token"}}]
END
  spawn etcd etcd --data-dir etcd
  # This namespace has no kube-proxy, so the API server calls the webhook's endpoints.
  spawn apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --tls-cert-file tls.crt --tls-private-key-file tls.key \
    --token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged --enable-aggregator-routing \
    --service-account-issuer https://kubernetes --service-account-key-file tls.crt --service-account-signing-key-file tls.key \
    --service-cluster-ip-range fd00:96::/108 --bind-address :: --advertise-address fd00:18::1 --kubelet-preferred-address-types InternalIP
  {
    eventually kubectl get --raw /readyz
    spawn controllers kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --root-ca-file tls.crt \
      --service-account-private-key-file tls.key --flex-volume-plugin-dir "$T/flex"
    spawn scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
  } &
}

start_perch() {
  local store=(--listen 198.18.0.1:7400 --data-dir "$T/store" --runtime-dir /run/store)
  perch keygen "$PERCH_CLUSTER" --replicas 198.18.0.1:7400 >/dev/null && perch store init "${store[@]}" >/dev/null || return
  spawn store perch store "${store[@]}"
  spawn router perch router --listen 198.18.0.1:7410 --data-dir "$T/router" --shards 1
  spawn gateway perch gateway --listen 198.18.0.1:7430 --prefix fd00:18::1/128
}

start_cluster() {
  local node job jobs=()
  export PATH=$T/bin:$PATH PERCH_CLUSTER=$T/cluster KUBECONFIG=$T/kubeconfig KUBECACHEDIR=$T/cache CONTAINERD_SUPPRESS_DEPRECATION_WARNINGS=1
  unset {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
  cd "$T" && mount -t tmpfs tmpfs /run && mount -o remount,bind,ro /sys && make_cgroups "" || die "mounts and cgroups"
  ip -batch - <<END || die "the network"
link set lo up
link add br0 address 02:00:00:00:00:01 type bridge
address add 198.18.0.1/24 dev br0
address add fd00:18::1/64 dev br0 nodad
link set br0 up
END
  start_control_plane && start_perch || die "the control plane"
  for node in "${NODES[@]}"; do
    start_machine "$node" || die "machine $node"
    start_node "$node" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job" || die "a node"; done
  eventually kubectl get node "${NODES[@]}" && eventually kubectl get serviceaccount default || die "the nodes"
  say "Kubernetes runs"
  {
    (cd "$REPOSITORY" && timeout ${PATIENCE} bash -ec "$(guide Install)") && kubectl apply -f "$HERE/manifests/dns.yaml"
  } >install.log 2>&1 || die "the installation: $(tail -n 5 install.log)"
  say "Perch is installed"
}

# report STATUS: keeps the logs, and shows what may explain a failure.
report() {
  local log
  for log in "$T"/?/var/log/pods/perch-system_*/*/*.log; do [[ ! -e $log ]] || cat "$log" >>"${log%%/var/log/pods/*}-$(basename "${log%/*}").log"; done
  [[ -z ${KUBE_LOGS:-} ]] || { mkdir -p "$KUBE_LOGS" && cp "$T"/*.log "$KUBE_LOGS"; }
  (($1)) || return 0
  kubectl get pods,podmoves --all-namespaces -o wide --request-timeout 10s
  kubectl events --all-namespaces --types Warning --request-timeout 10s | tail -n 10
  grep -hE "level=(WARN|ERROR)|msg=(Undoing|Abandoning|Failed)" "$T"/?-{agent,controller}.log | cut -d " " -f 4- | sort | tail -n 20
  grep -hs -A 25 -m 1 -E 'fatal error|panic:|Killed|Segmentation fault|SIG[A-Z]+:' "$T"/?/var/log/pods/default_*/*/*.log
} 2>&1
