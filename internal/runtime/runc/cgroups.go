package runc

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/linux/cgroup"
)

// CgroupPath returns where runc puts a container in every hierarchy, or nothing if that depends on where runc is.
func (r Runtime) CgroupPath(config *specs.Spec) string {
	path := config.Linux.CgroupsPath
	parts := strings.Split(path, ":")
	switch {
	case !r.Systemd && filepath.IsAbs(path):
		return filepath.Clean(path)
	case !r.Systemd || len(parts) != 3:
		return ""
	case strings.HasSuffix(parts[2], ".slice"):
		return slicePath(parts[2])
	}
	return filepath.Join(slicePath(cmp.Or(parts[0], "system.slice")), parts[1]+"-"+parts[2]+".scope")
}

// RemoveCgroups removes a container's if they are empty, for a runc that did not know them to be its own.
func (r Runtime) RemoveCgroups(config *specs.Spec) {
	if path := r.CgroupPath(config); path != "" {
		own, _ := cgroup.Of(os.Getpid()) // or else empty ones stay
		own.At(path).Remove()
	}
}

// slicePath follows systemd, for which a-b.slice lies in a.slice.
func slicePath(slice string) string {
	name, path := strings.TrimSuffix(slice, ".slice"), "/"
	for i, letter := range name + "-" {
		if letter == '-' && name != "-" {
			path = filepath.Join(path, name[:i]+".slice")
		}
	}
	return path
}

// YardSetting has CRIU use the machine's mounts, through links that it makes in dir. CRIU would mount cgroup2 itself,
// which clears options such as nsdelegate for the whole machine. CRIU must pass over a hierarchy that is not mounted, where
// runc has given the container no cgroup of its own.
func YardSetting(all cgroup.Set, dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	settings := fmt.Sprintf("cgroup-yard %q\n", dir)
	for _, c := range all.Mounted() {
		settings += fmt.Sprintf("cgroup-dump-controller=%s\n", strings.Join(c.Controllers, ","))
		name := cmp.Or(strings.ReplaceAll(strings.Join(c.Controllers, ","), "name=", ""), "unified")
		target, err := filepath.Rel(dir, c.Mount) // since CRIU also follows it under the container's root
		if err == nil {
			err = os.Symlink(target, filepath.Join(dir, name))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	return settings, nil
}

// RestoreSettings keep a restored container in its own cgroups, which these are. Under version 2, runc 1.1 leaves CRIU to
// make the source's again. Under version 1, runc shows the container the cgroups that runc itself is in.
func RestoreSettings(all cgroup.Set, config *specs.Spec) string {
	var settings strings.Builder
	for _, c := range all.Mounted() {
		if len(c.Controllers) == 0 {
			fmt.Fprintf(&settings, "cgroup-root %q\n", ":"+c.Path) // for the controller with no name
		}
		for _, m := range config.Mounts {
			if m.Type == "cgroup" && c.Mount != cgroup.Root && Namespace(config, specs.CgroupNamespace) == nil {
				fmt.Fprintf(&settings, "external %q\n", "mnt["+filepath.Join(m.Destination, filepath.Base(c.Mount))+"]:"+c.Dir())
			}
		}
	}
	return settings.String()
}
