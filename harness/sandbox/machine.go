// Package sandbox makes machines out of namespaces, for tests and benchmarks that run real container runtimes. It needs root.
package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/cgroup"
)

// NamespaceDir is for a machine's agents.
const NamespaceDir = "/run/perch"

// A Machine has its own processes, cgroups, /run, /dev/shm, /var and /etc/containers. Only the last two outlast a boot.
// Its processes end with this one.
type Machine struct {
	Disk    string
	Cgroups cgroup.Set
	// Unified mounts only version 2 of cgroups.
	Unified bool
	// OwnNetwork gives it a network namespace, with only a loopback device.
	OwnNetwork bool
	// Cores are all that its processes may run on. With none, they have those of this process.
	Cores Cores
	// Init is the id of its first process.
	Init  int
	power *exec.Cmd
	// leaf is where its processes start, below its cgroups.
	leaf string
}

// New makes the disk of a machine in a directory, whose name no other has. perch is the binary to install.
func New(dir, name, perch string) (*Machine, error) {
	cgroups, err := cgroup.Of(os.Getpid())
	if err != nil {
		return nil, err
	}
	m := &Machine{Disk: filepath.Join(dir, name), Cgroups: cgroups.Mounted()}
	for i, c := range m.Cgroups {
		m.Cgroups[i].Path = filepath.Join(c.Path, filepath.Base(dir)+"-"+name)
	}
	runtime, err := exec.LookPath("runc")
	for _, dir := range []string{"bin", "var/lib", "var/log", "var/tmp", "etc/net"} {
		err = errors.Join(err, os.MkdirAll(m.Path(dir), 0o755))
	}
	for link, to := range map[string]string{"var/run": "/run", "bin/runc": runtime, "bin/perch": perch, "bin/perch-runc": perch, "bin/perch-netavark": perch} {
		err = errors.Join(err, os.Symlink(to, m.Path(link)))
	}
	return m, err
}

// Path returns that of a file on its disk.
func (m *Machine) Path(name string) string { return filepath.Join(m.Disk, name) }

// Inside returns a path by which this process reaches one of the machine's.
func (m *Machine) Inside(path string) string { return fmt.Sprintf("/proc/%d/root%s", m.Init, path) }

// inCgroups returns a command that runs in the machine's.
func (m *Machine) inCgroups(ctx context.Context, args ...string) *exec.Cmd {
	var script string
	for _, c := range m.Cgroups {
		script += fmt.Sprintf("echo $$ >%s/cgroup.procs; ", filepath.Join(c.Dir(), m.leaf))
	}
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", script + `exec "$@"`, "sh"}, args...)...)
	cmd.Env = append(os.Environ(), "PATH="+m.Path("bin")+":"+os.Getenv("PATH"), "CONTAINERD_SUPPRESS_DEPRECATION_WARNINGS=1")
	return cmd
}

func (m *Machine) namespaces() []string {
	flags := []string{"--mount", "--pid", "--uts", "--ipc", "--cgroup"}
	if m.OwnNetwork {
		flags = append(flags, "--net")
	}
	return flags
}

// Boot starts the machine, with nothing running.
func (m *Machine) Boot() error {
	m.leaf = ""
	script := fmt.Sprintf(`read pid _ </proc/self/stat; mount -t proc proc /proc; mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm
		mount --bind %s /var; [ ! -d /etc/containers ] || mount --bind %s /etc/containers; umount -l /sys/fs/cgroup; cd /sys/fs`, m.Path("var"), m.Path("etc"))
	if m.OwnNetwork {
		script += "\nip link set lo up"
	}
	if m.Unified = m.Unified || len(m.Cgroups) == 1; m.Unified {
		script += "\nmount -t cgroup2 none cgroup"
	} else {
		script += "\nmount -t tmpfs tmpfs cgroup"
	}
	for _, c := range m.Cgroups {
		if err := makeCgroup(c); err != nil {
			return err
		}
		kind := "cgroup2"
		if c.Controllers != nil {
			kind = "cgroup -o " + strings.Replace(strings.Join(c.Controllers, ","), "name=", "none,name=", 1)
		}
		if !m.Unified {
			script += fmt.Sprintf("\nmkdir %s; mount -t %s none %[1]s", c.Mount, kind)
		}
	}
	if err := m.confine(); err != nil {
		return err
	}
	// The shell collects orphans while it waits for cat, which ends with this process.
	script += "\ncd /; mount --make-rshared /; echo $pid; cat; exit"
	power := m.inCgroups(context.Background(), slices.Concat([]string{"unshare", "--fork"}, m.namespaces(), []string{"sh", "-ec", script})...)
	var complaint strings.Builder
	power.Stderr = &complaint
	_, inErr := power.StdinPipe()
	output, outErr := power.StdoutPipe()
	if err := errors.Join(inErr, outErr, power.Start()); err != nil {
		return err
	}
	if _, err := fmt.Fscan(bufio.NewReader(output), &m.Init); err != nil {
		return fmt.Errorf("the machine did not boot: %w: %s", power.Wait(), &complaint)
	}
	m.power = power
	return m.stepAside()
}

