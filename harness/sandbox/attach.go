package sandbox

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"

	"perch.example/perch/addr"
)

// Plugin returns the CNI settings of a machine in the cluster whose directory is keys.
func Plugin(keys string) string {
	return fmt.Sprintf(`{"cniVersion": "1.0.0", "name": "perch", "type": "perch", "cluster": %q, "namespaceDir": %q, "capabilities": {"ips": true}}`, keys, NamespaceDir)
}

// Attach makes the network namespace /run/netns/NAME a task, as a client of containerd or runc does.
func (m *Machine) Attach(ctx context.Context, keys, name string) (addr.ID, error) {
	out, err := m.Run(ctx, "sh", "-ec", `ip netns add "$1"
		echo "$0" | CNI_COMMAND=ADD CNI_CONTAINERID=$1 CNI_NETNS=/run/netns/$1 CNI_IFNAME=eth0 CNI_PATH=/ perch`, Plugin(keys), name)
	if err != nil {
		return 0, err
	}
	var result struct {
		IPs []struct{ Address netip.Prefix }
	}
	if err := json.Unmarshal([]byte(out), &result); err != nil || len(result.IPs) == 0 {
		return 0, fmt.Errorf("the plugin gave no address: %s", out)
	}
	return addr.ParseID(result.IPs[0].Address.Addr().String())
}
