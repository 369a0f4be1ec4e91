package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
)

var certificates = map[string]cluster.Role{"store": cluster.Replica, "router": cluster.Router, "host": cluster.Host, "gateway": cluster.Host}

// checkNode reports all that would keep a node from starting. It changes nothing and leaves the node's port
// alone, so it is safe beside a node that runs.
func (a *app) checkNode(cmd *cobra.Command, n node, checkRole func(node) error) error {
	problems := []error{checkLocal(n.listen)}
	var err error
	if n.cluster, err = a.loadCluster(); err == nil {
		if role := certificates[cmd.Name()]; !n.cluster.Has(role) {
			problems = append(problems, fmt.Errorf("the cluster directory has no %s.pem", role))
		} else if end := n.cluster.Expires(role); cluster.Expiring(end) {
			problems = append(problems, fmt.Errorf("%s.pem stops working at %s; %s", role, end.Format(time.RFC3339), expiryAdvice))
		}
		_, err = n.cluster.DatagramKeys()
		problems = append(problems, checkRole(n))
	}
	problems = append(problems, err)
	for _, entry := range os.Environ() {
		key, _, _ := strings.Cut(entry, "=")
		known := key == variable(cmd, "config") || slices.ContainsFunc(a.settings, func(s setting) bool { return variable(cmd, s.Name) == key })
		if !known && strings.HasPrefix(key, variable(cmd, "")) {
			fmt.Fprintf(a.stderr, "perch: warning: $%s is no setting, and is ignored\n", plain(key))
		}
	}
	if err := cmp.Or(printSlice(a, []string{"SETTING", "VALUE", "FROM"}, a.settings...), errors.Join(problems...)); err != nil || a.json {
		return err
	}
	return a.say("The configuration is valid.")
}

func checkLocal(at addr.Locator) error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(at.AddrPort().Addr(), 0)))
	if err != nil {
		return fmt.Errorf("listen: %v is not an address of this machine", at.AddrPort().Addr())
	}
	return conn.Close()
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
