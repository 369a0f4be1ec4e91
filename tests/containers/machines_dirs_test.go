package containers

import (
	"errors"
	"strings"
	"testing"

	"perch.example/perch/tests/known"
)

// These tests give a Podman container paths that its machine uses too.

func TestAContainerWithTheMachinesSharedMemoryMoves(t *testing.T) {
	s := newPodmanSite(t)
	s.b.run("podman", "pod", "create", "--infra=false", "--name", "other") // which takes one of its Podman's locks
	id := s.a.podmanRun("--volume", "/dev/shm:/dev/shm")
	sh := s.dial(id, 7)
	for _, to := range []*machine{s.b, s.a} {
		sh.tally()
		s.move(id, to)
		s.other(to).awaitEmpty()
	}
	sh.tally()
	s.cold = true
	s.move(id, s.b)
	s.a.awaitEmpty()
	s.equal("its file", s.dial(id, 7).ask("$(cat /dev/shm/tally)"), "1 2 3")
	s.b.run("podman", "pod", "rm", "other")
	s.b.restartsWell()
}

func TestACoverThatLocksPodmanOutIsLifted(t *testing.T) {
	s := newPodmanSite(t)
	s.a.run("sh", "-ec", `mkdir /var/lib/mounted
		printf '#!/bin/sh\n[ "$1" != rm ] || touch /var/lib/mounted/lock || exit\nexec /var/lib/podman "$@"\n' >/var/lib/locking
		chmod +x /var/lib/locking; touch /var/lib/podman; podman=$(command -v podman)
		mount --bind --make-private "$podman" /var/lib/podman; mount --bind /var/lib/locking "$podman"`)
	id := s.a.podmanRun("--volume", "/var/lib/mounted:/mounted")
	s.dial(id, 7)
	s.move(id, s.b)
	s.a.awaitEmpty()
	s.a.run("rm", "/var/lib/mounted/lock")
}

func TestACopyIntoAMachinesDirectoryFailsOrIsKept(t *testing.T) {
	s := newPodmanSite(t, withKillableMovers)
	s.cold = true
	id := s.a.podmanRun("--volume", "/dev/shm:/mounted")
	s.dial(id, 7)
	received, release := s.b.holdAt("target: received")
	moved := s.beginMove(id, s.b)
	received()
	s.a.prints("_data ro,", "cat", "/proc/self/mountinfo")
	s.a.run("touch", "/dev/shm/.perch-test") // as any of the machine's programs may
	_, refusal := s.a.try("podman", "cp", "/etc/containers/policy.json", "web:/mounted/late")
	release()
	if err := moved(); err != nil {
		t.Fatal(err)
	}
	var lost error
	if refusal == nil && s.dial(id, 7).ask("$(ls /mounted/late 2>/dev/null)") == "" {
		lost = errors.New("the copy succeeded, and its file has stayed on the source")
	}
	known.Fails(t, "podman-cp-into-a-machines-directory-stays-behind", lost)
}

func TestAContainerWithPidFilesMoves(t *testing.T) {
	s := newPodmanSite(t)
	s.a.run("mkdir", "/run/conmons", "/run/apps")
	id := s.a.podmanRun("--conmon-pidfile", "/run/conmons/web", "--pidfile", "/run/apps/web")
	sh := s.dial(id, 7)
	s.move(id, s.b)
	sh.tally()
	s.equal("its conmon", strings.TrimSpace(s.b.run("cat", "/run/conmons/web")), s.b.inspect("web", "{{.State.ConmonPid}}"))
	s.b.restartsWell()
}
