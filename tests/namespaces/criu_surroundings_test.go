package namespaces

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// These tests are of what ties a task to its machine: its parent, its ids, its paths and its limits.

func TestCRIUKeepsTheParentOfAProgramThatWatchesIt(t *testing.T) {
	need(t, "setpriv")
	s := newCRIUSite(t, 0, 1, 2)
	service := s.run(0, "setpriv", "--pdeathsig", "KILL", "sh", "-c", saver)
	s.prints(service.process, "ready")
	s.move(service.id, 1)
	s.move(service.id, 2)
	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{service.id}}))
	s.logged(service.id, "saved")
}

func TestCRIUProgramsBeginAtDifferentProcessIDs(t *testing.T) {
	s := newCRIUSite(t, 0)
	var ids []int
	for range 6 {
		service := s.run(0, "sh", "-c", "echo $$ ready; exec sleep 3600")
		s.prints(service.process, "ready")
		ids = append(ids, must(strconv.Atoi(strings.Fields(service.stdout.String())[0])))
	}
	for _, id := range ids {
		if id < ids[0]-50 || id > ids[0]+50 { // the supervisor's threads may take a few
			return
		}
	}
	t.Error("their ids are", ids)
}

func TestCRIULeavesAnothersUnixSocketAlone(t *testing.T) {
	need(t, "python3")
	s := newCRIUSite(t, 0, 1, 2)
	path := filepath.Join(t.TempDir(), "s")
	service := s.run(0, "python3", "-uc", `
import socket, sys
l = socket.socket(socket.AF_UNIX); l.bind(sys.argv[1]); l.listen(); print("ready")
while True: l.accept()[0].close(); print("called")
`, path)
	s.prints(service.process, "ready")
	s.move(service.id, 1)
	s.check(must(net.Dial("unix", path)).Close())
	s.logged(service.id, "called")

	s.check(os.Remove(path))
	resident := must(net.Listen("unix", path))
	defer resident.Close()
	s.aborts(s.tryMove(service.id, 2), "displace")
	s.check(must(net.Dial("unix", path)).Close())
	s.check(must(resident.Accept()).Close())
}

func TestCRIULeavesAProgramItsUnixSocketAfterAnAbort(t *testing.T) {
	need(t, "python3")
	s := newCRIUSite(t, 0, 1)
	path := filepath.Join(t.TempDir(), "s")
	service := s.run(0, "python3", "-uc", `
import fcntl, socket, sys
l = socket.socket(socket.AF_UNIX); l.bind(sys.argv[1]); l.listen()
lock = open(sys.argv[1] + ".lock", "w"); fcntl.flock(lock, fcntl.LOCK_EX); print("ready")
while True: l.accept()[0].close(); print("called")
`, path)
	s.prints(service.process, "ready")
	s.aborts(s.tryMove(service.id, 1), "lock on")
	s.eventually("the path leads to the program", func() bool {
		conn, err := net.Dial("unix", path)
		return err == nil && conn.Close() == nil
	})
	s.prints(service.process, "called")
}

const ticker = "echo ready; while :; do echo tick; busybox sleep 0.02; done"

// box runs a command in a container on the first host, and returns it with its bundle.
func (s criuSite) box(runc string, args ...string) (id addr.ID, started *process, bundle string) {
	server := s.containerRuntime(0).add("server")
	bundle = s.bundle(server.namespace, args...)
	started = s.start(exec.Command(runc, "run", "--bundle", bundle, "server"))
	s.prints(started, "ready")
	return server.id, started, bundle
}

// goBox runs a Go program in one, which has a volume at /mnt.
func (s criuSite) goBox(runc, program string) (id addr.ID, started *process, volume string) {
	server := s.containerRuntime(0).add("server")
	bundle, volume := s.bundle(server.namespace, "/bin/program"), s.TempDir()
	source, config := filepath.Join(bundle, "main.go"), filepath.Join(bundle, "config.json")
	s.check(os.WriteFile(source, []byte(program), 0o600))
	s.check(exec.Command("go", "build", "-o", filepath.Join(bundle, "rootfs/bin/program"), source).Run())
	mount := fmt.Sprintf(`"mounts":[{"destination":"/mnt","source":%q,"type":"bind","options":["bind"]},`, volume)
	s.check(os.WriteFile(config, []byte(strings.Replace(string(must(os.ReadFile(config))), `"mounts":[`, mount, 1)), 0o600))
	started = s.start(exec.Command(runc, "run", "--bundle", bundle, "server"))
	s.prints(started, "ready")
	return server.id, started, volume
}

