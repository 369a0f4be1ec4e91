package containers

import "testing"

func TestAContainersSmallTmpfsMountsArriveAsTheyWere(t *testing.T) {
	s, id := runtimes["runc"](t)
	sh := s.dial(id, 7)
	sh.do(`cd /dev/shm; mkdir -m 3751 dir; echo kept >dir/file; busybox chmod 4604 dir/file; ln -s ../nowhere dir/link; busybox mkfifo fifo
		echo ghost >ghost; exec 4<ghost; rm ghost; echo one >/dev/one; ln /dev/one /dev/two; busybox touch -d @12345 dir dir/file`, "")
	const look = `$(busybox find /dev /proc/acpi /sys/firmware -xdev 2>&1 | busybox sort | busybox xargs busybox stat -c '%N %F %a %u %g %t %T %h' 2>&1;` +
		`busybox stat -c %Y dir dir/file; cat dir/file /dev/two; busybox sort /proc/mounts | busybox grep -E " (/dev|/dev/shm|/proc/acpi|/sys/firmware|/sys/fs/cgroup) tmpfs")`
	before := sh.ask(look)
	for _, to := range []*machine{s.b, s.a} {
		s.move(id, to)
		s.equal("its mounts and their files", sh.ask(look), before)
	}
	s.equal("its deleted file", sh.ask("$(cat <&4)"), "ghost")
}
