package containers

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestALargeTmpfsIsCopiedAhead(t *testing.T) {
	s := newContainerdSite(t)
	id := s.a.attach()
	s.a.ctrRun("web", server(7), "--mount", "type=tmpfs,src=cache,dst=/cache,options=nosuid:size=9m:nr_inodes=999:mode=750")
	sh := s.dial(id, 7)
	sh.do(`for dir in /cache /dev /dev/shm; do dd if=/dev/urandom of=$dir/large bs=1M count=4 2>/dev/null; done
		cd /cache; mkdir -m 3751 dir; ln large dir/twin; ln -s /etc link; busybox mkfifo fifo; busybox truncate -s 20M sparse
		echo ghost >ghost; exec 4<ghost 5<>large; rm ghost`, "")
	const look = `$(busybox find /cache /dev /dev/shm -xdev | busybox sort | busybox xargs busybox stat -c '%N %F %a %t %T %h';` +
		`awk '{print "nice", $19}' /proc/1/stat /proc/$$/stat; busybox stat -c %b sparse; busybox md5sum dir/twin /dev/large /dev/shm/large; busybox sort /proc/mounts | busybox grep -E " (/cache|/dev|/dev/shm) ")`
	for _, m := range []*machine{s.a, s.b} { // which CRIU would run in the freeze
		m.write("bin/tar", "#!/bin/sh\nexit 1\n")
		m.run("chmod", "+x", m.path("bin/tar"))
	}
	for _, to := range []*machine{s.b, s.a} {
		sh.tally()
		before := sh.do("echo more >&5", look)
		s.move(id, to)
		s.equal("its mounts and their files", sh.ask(look), before)
		if metrics := to.run("ctr", "task", "metrics", "web"); !regexp.MustCompile(`memory.usage(_in_bytes)? +\d{8}`).MatchString(metrics) {
			t.Errorf("its 12 MiB of files are not charged to it:\n%s", metrics)
		}
		_, _ = s.a.try("ip", "netns", "delete", "web") // which only the first source has
		s.other(to).awaitEmpty()
	}
	sh.tally()
	s.equal("its deleted file", sh.ask("$(cat <&4)"), "ghost")
}

func TestNoChildOfAContainerThatHasLeftRunsAgain(t *testing.T) {
	s := newContainerdSite(t)
	id, shared := s.a.attach(), t.TempDir()
	command := server(7)
	command[2] = "large=$(busybox seq 3000000); " + command[2] // so that the first process is slow to end
	s.a.ctrRun("web", command, "--mount", "type=bind,src="+shared+",dst=/data,options=rbind:rw")
	sh := s.dial(id, 7)
	sh.do(`busybox mkfifo /never; for child in 1 2 3 4 5 6; do
		(while n=$((n+1)); echo $n; [ ! -e /stop ]; do read -t 0.001 <>/never; done >>/data/count$child) & done`, "")
	s.move(id, s.b)
	s.a.run("ip", "netns", "delete", "web")
	s.a.awaitEmpty()
	s.equal("the lines out of turn", sh.do(": >/stop; wait", `$(awk '$1 != FNR {print FILENAME, FNR, $1; exit}' /data/count*)`), "")
}

// BenchmarkFiles is BenchmarkStall for a container that has files, in a volume or in a tmpfs of its own.
func BenchmarkFiles(b *testing.B) {
	const gibibyte = "dd if=/dev/urandom of=large bs=1M count=1024"
	const names = "for d in $(busybox seq 100); do mkdir $d; for f in $(busybox seq 100); do echo $RANDOM >$d/$f; done; done"
	const writer = "exec 3<>large; busybox mkfifo never; while echo $RANDOM >&3; do read -t 0.001 <>never; done & :"
	for _, c := range [][3]string{
		{"none", "/", ":"},
		{"volume-idle-GiB", "/data", gibibyte}, {"volume-written-GiB", "/data", gibibyte + ";" + writer}, {"volume-10000-names", "/data", names},
		{"tmpfs-idle-GiB", "/cache", gibibyte}, {"tmpfs-written-GiB", "/cache", gibibyte + ";" + writer}, {"tmpfs-10000-names", "/cache", names},
	} {
		b.Run(c[0], func(b *testing.B) {
			need(b)
			s := newSiteWith(b, newLayer(withLibraries("redis-server")...), func(m *machine) { m.daemon = true })
			words, _ := redis(s)
			id := s.a.attach()
			s.a.run("mkdir", "/var/lib/data")
			s.a.ctrRun("web", append([]string{"sh", "-c", fmt.Sprintf(`cd %s; %s; exec "$@"`, c[1], c[2]), "sh"}, words...), strings.Fields(
				"--log-uri file:///var/log/web --mount type=bind,src=/var/lib/data,dst=/data,options=rbind:rw --mount type=tmpfs,src=tmpfs,dst=/cache")...)
			measureStalls(b, s, id, s.newCounter(id, 10))
		})
	}
}
