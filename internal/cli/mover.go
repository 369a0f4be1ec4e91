package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/spf13/pflag"

	"perch.example/perch/host"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/net/netguest"
	"perch.example/perch/internal/runtime/engine"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/supervisor"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

// criuMover is the value of --mover that chooses the built-in one.
const criuMover = "criu"

// moverOptions say how a host's tasks change machines.
type moverOptions struct{ mover, logDir, dataDir string }

func (o *moverOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.mover, "mover", "", "what moves processes between machines: criu, or the `socket` of a resident mover")
	flags.StringVar(&o.logDir, "task-log-dir", "/var/log/perch", "the `directory` for the output of tasks that CRIU has restored")
	flags.StringVar(&o.dataDir, "task-data-dir", "/var/lib/perch-tasks", "the `directory` for records of the files that tasks bring and leave")
}

// check reports what would keep the mover from working, and warns of what would slow it. It changes nothing.
func (o *moverOptions) check(ctx context.Context, namespaces host.Namespaces, warn func(string)) error {
	if o.mover != "" {
		namespaces.Mover = mover.Socket(o.mover)
	}
	if err := namespaces.Check(); errors.As(err, new(*exec.Error)) { // its file system may yet be mounted
		return err
	} else if err != nil {
		return usagef("%v", err)
	}
	if o.mover != criuMover {
		return nil
	}
	warnings, err := criu.Check(ctx)
	for _, warning := range append(warnings, runc.Warnings(ctx)...) {
		warn(warning)
	}
	return cmp.Or(err, checkDirectory("task-log-dir", o.logDir), checkDirectory("task-data-dir", o.dataDir))
}

// open returns the mover, or nil if there is none.
func (o *moverOptions) open(n node, dir string) (mover.Mover, error) {
	switch o.mover {
	case "":
		return nil, nil
	case criuMover:
		dir = cmp.Or(dir, records.DefaultDir(n.cluster.ID()))
		m, err := supervisor.NewMover(dir, o.logDir, n.cluster.Dir(), n.logger)
		if err == nil {
			err = m.KeepLedgers(dir, o.dataDir)
		}
		if err != nil {
			return nil, fmt.Errorf("start the CRIU mover: %w", err)
		}
		return o.withEngines(n, dir, m)
	default:
		return mover.Socket(o.mover), nil
	}
}

// Without it the disk would count as unlimited.
var _ netguest.Meter = (*engine.Mover)(nil)

// withEngines adds the machine's container runtimes to the CRIU mover, for as long as this process lasts.
func (o *moverOptions) withEngines(n node, dir string, inner *supervisor.Mover) (mover.Mover, error) {
	machine, err := records.Open(cmp.Or(dir, records.DefaultDir(n.cluster.ID())))
	if err != nil {
		return nil, err
	}
	m := engine.NewMover(engine.Config{
		Inner: inner, Room: inner.Free, Machine: machine, LogDir: o.logDir, Start: supervisor.StartOrdinary, Logger: n.logger,
		Store: engine.StoreOf(machine, n.cluster.Dir()),
	})
	go m.Tend(context.Background())
	return m, nil
}
