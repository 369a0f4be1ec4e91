package containers

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/task/runc"
	"perch.example/perch/tests/internal/binary"
)

// A machine has its own processes, cgroups, /run, /dev/shm, /var and /etc/containers. Only the last two outlast a boot.
type machine struct {
	*site
	name    string
	disk    string
	agent   []string
	unified bool // it mounts only version 2 of cgroups
	cgroups runc.Cgroups
	power   *exec.Cmd
	init    int
	daemon  bool // it runs containerd
}

func withUnifiedCgroups(m *machine) { m.unified = true }

const namespaceDir = "/run/perch"

func (s *site) newMachine(name string, agent []string, options []func(*machine)) *machine {
	m := &machine{site: s, name: name, disk: filepath.Join(s.dir, name), cgroups: must(runc.CgroupsOf(os.Getpid())).Mounted()}
	m.agent = append(slices.Clone(agent), "--namespaces", "--namespace-dir", namespaceDir, "--mover", "criu")
	for _, option := range options {
		option(m)
	}
	for i, c := range m.cgroups {
		m.cgroups[i].Path = filepath.Join(c.Path, filepath.Base(s.dir)+"-"+name)
	}
	for _, dir := range []string{"bin", "var/lib", "var/log", "var/tmp", "etc/net"} {
		s.check(os.MkdirAll(m.path(dir), 0o755))
	}
	s.check(os.Symlink("/run", m.path("var/run")))
	for _, name := range []string{"perch", "perch-runc", "perch-netavark"} {
		s.check(os.Symlink(binary.Path, m.path("bin/"+name)))
	}
	s.check(os.Symlink(must(exec.LookPath("runc")), m.path("bin/runc")))
	m.configurePodman()
	s.Cleanup(func() {
		m.cutPower()
		if log, _ := os.ReadFile(m.path("agent.log")); s.Failed() {
			s.Logf("%s:\n%s", name, log[max(0, len(log)-3000):])
		}
	})
	m.bootWithoutAgent()
	m.startAgent()
	return m
}

func (m *machine) path(name string) string { return filepath.Join(m.disk, name) }

// inside returns a path by which the test reaches one of the machine's.
func (m *machine) inside(path string) string { return fmt.Sprintf("/proc/%d/root%s", m.init, path) }

func (m *machine) write(name, format string, args ...any) {
	m.check(os.WriteFile(m.path(name), fmt.Appendf(nil, format, args...), 0o644))
}

// inCgroups returns a command that runs in the machine's.
func (m *machine) inCgroups(ctx context.Context, args ...string) *exec.Cmd {
	var script string
	for _, c := range m.cgroups {
		script += fmt.Sprintf("echo $$ >%s/cgroup.procs; ", c.Dir())
	}
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", script + `exec "$@"`, "sh"}, args...)...)
	cmd.Env = append(os.Environ(), "PATH="+m.path("bin")+":"+os.Getenv("PATH"), "CONTAINERD_SUPPRESS_DEPRECATION_WARNINGS=1")
	return cmd
}

func (m *machine) bootWithoutAgent() {
	script := fmt.Sprintf(`read pid _ </proc/self/stat; mount -t proc proc /proc; mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm
		mount --bind %s /var; mount --bind %s /etc/containers; umount -l /sys/fs/cgroup; cd /sys/fs`, m.path("var"), m.path("etc"))
	if m.unified = m.unified || len(m.cgroups) == 1; m.unified {
		script += "\nmount -t cgroup2 none cgroup"
	} else {
		script += "\nmount -t tmpfs tmpfs cgroup"
	}
	for _, c := range m.cgroups {
		m.check(os.Mkdir(c.Dir(), 0o755))
		kind := "cgroup2"
		if c.Controllers != nil {
			kind = "cgroup -o " + strings.Replace(strings.Join(c.Controllers, ","), "name=", "none,name=", 1)
		}
		if !m.unified {
			script += fmt.Sprintf("\nmkdir %s; mount -t %s none %[1]s", c.Mount, kind)
		}
		if slices.Contains(c.Controllers, "cpuset") { // which takes no process until it has some of each
			status := string(must(os.ReadFile("/proc/self/status")))
			for file, key := range map[string]string{"cpuset.cpus": "Cpus_allowed_list:", "cpuset.mems": "Mems_allowed_list:"} {
				_, rest, _ := strings.Cut(status, key)
				m.check(os.WriteFile(filepath.Join(c.Dir(), file), []byte(strings.Fields(rest)[0]), 0))
			}
		}
	}
	// The shell collects orphans while it waits for cat, which ends with the test's process.
	script += "\ncd /; mount --make-rshared /; echo $pid; cat; exit"
	m.power = m.inCgroups(context.Background(), "unshare", "--mount", "--pid", "--fork", "--uts", "--ipc", "--cgroup", "sh", "-ec", script)
	var complaint strings.Builder
	m.power.Stderr = &complaint
	must(m.power.StdinPipe())
	output := must(m.power.StdoutPipe())
	m.check(m.power.Start())
	if _, err := fmt.Fscan(bufio.NewReader(output), &m.init); err != nil {
		_, m.power = m.power.Wait(), nil
		m.Fatal("the machine did not boot: ", &complaint)
	}
	if m.daemon {
		m.startContainerd()
	}
}

