package namespaces

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/client"
)

// giveEachHostARunc keeps the containers of hosts that share this machine apart, by a suffix on their ids.
func (s criuSite) giveEachHostARunc() []string { return s.giveARuncFrom(0) }

// giveARuncFrom leaves the first hosts with the machine's own runc.
func (s criuSite) giveARuncFrom(first int) []string {
	// A container's id names its cgroups, which tests in other PID namespaces see too.
	unique := rand.Text()
	runc := make([]string, len(s.Hosts))
	for i := first; i < len(s.Hosts); i++ {
		h := s.Hosts[i]
		dir := s.TempDir()
		script := fmt.Sprintf("#!/bin/bash\nexec %s --root %s \"${@:1:$#-1}\" \"${!#}-%s-%d\"\n", must(exec.LookPath("runc")), dir+"/state", unique, i)
		runc[i] = filepath.Join(dir, "runc")
		s.check(os.WriteFile(runc[i], []byte(script), 0o700))
		s.Cleanup(func() { _ = exec.Command(runc[i], "delete", "--force", "server").Run() })
		h.Stop()
		at := slices.IndexFunc(h.Command, func(arg string) bool { return strings.HasPrefix(arg, "PATH=") })
		h.Command[at] = "PATH=" + dir + ":" + os.Getenv("PATH")
		s.startHost(i)
	}
	return runc
}

// bundle makes a container of busybox that runs in a network namespace.
func (s criuSite) bundle(namespace string, args ...string) string {
	dir := s.TempDir()
	s.check(os.MkdirAll(filepath.Join(dir, "rootfs/bin"), 0o755))
	s.check(os.Mkdir(filepath.Join(dir, "rootfs/tmp"), 0o755)) // CRIU needs it in a root that is read-only
	s.check(os.WriteFile(filepath.Join(dir, "rootfs/bin/busybox"), must(os.ReadFile(must(exec.LookPath("busybox")))), 0o755))
	s.check(exec.Command("runc", "spec", "--bundle", dir).Run())
	var config map[string]any
	s.check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "config.json"))), &config))
	process := config["process"].(map[string]any)
	process["terminal"], process["args"] = false, args
	for _, entry := range config["linux"].(map[string]any)["namespaces"].([]any) {
		if entry := entry.(map[string]any); entry["type"] == "network" {
			entry["path"] = namespace
		}
	}
	s.check(os.WriteFile(filepath.Join(dir, "config.json"), must(json.Marshal(config)), 0o600))
	return dir
}

func TestCRIUMovesARuncContainer(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1, 2, 3)
	runc := s.giveEachHostARunc()
	server, peer := s.containerRuntime(0).add("server"), s.run(3)
	// It counts the lines that it is sent, in memory and in a file system of the container's own.
	const script = `n=0; while read line; do n=$((n+1)); echo $line >>/dev/shm/lines; echo $n $(busybox wc -l </dev/shm/lines); done`
	started := s.start(exec.Command(runc[0], "run", "--bundle", s.bundle(server.namespace, "busybox", "nc", "-l", "-p", "7000", "-e", "busybox", "sh", "-c", script), "server"))
	s.eventually("the container listens", func() bool {
		if started.ended() {
			t.Fatal(started.stderr.String())
		}
		return strings.Contains(server.proc("tcp6"), ":1B58 ")
	})
	conn := peer.dial(server.at(7000))
	answers := bufio.NewReader(conn)
	for n := 1; n <= 7; n++ {
		_ = conn.SetDeadline(time.Now().Add(hung))
		must(fmt.Fprintln(conn, "line"))
		if got, err := answers.ReadString('\n'); got != fmt.Sprintln(n, n) {
			t.Fatalf("line %d was answered %q: %v", n, got, err)
		}
		began := time.Now()
		s.move(server.id, n%3)
		t.Log("moved in", time.Since(began).Round(time.Millisecond))
	}
	s.eventually("the first copy has ended", started.ended)
	s.eventually("only the last host has the container", func() bool {
		return exec.Command(runc[0], "state", "server").Run() != nil && exec.Command(runc[1], "state", "server").Run() == nil
	})
	s.check(conn.Close()) // which ends the program
	s.awaitState(server.id, client.TaskLost)
}

func TestCRIUThawsAContainerWhoseSupervisorDied(t *testing.T) {
	thawsAfter(t, ":")
}