func makeCgroup(c cgroup.Cgroup) error {
	if err := os.Mkdir(c.Dir(), 0o755); err != nil || !slices.Contains(c.Controllers, "cpuset") {
		return err
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return err
	}
	// It takes no process until it has some of each.
	for file, key := range map[string]string{"cpuset.cpus": "Cpus_allowed_list:", "cpuset.mems": "Mems_allowed_list:"} {
		_, rest, _ := strings.Cut(string(status), key)
		err = errors.Join(err, os.WriteFile(filepath.Join(c.Dir(), file), []byte(strings.Fields(rest)[0]), 0))
	}
	return err
}

// CutPower ends all the machine's processes at once.
func (m *Machine) CutPower(ctx context.Context) error {
	if m.power != nil {
		_ = syscall.Kill(m.Init, syscall.SIGKILL)
	}
	err := Until(ctx, "the machine's cgroups have gone", m.removeCgroups)
	if err == nil && m.power != nil {
		_, m.power = m.power.Wait(), nil
	}
	return err
}

func (m *Machine) removeCgroups() (gone bool) {
	var dirs []string
	for _, c := range m.Cgroups {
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
}

// Until waits for a condition, which what describes.
func Until(ctx context.Context, what string, holds func() bool) error {
	for !holds() {
		if !wait.For(ctx, 20*time.Millisecond) {
			return fmt.Errorf("gave up waiting until %s: %w", what, context.Cause(ctx))
		}
	}
	return nil
}

// Command returns one that runs on the machine.
func (m *Machine) Command(ctx context.Context, args ...string) *exec.Cmd {
	return m.inCgroups(ctx, slices.Concat([]string{"nsenter", "-t", fmt.Sprint(m.Init)}, m.namespaces(), args)...)
}

// Run returns a command's output. That goes to files, since the daemons that it starts would keep a pipe open.
func (m *Machine) Run(ctx context.Context, args ...string) (string, error) {
	var outputs [2]*os.File
	for i := range outputs {
		f, err := os.CreateTemp(m.Disk, "out")
		if err != nil {
			return "", err
		}
		defer func() { _, _ = f.Close(), os.Remove(f.Name()) }()
		outputs[i] = f
	}
	cmd := m.Command(ctx, args...)
	cmd.Stdout, cmd.Stderr = outputs[0], outputs[1]
	failure := cmd.Run()
	out, err := os.ReadFile(outputs[0].Name())
	if complaint, _ := os.ReadFile(outputs[1].Name()); failure != nil {
		err = fmt.Errorf("%s: %.30q: %w: %s %s", filepath.Base(m.Disk), args, failure, complaint, out)
	}
	return strings.TrimSpace(string(out)), err
}

// Spawn starts a command, whose output goes to a file on the disk.
func (m *Machine) Spawn(log string, args ...string) error {
	return m.SpawnThen(func() {}, log, args...)
}

// SpawnThen is Spawn, and calls ended once a command that started has.
func (m *Machine) SpawnThen(ended func(), log string, args ...string) error {
	output, err := os.OpenFile(m.Path(log), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	cmd := m.Command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = output, output
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		_ = cmd.Wait() // Its log says why.
		ended()
	}()
	return nil
}

// Processes returns the machine's own whose command line has some words.
func (m *Machine) Processes(words string) (found []procfs.Proc, err error) {
	ours, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", m.Init))
	if err != nil {
		return nil, err
	}
	all, err := procfs.AllProcs()
	for _, p := range all {
		if namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", p.PID)); namespace != ours {
			continue
		}
		if args, _ := p.CmdLine(); strings.Contains(strings.Join(args, " "), words) {
			found = append(found, p)
		}
	}
	return found, err
}

// StartContainerd returns once that answers.
func (m *Machine) StartContainerd(ctx context.Context) error {
	const settings = `version = 3
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.cri.v1.runtime", "io.containerd.cri.v1.images", "io.containerd.internal.v1.opt"]
`
	if err := os.WriteFile(m.Path("containerd.toml"), []byte(settings), 0o644); err != nil {
		return err
	} else if err := m.Spawn("containerd.log", "containerd", "--config", m.Path("containerd.toml")); err != nil {
		return err
	}
	return Until(ctx, "containerd answers", func() bool {
		conn, err := net.Dial("unix", m.Inside("/run/containerd/containerd.sock"))
		if err == nil {
			_ = conn.Close()
			_, err = m.Run(ctx, "ctr", "version")
		}
		return err == nil
	})
}
