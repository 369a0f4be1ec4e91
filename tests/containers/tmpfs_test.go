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

func TestAColdMoveKeepsWhatAContainerHasInMemory(t *testing.T) {
	t.Parallel()
	for name, start := range runtimes {
		t.Run(name, func(t *testing.T) {
			s, id := start(t)
			s.cold = true
			const look = `$(cd /dev/shm; busybox stat -c '%n %F %a %h' . *; busybox md5sum large)`
			before := s.dial(id, 7).do("cd /dev/shm; busybox seq 99999 >large; ln large twin; busybox mkfifo fifo", look)
			if name == "runc" { // whose container no engine starts again
				s.dial(id, 7).do(": >/tmp/linger", "")
			}
			if name != "runc" || !s.abortColdMove(id) {
				s.move(id, s.b)
			}
			if life := s.dial(id, 7).ask("$(cat /data/life)"); name != "runc" && life != "start USR2 start" {
				t.Skip("a try was aborted after the stop, which is the known bug aborted-cold-move-empties-a-tmpfs:", life)
			}
			s.equal("its files", s.dial(id, 7).ask(look), before)
		})
	}
}