// CRIU thaws a container to seize it, and leaves it frozen as it found it.
func TestCRIUThawsAContainerWhoseDumpOutlivesItsSupervisor(t *testing.T) {
	thawsAfter(t, "sleep 2")
}

// thawsAfter kills the supervisor at the end of a dump, which then runs some commands before it lets go.
func thawsAfter(t *testing.T, commands string) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	server, peer := s.containerRuntime(0).add("server"), s.run(1)
	s.start(exec.Command(runc[0], "run", "--bundle", s.bundle(server.namespace, "busybox", "nc", "-l", "-p", "7000", "-e", "busybox", "cat"), "server"))
	s.eventually("the container listens", func() bool { return strings.Contains(server.proc("tcp6"), ":1B58 ") })
	conn := peer.dial(server.at(7000))

	s.check(os.WriteFile(runc[0]+".notice", fmt.Appendf(nil, `#!/bin/sh
		[ "$CRTOOLS_SCRIPT_ACTION" = post-dump ] || exit 0
		pid=$PPID; while read _ name _ parent _ </proc/$pid/stat; [ $name = '(criu)' -o $name = '(runc)' ]; do pid=$parent; done
		kill -KILL $pid; %s; touch %s.dumped; exit 1`, commands, runc[0]), 0o700))
	s.check(os.WriteFile(filepath.Dir(runc[0])+"/criu", fmt.Appendf(nil, "#!/bin/sh\nexec %s --action-script %s.notice \"$@\"", must(exec.LookPath("criu")), runc[0]), 0o700))
	if err := s.tryMove(server.id, 1); client.OutcomeOf(err) != client.Aborted {
		t.Fatalf("the move was not aborted: %v", err)
	}
	s.eventually("the dump ends", func() bool {
		_, err := os.Stat(runc[0] + ".dumped")
		return err == nil
	})
	_ = conn.SetDeadline(time.Now().Add(hung))
	must(fmt.Fprintln(conn, "line"))
	if got, err := bufio.NewReader(conn).ReadString('\n'); got != "line\n" {
		t.Fatalf("the container answered %q: %v", got, err)
	}
}

// Otherwise a restart of the lost task would be its second copy.
func TestCRIUEndsARestoredContainerWhoseSupervisorDied(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	server := s.containerRuntime(0).add("server")
	s.start(exec.Command(runc[0], "run", "--bundle", s.bundle(server.namespace, "busybox", "nc", "-l", "-p", "7000", "-e", "busybox", "cat"), "server"))
	s.eventually("the container listens", func() bool { return strings.Contains(server.proc("tcp6"), ":1B58 ") })
	s.move(server.id, 1)
	s.check(exec.Command(runc[1], "state", "server").Run())

	s.killSupervisor(must(s.machines[1].Find(server.id)).Namespace)
	s.awaitState(server.id, client.TaskLost)
	s.eventually("the container has gone", func() bool { return exec.Command(runc[1], "state", "server").Run() != nil })
}

func TestCRIULeavesNoInputOrProcessOfAContainerBehind(t *testing.T) {
	need(t, "runc", "busybox", "bash")
	s := newCRIUSite(t, 0, 1)
	runc := s.giveEachHostARunc()
	server := s.containerRuntime(0).add("server")
	const script = "exec 5<&0 </dev/null; echo ready; busybox cat <&5; echo ended; exec busybox sleep 3600"
	cmd := exec.Command(runc[0], "run", "--bundle", s.bundle(server.namespace, "busybox", "sh", "-c", script), "server")
	input := must(cmd.StdinPipe())
	started := s.start(cmd)
	s.prints(started, "ready")
	s.aborts(s.tryMove(server.id, 1), "unread input")
	s.check(input.Close())
	s.prints(started, "ended")

	// The host's runc adds a suffix to its last argument, which must therefore be the container's id.
	process := filepath.Join(t.TempDir(), "process.json")
	s.check(os.WriteFile(process, []byte(`{"args": ["/bin/busybox", "sh", "-c", "echo ready; read x"], "cwd": "/"}`), 0o600))
	cmd = exec.Command(runc[0], "exec", "--process", process, "server")
	input = must(cmd.StdinPipe())
	job := s.start(cmd)
	s.prints(job, "ready")
	s.aborts(s.tryMove(server.id, 1), "from outside")
	s.check(input.Close())
	s.eventually("the job has ended", job.ended)
	s.move(server.id, 1)
}
