# Functions that boot and reach QEMU guests, under software emulation. Set IMAGE to build-image's directory, and RUN to a short, empty one.
# Guest N is called gN and has the address 192.0.2.1N. Guests reach only each other, through Unix sockets in RUN.
# KERNEL_N names a guest's kernel, among those of build-image. CPUS, MEMORY and CPU are as for QEMU.
: "${KERNEL_2:=backports}" "${KERNEL_3:=debian14}"

# switch COUNT starts the hub that joins the guests.
switch() {
  local n ports=()
  for ((n = 0; n < $1; n++)); do
    ports+=(-netdev "stream,id=s$n,server=on,addr.type=unix,addr.path=$RUN/g$n.net" -netdev "hubport,id=h$n,hubid=0,netdev=s$n")
  done
  qemu-system-x86_64 -machine none -accel tcg -nodefaults -display none "${ports[@]}" -daemonize -pidfile "$RUN/switch.pid" 2>"$RUN/switch.log"
}

# power_on N starts a guest. Its disk is a layer over the image, and lasts as long as RUN.
power_on() {
  local g=$RUN/g$1 own=KERNEL_$1
  local kernel=$IMAGE/${!own:-debian13}
  [[ -e $g.disk ]] || qemu-img create -q -f qcow2 -F raw -b "$IMAGE/disk.img" "$g.disk"
  qemu-system-x86_64 -machine q35 -accel tcg,thread=multi,tb-size=512 -cpu "${CPU:-max,la57=off}" -smp "${CPUS:-2}" -m "${MEMORY:-2048}" \
    -nodefaults -display none -serial "file:$g.console" -device virtio-rng-pci \
    -kernel "$kernel.vmlinuz" -initrd "$kernel.initrd" -append "root=/dev/vda ro console=ttyS0 quiet systemd.hostname=g$1 ${APPEND:-}" \
    -drive "file=$g.disk,if=virtio,cache=unsafe,discard=unmap" \
    -netdev "stream,id=net,server=off,addr.type=unix,addr.path=$g.net" -device "virtio-net-pci,netdev=net,mac=52:54:00:00:00:1$1" \
    -virtfs "local,path=$RUN/shared,mount_tag=shared,security_model=none,readonly=on" \
    -device virtio-serial-pci -chardev "socket,id=ssh,path=$g.port,server=on,wait=off" -device virtserialport,chardev=ssh,name=ssh \
    -daemonize -pidfile "$g.pid"
}

# connect N waits until a guest has booted, and logs in. Every command then shares that connection.
# The virtio port now and then holds data back until more follows, which the keep-alives see to.
connect() {
  local g=$RUN/g$1 try
  for try in 1 2; do
    ssh -F none -i "$IMAGE/key" -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error \
      -o ServerAliveInterval=1 -o ServerAliveCountMax=600 -o ConnectTimeout=400 -o ProxyCommand="socat - UNIX-CONNECT:$g.port" -MS "$g.ssh" -fN "root@g$1" </dev/null >>"$g.ssh.log" 2>&1 || continue
    on "$1" "mount -t 9p -o ro,msize=512000 shared /mnt &&
      systemd-run --quiet python3 /mnt/timekeeper.py $( (($1)) && echo follow || echo serve)" </dev/null
    return
  done
  echo "g$1 did not boot; see $g.console" >&2
  return 2
}

# on N COMMAND runs a shell command in a guest, in a login session of root. It passes input on.
on() { ssh -F none -S "$RUN/g$1.ssh" -o ProxyCommand=false "root@g$1" "${@:2}"; }

# put N FILE... copies files into /root.
put() {
  local file
  for file in "${@:2}"; do
    cp "$file" "$RUN/shared/to-g$1" && on "$1" "install /mnt/to-g$1 ${file##*/}" </dev/null && rm "$RUN/shared/to-g$1" || return
  done
}

# each "N..." COMMAND... runs COMMAND N for all those guests at once, and fails if any does.
each() {
  local n pids=() status=0
  for n in $1; do "$2" "$n" "${@:3}" & pids+=($!); done
  for n in "${pids[@]}"; do wait "$n" || status=$?; done
  return $status
}

# power_off N cuts a guest's power.
power_off() {
  ssh -F none -S "$RUN/g$1.ssh" -O exit "g$1" 2>/dev/null
  local pid
  pid=$(cat "$RUN/g$1.pid" 2>/dev/null) || return 0
  kill "$pid"
  while [[ -e $RUN/g$1.pid && -e /proc/$pid ]]; do sleep 0.1; done
}

# reboot_guest N shuts a guest down in order, and boots it again.
reboot_guest() {
  local pid
  pid=$(cat "$RUN/g$1.pid")
  on "$1" systemctl poweroff </dev/null
  while [[ -e $RUN/g$1.pid && -e /proc/$pid ]]; do sleep 0.5; done
  power_off "$1"
  power_on "$1" && connect "$1"
}

boot() { # COUNT
  mkdir -p "$RUN/shared"
  cp "$here/timekeeper.py" "$RUN/shared"
  switch "$1" && each "$(seq 0 $(($1 - 1)))" power_on && each "$(seq 0 $(($1 - 1)))" connect
}

halt_all() {
  local file
  for file in "$RUN"/g*.pid; do
    [[ -e $file ]] && file=${file##*/g} && power_off "${file%.pid}"
  done
  [[ ! -e $RUN/switch.pid ]] || kill "$(cat "$RUN/switch.pid")"
}
