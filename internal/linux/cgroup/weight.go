package cgroup

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A weighting is how one version of cgroups shares processor time among siblings.
type weighting struct {
	file     string
	ordinary int // a new cgroup's weight
}

var weightingV1, weightingV2 = weighting{"cpu.shares", 1024}, weighting{"cpu.weight", 100}

// raised is just under half the agent's weight. It is odd so that it tells a raised cgroup from one that its owner has set.
func (w weighting) raised() int { return 50*w.ordinary - 1 }

// usualAttribute is the extended attribute in which a raised cgroup has the weight that it had before.
const usualAttribute = "trusted.perch.weight"

// CPU returns the cgroup whose hierarchy would share out processor time. Under version 2 it may lack that controller.
func (all Set) CPU() (c Cgroup, found bool) {
	all = all.Mounted()
	i := slices.IndexFunc(all, func(c Cgroup) bool { return slices.Contains(c.Controllers, "cpu") })
	if i < 0 {
		i = slices.IndexFunc(all, func(c Cgroup) bool { return len(c.Controllers) == 0 })
	}
	if i < 0 {
		return Cgroup{}, false
	}
	return all[i], true
}

// At returns the cgroup with a path, in the same hierarchy.
func (c Cgroup) At(path string) Cgroup {
	c.Path = path
	return c
}

func (c Cgroup) weighting() weighting {
	if len(c.Controllers) == 0 {
		return weightingV2
	}
	return weightingV1
}

// OrdinaryWeight returns the weight of a new cgroup. Weights are in the units of the cgroup's version.
func (c Cgroup) OrdinaryWeight() int { return c.weighting().ordinary }

// RaisedWeight returns the weight that Raise gives.
func (c Cgroup) RaisedWeight() int { return c.weighting().raised() }

// Weight returns the cgroup's present weight.
func (c Cgroup) Weight() (int, error) {
	text, err := readSetting(c.Dir(), c.weighting().file)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(text)
}

// UsualWeight is Weight, but sees through Raise.
func (c Cgroup) UsualWeight() (int, error) {
	text, err := OwnersSetting(c.Dir(), c.weighting().file)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(text)
}

// SetWeight takes effect at once, and costs some microseconds.
func (c Cgroup) SetWeight(weight int) error {
	return os.WriteFile(filepath.Join(c.Dir(), c.weighting().file), []byte(strconv.Itoa(weight)), 0)
}

// Raise puts someone else's cgroup before its siblings until Lower, which any process may call. It reports whether it has,
// which it does not if the cgroup is as heavy already.
func (c Cgroup) Raise() (bool, error) {
	usual, err := c.Weight()
	if err != nil || usual >= c.RaisedWeight() {
		return false, err
	}
	if err := unix.Setxattr(c.Dir(), usualAttribute, []byte(strconv.Itoa(usual)), 0); err != nil {
		return false, os.NewSyscallError("setxattr", err)
	}
	return true, c.SetWeight(c.RaisedWeight())
}

// Lower undoes Raise, unless the cgroup's owner has set a weight since. The attribute stays, since removing it could
// lose what another process is noting for its own Raise.
func (c Cgroup) Lower() error {
	w := c.weighting()
	now, err := readSetting(c.Dir(), w.file)
	if err != nil || now != strconv.Itoa(w.raised()) {
		return err
	}
	usual, noted := attribute(c.Dir(), usualAttribute)
	if !noted {
		return nil
	}
	return os.WriteFile(filepath.Join(c.Dir(), w.file), []byte(usual), 0)
}

// OwnersSetting returns what a cgroup's owner has put in one of its files. For a raised weight, that is the usual one.
func OwnersSetting(dir, file string) (string, error) {
	value, err := readSetting(dir, file)
	for _, w := range []weighting{weightingV1, weightingV2} {
		if file != w.file || value != strconv.Itoa(w.raised()) {
			continue
		}
		if usual, noted := attribute(dir, usualAttribute); noted {
			return usual, nil
		}
	}
	return value, err
}

func readSetting(dir, file string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, file))
	return strings.TrimSpace(string(text)), err
}

func attribute(dir, name string) (value string, found bool) {
	var buffer [32]byte
	n, err := unix.Getxattr(dir, name, buffer[:])
	if err != nil {
		return "", false
	}
	return string(buffer[:n]), true
}
