package containers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	worker "perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
)

// tools are the programs that a site runs, besides perch and those that every Linux machine has.
var tools = []string{"containerd", "containerd-shim-runc-v2", "ctr", "runc", "criu", "ip", "bridge", "tc", "nsenter", "unshare"}

// A machine runs one node.
type machine struct {
	*sandbox.Machine
	*node
	off, nodeEnded atomic.Bool
	cpu            cpuClock
}

// A site is one real machine's share of a run.
type site struct {
	ctx    context.Context // ends when the site is closed
	cancel context.CancelFunc
	// keep is a directory for the logs, or empty.
	keep string
	// tunnel is the only address and port that a worker's site may use.
	tunnel addr.Locator
	// perch is the binary that nodes run.
	perch string

	// These do not change once prepared is set.
	prepared atomic.Bool
	setup
	plan       *scenario.Plan
	layout     *layout
	containers []*container // all of the run's
	images     map[scenario.Program]*image
	dir, keys  string
	hub        *machine // the switch
	machines   []*machine
	// releaseCores gives this process the sources' cores again.
	releaseCores func() error
	// releaseCgroup returns this process to the cgroup in which it began.
	releaseCgroup func() error

	hasTunnel bool
	traffic   traffic
	meter     meter
}

// A setup describes a run to one of its sites.
type setup struct {
	Scenario *scenario.Scenario
	// Site is the number of the one that is told.
	Site      int
	Dedicated int
	// Tunnels has the end of each site's, and is empty without workers. A site's VXLAN identifier is FirstVNI plus its number.
	Tunnels  []addr.Locator
	FirstVNI int
	// Cluster has the files of the cluster's directory.
	Cluster     map[string][]byte
	SourceCores int
	Engine      client.Engine
	// Release, unless empty, names the binary in a worker's pack that nodes run.
	Release string
}

// An inventory is what a site says of itself.
type inventory struct {
	Cores int
	// MTU is the largest packet that its machines can send to every other site.
	MTU int
	// Digests has that of the nodes' binary and of each image, by name. They must be the same everywhere.
	Digests map[string]string
}

func newSite(keep string) *site {
	s := &site{keep: keep}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// each calls f for some things at once, but for no more than limit unless that is negative.
func each[T any](ctx context.Context, limit int, all []T, f func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, one := range all {
		group.Go(func() error { return f(ctx, one) })
	}
	return group.Wait()
}

// own returns the site's machines that have one of some roles.
func (s *site) own(roles ...role) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !slices.Contains(roles, m.role) })
}

// machineOf returns nil if another site has the node.
func (s *site) machineOf(n *node) *machine {
	if i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.node == n }); i >= 0 {
		return s.machines[i]
	}
	return nil
}

// prepare takes the scenario, and finds all that the site's share of it needs.
func (s *site) prepare(ctx context.Context, given setup) (inventory, error) {
	if err := s.accept(given); err != nil {
		return inventory{}, err
	}
	if err := s.findTools(); err != nil {
		return inventory{}, err
	}
	if err := s.makeDisks(); err != nil {
		return inventory{}, err
	}
	if err := s.reserveCores(); err != nil {
		return inventory{}, err
	}
	if err := s.findImages(ctx); err != nil {
		return inventory{}, err
	}
	mtu, err := s.findMTU()
	if err != nil {
		return inventory{}, err
	}
	digests, err := s.digests()
	s.prepared.Store(err == nil)
	return inventory{Cores: runtime.NumCPU(), MTU: mtu, Digests: digests}, err
}

// accept checks a setup, and works out the plan.
func (s *site) accept(given setup) (err error) {
	if s.plan != nil {
		return errors.New("a connection serves one run")
	}
	if given.Scenario == nil {
		return errors.New("the run has no scenario")
	}
	if err := errors.Join(given.Scenario.CheckReceived(), checkEngine(given.Engine)); err != nil {
		return err
	}
	if s.tunnel != 0 && (given.Site < 1 || given.Site >= len(given.Tunnels) || given.Tunnels[given.Site] != s.tunnel) {
		return errors.New("the run does not use the port that this worker offers")
	}
	if s.layout, err = newLayout(given.Scenario, max(len(given.Tunnels)-1, 0), given.Dedicated); err != nil {
		return err
	}
	s.setup, s.plan = given, scenario.NewPlan(given.Scenario)
	for _, planned := range s.plan.AllContainers() {
		s.containers = append(s.containers, newContainer(s.plan, planned))
	}
	return nil
}