// cutPower ends all the machine's processes at once.
func (m *machine) cutPower() {
	if m.power == nil {
		return
	}
	_ = syscall.Kill(m.init, syscall.SIGKILL)
	m.eventually("the machine's cgroups have gone", func() bool {
		var dirs []string
		for _, c := range m.cgroups {
			_ = filepath.WalkDir(c.Dir(), func(path string, entry fs.DirEntry, _ error) error {
				if entry != nil && entry.IsDir() {
					dirs = append(dirs, path)
				} else if filepath.Base(path) == "freezer.state" { // under version 1, what is frozen cannot die
					_ = os.WriteFile(path, []byte("THAWED"), 0)
				}
				return nil
			})
		}
		for _, dir := range slices.Backward(dirs) {
			_ = os.Remove(dir)
		}
		return dirs == nil
	})
	_, m.power = m.power.Wait(), nil
}

func (m *machine) command(ctx context.Context, args ...string) *exec.Cmd {
	return m.inCgroups(ctx, append([]string{"nsenter", "-t", fmt.Sprint(m.init), "--mount", "--pid", "--uts", "--ipc", "--cgroup"}, args...)...)
}

// try gives a command files for its output, since the daemons that it starts would keep a pipe open.
func (m *machine) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(m.Context(), hung)
	defer cancel()
	cmd, stdout, stderr := m.command(ctx, args...), must(os.CreateTemp(m.disk, "out")), must(os.CreateTemp(m.disk, "out"))
	cmd.Stdout, cmd.Stderr = stdout, stderr
	err := cmd.Run()
	read := func(f *os.File) string {
		defer func() { _, _ = f.Close(), os.Remove(f.Name()) }()
		return strings.TrimSpace(string(must(os.ReadFile(f.Name()))))
	}
	out, complaint := read(stdout), read(stderr)
	if err != nil {
		err = fmt.Errorf("%s: %.30q: %w: %s %s", m.name, args, err, complaint, out)
	}
	return out, err
}

func (m *machine) run(args ...string) string {
	m.Helper()
	out, err := m.try(args...)
	m.check(err)
	return out
}

// prints waits until a command's output has some text.
func (m *machine) prints(want string, args ...string) {
	m.Helper()
	m.eventually(fmt.Sprintf("%q prints %q on %s", args, want, m.name), func() bool {
		out, err := m.try(args...)
		return err == nil && strings.Contains(out, want)
	})
}

func (m *machine) spawn(log string, args ...string) {
	output := must(os.OpenFile(m.path(log), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer output.Close()
	cmd := m.command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = output, output
	m.check(cmd.Start())
	go func() { _ = cmd.Wait() }()
}

// processes returns the machine's own whose command line has some words.
func (m *machine) processes(words string) (found []procfs.Proc) {
	ours := must(os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", m.init)))
	for _, p := range must(procfs.AllProcs()) {
		if namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", p.PID)); namespace != ours {
			continue
		}
		if args, _ := p.CmdLine(); strings.Contains(strings.Join(args, " "), words) {
			found = append(found, p)
		}
	}
	return found
}

// kill ends such processes, and reports whether there were any.
func (m *machine) kill(words string) (any bool) {
	m.eventually(words+" has ended", func() bool {
		found := m.processes(words)
		for _, p := range found {
			_, any = syscall.Kill(p.PID, syscall.SIGKILL), true
		}
		return found == nil
	})
	return any
}

const agentWords, containerdWords, standInWords = "perch host", "containerd --config", "perch-runc stand-in"

func (m *machine) startAgent() { m.spawn("agent.log", m.agent...) }

func (m *machine) awaitAgent() {
	m.Helper()
	m.eventually("the agent answers", func() bool {
		_, err := must(records.Open(m.inside(namespaceDir))).Hosts("")
		return err == nil
	})
}

func (m *machine) startContainerd() {
	m.daemon = true
	m.write("containerd.toml", "version = 3\ndisabled_plugins = [%s]\n",
		`"io.containerd.grpc.v1.cri", "io.containerd.cri.v1.runtime", "io.containerd.cri.v1.images", "io.containerd.internal.v1.opt"`)
	m.spawn("containerd.log", "containerd", "--config", m.path("containerd.toml"))
	m.eventually("containerd listens", func() bool {
		conn, err := net.Dial("unix", m.inside("/run/containerd/containerd.sock"))
		return err == nil && conn.Close() == nil
	})
	m.prints("Server", "ctr", "version")
}

// leftovers lists what the machine has of any container.
func (m *machine) leftovers() (found []string) {
	for _, pattern := range []string{
		"/var/lib/perch-runc/*", "/run/perch-runc/*/*", "/run/netns/*", "/run/runc/*", "/run/containerd/runc/*/*", namespaceDir + "/attached/*",
		"/var/lib/containers/storage/volumes/*/_data", "/var/lib/containers/storage/overlay-containers/*/userdata",
		"/run/containerd/io.containerd.runtime.v2.task/*/*",
	} {
		found = append(found, must(filepath.Glob(m.inside(pattern)))...)
	}
	for _, words := range []string{standInWords, "perch supervise"} {
		if m.processes(words) != nil {
			found = append(found, words)
		}
	}
	return found
}

func (m *machine) awaitEmpty() {
	m.Helper()
	var found []string
	defer func() {
		if found != nil {
			m.Log("left:", found)
		}
	}()
	m.eventually(m.name+" has nothing left", func() bool {
		found = m.leftovers()
		return found == nil
	})
}