func (s criuSite) ticks(started *process) {
	s.Helper()
	had := len(started.stdout.String())
	s.eventually("the container runs on", func() bool { return len(started.stdout.String()) > had })
}

func TestCRIURefusesAContainerThatWatchesItsParent(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	id, started, _ := s.goBox(runc[0], `package main
import ("fmt"; "runtime"; "syscall"; "time")
func init() { runtime.LockOSThread() }
func main() {
	go func() { // on another thread than the first
		runtime.LockOSThread()
		syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_PDEATHSIG, uintptr(syscall.SIGKILL), 0)
		for { fmt.Println("ready"); time.Sleep(20 * time.Millisecond) }
	}()
	select {}
}`)
	s.aborts(s.tryMove(id, 1), "parent's death")
	s.ticks(started)
}

func TestCRIULeavesAnothersSocketInAContainersVolumeAlone(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1, 2)
	runc := s.giveEachHostARunc()
	id, _, volume := s.goBox(runc[0], `package main
import "syscall"
func main() {
	for _, path := range []string{"/dev/s", "/mnt/s"} {
		fd, _ := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		if syscall.Bind(fd, &syscall.SockaddrUnix{Name: path}) != nil || syscall.Listen(fd, 9) != nil { return }
		if path == "/mnt/s" {
			syscall.Write(1, []byte("ready"))
			for { if conn, _, err := syscall.Accept(fd); err == nil { syscall.Close(conn); syscall.Write(1, []byte("called")) } }
		}
	}
}`)
	path := filepath.Join(volume, "s")
	s.move(id, 1)
	s.check(must(net.Dial("unix", path)).Close())
	s.logged(id, "called")
	s.check(os.Remove(path))
	resident := must(net.Listen("unix", path))
	defer resident.Close()
	s.aborts(s.tryMove(id, 2), "displace")
	s.check(must(net.Dial("unix", path)).Close())
}

func TestCRIURefusesAContainerWithAStoppedProcess(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	id, started, _ := s.box(runc[0], "busybox", "sh", "-c", "busybox sleep 3600 & "+ticker)
	first := descendant(started.Process.Pid, "busybox")
	job := must(strconv.Atoi(strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", first)))))[0]))

	// The first time it stops after the checks that come before the freeze.
	plain := string(must(os.ReadFile(runc[0])))
	late := fmt.Sprintf("\nif [ \"$5\" = checkpoint ]; then kill -STOP %d; until grep -q stopped /proc/%[1]d/status; do :; done; fi\n", job)
	for _, script := range []string{strings.Replace(plain, "\n", late, 1), plain} {
		s.check(os.WriteFile(runc[0], []byte(script), 0o700))
		s.aborts(s.tryMove(id, 1), "is stopped")
		s.ticks(started)
	}
	s.check(syscall.Kill(job, syscall.SIGCONT))
	s.move(id, 1)
}

func TestCRIURefusesAContainerWhoseBundleWasEdited(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	id, started, bundle := s.box(runc[0], "busybox", "sh", "-c", "busybox sleep 0.05; "+ticker) // files' times lag a little
	config := filepath.Join(bundle, "config.json")
	s.check(os.WriteFile(config, append(must(os.ReadFile(config)), '\n'), 0o600))
	s.aborts(s.tryMove(id, 1), "has been touched since")
	s.ticks(started)
}

func TestCRIUKeepsAContainersLimitsAndInterface(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1, 2)
	runc := s.giveEachHostARunc()
	id, _, _ := s.box(runc[0], "busybox", "sh", "-c", "echo ready; while :; do busybox sleep 1; done")
	const memory, processes = 256 << 20, 77
	s.check(exec.Command(runc[0], "update", "--memory", strconv.Itoa(memory), "--pids-limit", strconv.Itoa(processes), "server").Run())
	for host := 1; host <= 2; host++ {
		s.move(id, host)
		var stats struct {
			Data struct {
				Memory struct{ Usage struct{ Limit uint64 } }
				Pids   struct{ Limit uint64 }
			}
		}
		s.check(json.Unmarshal(must(exec.Command(runc[host], "events", "--stats", "server").Output()), &stats))
		if stats.Data.Memory.Usage.Limit != memory || stats.Data.Pids.Limit != processes {
			t.Errorf("on host %d its limits are %+v", host, stats.Data)
		}
		devices := string(must(os.ReadFile(strings.Replace(must(s.machines[host].Find(id)).Namespace, "ns/net", "net/dev", 1))))
		if !strings.Contains(devices, "eth0:") {
			t.Errorf("on host %d its interfaces are\n%s", host, devices)
		}
	}
}
