package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"perch.example/perch/internal/linux/cgroup"
)

// Cores are processors, by the kernel's numbers.
type Cores []int

// String returns the list as a cpuset takes it.
func (c Cores) String() string {
	var numbers []string
	for _, core := range c {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}

// cgroupWith returns the machine's cgroup that has a controller of version 1, or else its cgroup of version 2.
func (m *Machine) cgroupWith(controller string) cgroup.Cgroup {
	if i := slices.IndexFunc(m.Cgroups, func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, controller) }); i >= 0 {
		return m.Cgroups[i]
	}
	return m.Cgroups[len(m.Cgroups)-1]
}

// confine uses a cpuset, since a process may widen a mere affinity.
func (m *Machine) confine() error {
	if len(m.Cores) == 0 {
		return nil
	}
	if err := os.WriteFile(filepath.Join(m.cgroupWith("cpuset").Dir(), "cpuset.cpus"), []byte(m.Cores.String()), 0); err != nil {
		return fmt.Errorf("a machine's own cores need the cpuset controller below this process's cgroup: %w", err)
	}
	return nil
}

// CPU returns the processor time that the machine has used, or a cgroup of its own.
func (m *Machine) CPU(cgroup string) (time.Duration, error) {
	c := m.cgroupWith("cpuacct")
	file, format, unit := "cpuacct.usage", "%d", time.Nanosecond
	if c.Controllers == nil {
		file, format, unit = "cpu.stat", "usage_usec %d", time.Microsecond
	}
	text, err := os.ReadFile(filepath.Join(c.Dir(), cgroup, file))
	if err != nil {
		return 0, err
	}
	var used int64
	_, err = fmt.Sscanf(string(text), format, &used)
	return time.Duration(used) * unit, err
}

// Spin runs a busy loop in a new cgroup of the machine, of ordinary weight, until ctx ends.
func (m *Machine) Spin(ctx context.Context, cgroup string) error {
	// The loop ends when the input does, since no signal to nsenter reaches into the machine.
	const script = `for dir; do mkdir -p "$dir"; echo $$ >"$dir/cgroup.procs"; done
		while :; do :; done & cat; kill $!`
	args := []string{"sh", "-ec", script, "sh"}
	for _, controller := range []string{"cpu", "cpuacct"} {
		mount := m.cgroupWith(controller).Mount
		if m.Unified {
			mount = "/sys/fs/cgroup"
		}
		args = append(args, filepath.Join(mount, cgroup))
	}
	cmd := m.Command(ctx, args...)
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	cmd.Cancel = input.Close
	out, err := cmd.CombinedOutput()
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(fmt.Errorf("a busy loop on %s ended early: %s", filepath.Base(m.Disk), out), err)
}
