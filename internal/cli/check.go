package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

var certificates = map[string]cluster.Role{"store": cluster.Replica, "router": cluster.Router, "host": cluster.Host, "gateway": cluster.Host}

// checkNode reports all that would keep a node from starting. It changes nothing and leaves the node's port
// alone, so it is safe beside a node that runs.
func (a *app) checkNode(cmd *cobra.Command, n node, role nodeRole) error {
	problems := []error{checkLocal("listen", n.listen.AddrPort()), checkLocal("metrics-listen", n.metrics.addrPort())}
	var err error
	if n.cluster, err = a.loadCluster(); err == nil {
		if role := certificates[cmd.Name()]; !n.cluster.Has(role) {
			problems = append(problems, fmt.Errorf("the cluster directory has no %s.pem", role))
		} else if end := n.cluster.Expires(role); cluster.Expiring(end) {
			problems = append(problems, fmt.Errorf("%s.pem stops working at %s; %s", role, end.Format(time.RFC3339), expiryAdvice))
		}
		_, err = n.cluster.DatagramKeys()
		if bad := role.configure(n); bad != nil {
			problems = append(problems, usageError{bad})
		} else {
			problems = append(problems, role.check(n))
		}
	}
	problems = append(problems, err)
	for _, warning := range a.nodeWarnings() {
		a.warn(warning)
	}
	for _, entry := range os.Environ() {
		key, _, _ := strings.Cut(entry, "=")
		known := key == variable(cmd, "config") || slices.ContainsFunc(a.settings, func(s setting) bool { return variable(cmd, s.Name) == key })
		if !known && strings.HasPrefix(key, variable(cmd, "")) {
			a.warn("$" + key + " is no setting, and is ignored")
		}
	}
	if err := cmp.Or(printSlice(a, []string{"SETTING", "VALUE", "FROM"}, a.settings...), errors.Join(problems...)); err != nil || a.json {
		return err
	}
	return a.say("The configuration is valid.")
}

// nodeWarnings returns what is amiss, but keeps no node from starting.
func (a *app) nodeWarnings() []string {
	if err := transport.CheckBuffers(); err != nil {
		return []string{err.Error()}
	}
	return nil
}

// checkLocal reports an address that this machine does not have. None is fine.
func checkLocal(setting string, at netip.AddrPort) error {
	if !at.IsValid() {
		return nil
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(at.Addr(), 0)))
	if err != nil {
		return fmt.Errorf("%s: %v is not an address of this machine", setting, at.Addr())
	}
	return conn.Close()
}

// checkPorts reports two settings that ask for one TCP port.
func checkPorts(settings map[string]netip.AddrPort) error {
	names := slices.Sorted(maps.Keys(settings))
	for i, first := range names {
		for _, second := range names[i+1:] {
			a, b := settings[first], settings[second]
			if a.IsValid() && a.Port() == b.Port() && (a.Addr() == b.Addr() || a.Addr().IsUnspecified() || b.Addr().IsUnspecified()) {
				return fmt.Errorf("%s and %s cannot share port %d", first, second, a.Port())
			}
		}
	}
	return nil
}

// checkApart reports a runtime directory in the data directory. Its mark would be copied and restored with the log,
// and would then pass an old disk as current.
func checkApart(runtime, data string) error {
	if runtime != "" && data != "" && strings.HasPrefix(resolve(runtime)+"/", resolve(data)+"/") {
		return fmt.Errorf("runtime-dir: %s must lie outside the data directory, and not outlive the boot", runtime)
	}
	return nil
}

// resolve returns a path's absolute form, without the links in as much of it as exists.
func resolve(path string) string {
	if whole, err := filepath.Abs(path); err == nil {
		path = whole
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// checkDirectory reports a directory that this user can neither write nor make. An empty name is fine.
func checkDirectory(setting, dir string) error {
	for dir != "" {
		info, err := os.Stat(dir)
		switch {
		case errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir:
			dir = filepath.Dir(dir)
			continue
		case err != nil:
			return fmt.Errorf("%s: %w", setting, err)
		case !info.IsDir():
			return fmt.Errorf("%s: %s is not a directory", setting, dir)
		case unix.Access(dir, unix.W_OK) != nil:
			return fmt.Errorf("%s: this user cannot write in %s", setting, dir)
		}
		break
	}
	return nil
}

// packagedRuntimeDir is made by systemd when the packaged unit starts. Its user could not make it.
const packagedRuntimeDir = "/run/perch-store"

func checkRuntimeDir(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) && dir == packagedRuntimeDir {
		return nil
	}
	return checkDirectory("runtime-dir", dir)
}

// checkNoReplica reports a host at the address of a replica. A start leaves that to the store, whose list is never old.
func checkNoReplica(n node) error {
	if slices.Contains(n.cluster.Replicas, n.listen) {
		return fmt.Errorf("listen: %v is a replica's address", n.listen)
	}
	return nil
}
