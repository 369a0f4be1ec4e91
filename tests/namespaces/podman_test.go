package namespaces

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/internal/binary"
)

// podman returns a Podman with a store of its own, which has the image "box", and host 0's network as "perch".
func (s criuSite) podman() func(args ...string) string {
	dir := must(os.MkdirTemp("", "podman")) // it refuses a long path
	s.Cleanup(func() { _ = os.RemoveAll(dir) })
	write := func(name, format string, args ...any) {
		s.check(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		s.check(os.WriteFile(filepath.Join(dir, name), fmt.Appendf(nil, format, args...), 0o755))
	}
	write("net/perch.conflist", `{"cniVersion": "1.0.0", "name": "perch", "plugins": [{"type": "perch", "cluster": %q, "namespaceDir": %q, "host": %q}]}`,
		s.home.ClusterDir(), s.machines[0].Dir(), s.Hosts[0].Name)
	write("containers.conf", "[containers]\ndefault_ulimits = ['nofile=1024:1024', 'nproc=1024:1024']\n[engine]\nruntime = 'runc'\ncgroup_manager = 'cgroupfs'\n"+
		"events_logger = 'none'\nlock_type = 'file'\ntmp_dir = %q\n[network]\nnetwork_backend = 'cni'\nnetwork_config_dir = %q\ncni_plugin_dirs = [%q]\n",
		dir+"/tmp", dir+"/net", filepath.Dir(binary.Path))
	write("image/bin/busybox", "%s", must(os.ReadFile(must(exec.LookPath("busybox")))))
	write("image/deleted", "")
	s.check(exec.Command("tar", "-cf", dir+"/image.tar", "-C", dir+"/image", ".").Run())
	try := func(args ...string) (string, error) {
		cmd := exec.Command("podman", append([]string{"--root", dir + "/store", "--runroot", dir + "/run", "--storage-driver", "overlay"}, args...)...)
		var stderr strings.Builder
		cmd.Env, cmd.Stderr = append(os.Environ(), "CONTAINERS_CONF="+dir+"/containers.conf"), &stderr
		out, err := cmd.Output()
		if err != nil {
			err = fmt.Errorf("podman %s: %w: %s", args[0], err, &stderr)
		}
		return strings.TrimSpace(string(out)), err
	}
	s.Cleanup(func() {
		_, _ = try("rm", "--all", "--force", "--time", "0")
		_ = exec.Command("umount", dir+"/store/overlay").Run()
	})
	for _, args := range [][]string{{"import", dir + "/image.tar", "box"}, {"run", "--rm", "--network", "none", "box", "busybox", "true"}} {
		if _, err := try(args...); err != nil {
			s.Skip("Podman does not work here: ", err)
		}
	}
	return func(args ...string) string {
		s.Helper()
		out, err := try(args...)
		s.check(err)
		return out
	}
}

func TestCRIUDrainsAPodmanContainer(t *testing.T) {
	need(t, "podman", "runc", "busybox", "bash", "tar")
	s := newCRIUSite(t, 0, 1, 2)
	s.giveARuncFrom(1)
	podman := s.podman()
	// It counts lines in memory, in an open file of its root and in /dev/shm. It has also deleted a file and changed one of Podman's.
	const script = `busybox rm /deleted; echo mine >>/etc/hosts; exec 3>>/lines; n=0
		while read line; do n=$((n+1)); echo $line >&3; echo $line >>/dev/shm/lines
		echo $n $(busybox wc -l </lines) $(busybox wc -l </dev/shm/lines) $(busybox tail -n 1 /etc/hosts) $(busybox ls /deleted 2>/dev/null); done`
	podman("run", "--detach", "--rm", "--name", "server", "--network", "perch", "box", "busybox", "nc", "-l", "-p", "7000", "-e", "busybox", "sh", "-c", script)
	server := &task{site: s.site, id: must(addr.ParseID(podman("inspect", "--format", "{{.NetworkSettings.Networks.perch.GlobalIPv6Address}}", "server")))}
	server.namespace = must(s.machines[0].Find(server.id)).Namespace
	server.awaitListening(7000)
	conn := s.run(2).dial(server.at(7000))
	answers, n := bufio.NewReader(conn), 0
	ask := func() {
		t.Helper()
		n++
		_ = conn.SetDeadline(time.Now().Add(hung))
		must(fmt.Fprintln(conn, "line"))
		if got, err := answers.ReadString('\n'); got != fmt.Sprintln(n, n, n, "mine") {
			t.Fatalf("line %d was answered %q: %v", n, got, err)
		}
	}
	ask()
	drain := s.start(exec.Command(binary.Path, "drain", "--cluster", s.home.ClusterDir(), s.Hosts[0].Name))
	s.exits(drain, 0)
	ask()
	s.eventually("Podman has removed its container", func() bool { return podman("ps", "--all", "--quiet") == "" })
	s.exits(s.start(exec.Command(binary.Path, "uncordon", "--cluster", s.home.ClusterDir(), s.Hosts[0].Name)), 0)
	for _, to := range []int{0, 1, 2, 0} {
		began := time.Now()
		s.move(server.id, to)
		t.Log("moved in", time.Since(began).Round(time.Millisecond))
		ask()
	}
	s.check(conn.Close()) // which ends the program
	s.awaitState(server.id, client.TaskLost)
	s.eventually("its files have gone", func() bool { return len(must(filepath.Glob(s.logs+"/*.files"))) == 0 })
}