// CheckTools fails unless this process has the rights and the programs to run containers.
func CheckTools() error {
	if os.Geteuid() != 0 {
		return errors.New("containers need root")
	}
	if _, err := usePack(); err != nil {
		return err
	}
	var missing []string
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			missing = append(missing, tool)
		}
	}
	if missing != nil {
		return fmt.Errorf("PATH lacks %s; install those, or run the perch of a directory from perch bench pack", strings.Join(missing, ", "))
	}
	return nil
}

func (s *site) findTools() error {
	if err := CheckTools(); err != nil {
		return err
	}
	pack, err := usePack()
	if err != nil {
		return err
	}
	switch {
	case s.Release != "":
		s.perch, err = pack.release(s.Release)
	case s.perch == "":
		s.perch, err = os.Executable()
	}
	return err
}

func (s *site) makeDisks() (err error) {
	if s.dir, err = os.MkdirTemp("", "perch-rack"); err != nil {
		return err
	}
	s.keys = filepath.Join(s.dir, "cluster")
	if err := os.Mkdir(s.keys, 0o700); err != nil {
		return err
	}
	if err := worker.WriteCluster(s.keys, s.Cluster); err != nil {
		return err
	}
	hub := &node{name: "switch", address: network.Addr(), site: s.Site}
	for _, n := range slices.Concat([]*node{hub}, s.layout.all) {
		if n.site != s.Site {
			continue
		}
		m, err := sandbox.New(s.dir, n.name, s.perch)
		if err != nil {
			return err
		}
		m.OwnNetwork = true
		s.machines = append(s.machines, &machine{Machine: m, node: n})
	}
	s.hub = s.machines[0]
	s.releaseCgroup, err = sandbox.Delegate()
	return err
}

// boot starts the machines and joins them, with packets of up to mtu bytes.
func (s *site) boot(ctx context.Context, mtu int) error {
	if err := each(ctx, -1, s.machines, func(_ context.Context, m *machine) error { return m.Boot() }); err != nil {
		return err
	}
	if err := s.makeSwitch(ctx, mtu); err != nil {
		return err
	}
	return each(ctx, -1, s.machines[1:], func(ctx context.Context, m *machine) error { return s.plugIn(ctx, m, mtu) })
}

// settle keeps the set-up's writes and garbage out of the measurement.
func (s *site) settle(context.Context, none) error {
	debug.FreeOSMemory()
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}

// switchOff ends the named node's machine, if this site has it. That is silent: the cable goes first.
func (s *site) switchOff(ctx context.Context, name string) error {
	m := s.machineOf(s.layout.named[name])
	if m == nil || m.off.Swap(true) {
		return nil
	}
	unplugged := s.unplug(ctx, m)
	m.cpu.stop(m.Machine)
	return errors.Join(unplugged, m.CutPower(ctx))
}

// close ends every machine, and leaves nothing but the logs that are to be kept.
func (s *site) close() error {
	s.cancel()
	s.traffic.abandon()
	s.meter.abandon()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	err := errors.Join(s.removeTunnel(ctx), each(ctx, -1, s.machines, func(_ context.Context, m *machine) error { return m.CutPower(ctx) }))
	for _, release := range []func() error{s.releaseCgroup, s.releaseCores} {
		if release != nil {
			err = errors.Join(err, release())
		}
	}
	if s.dir == "" {
		return err
	}
	return errors.Join(err, s.keepLogs(), os.RemoveAll(s.dir))
}

// closeTimeout is far more than the kernel needs to end a thousand containers.
const closeTimeout = 5 * time.Minute

func (s *site) keepLogs() error {
	if s.keep == "" {
		return nil
	}
	err := os.MkdirAll(s.keep, 0o777)
	for _, pattern := range []string{"*/*.log", "*/var/log/*.*"} {
		logs, _ := fs.Glob(os.DirFS(s.dir), pattern)
		for _, name := range logs {
			text, _ := os.ReadFile(filepath.Join(s.dir, name)) // A directory has none.
			err = errors.Join(err, os.WriteFile(filepath.Join(s.keep, strings.ReplaceAll(name, "/", "-")), text, 0o666))
		}
	}
	return err
}
