package cni

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/containernetworking/cni/pkg/skel"

	"perch.example/perch/addr"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/version"
)

// NetavarkName is the one by which the perch binary becomes a plugin of netavark, which Podman 5 has in the place of CNI.
const NetavarkName = "perch-netavark"

// CalledByNetavark reports whether this process was started as that plugin.
func CalledByNetavark() bool { return filepath.Base(os.Args[0]) == NetavarkName }

// Netavark answers one call, and returns the exit code.
func Netavark(args []string, in io.Reader, out io.Writer) (code int) {
	answer, err := netavark(args, json.NewDecoder(in))
	if err != nil {
		answer, code = map[string]string{"error": err.Error()}, 1
	}
	if answer != nil && json.NewEncoder(out).Encode(answer) != nil {
		return 1
	}
	return code
}

var errPublished = errors.New("a task's ports cannot be published on its host, which it may leave; " +
	"drop --publish, and reach the task at its own address or through a gateway")

func netavark(args []string, in *json.Decoder) (any, error) {
	switch {
	case len(args) == 1 && args[0] == "info":
		return map[string]string{"version": version.Latest.String(), "api_version": "1.0.0"}, nil
	case len(args) == 1 && args[0] == "create":
		return createNetwork(in)
	case len(args) != 2 || args[0] != "setup" && args[0] != "teardown":
		return nil, errors.New("usage: " + NetavarkName + " info | create | setup NAMESPACE | teardown NAMESPACE")
	}
	var request struct {
		Container string            `json:"container_id"`
		Name      string            `json:"container_name"`
		Network   network           `json:"network"`
		Ports     []json.RawMessage `json:"port_mappings"`
		Options   struct {
			Device string   `json:"interface_name"`
			IPs    []string `json:"static_ips"`
		} `json:"network_options"`
	}
	if err := in.Decode(&request); err != nil {
		return nil, fmt.Errorf("read the request: %w", err)
	} else if request.Container == "" || request.Network.Name == "" || request.Options.Device == "" {
		return nil, errors.New("the request must name a container, a network and an interface")
	}
	if args[0] == "setup" && len(request.Ports) > 0 {
		// Release 0.6 started such containers, and those must still move.
		if moving, err := transit.Machine.Admit(transit.Ref{Engine: transit.Podman, ID: request.Container}); moving == nil {
			return nil, cmp.Or(err, errPublished)
		}
	}
	// Podman gives a CNI plugin the container's name by this variable too.
	c := &call{args: &skel.CmdArgs{ContainerID: request.Container, Netns: args[1], IfName: request.Options.Device, Args: "K8S_POD_NAME=" + request.Name}}
	c.config.RuntimeConfig.IPs = request.Options.IPs
	if err := request.Network.configure(&c.config); err != nil {
		return nil, err
	}
	if err := c.open(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if args[0] == "teardown" {
		return nil, c.del(ctx)
	}
	result, err := c.attach(ctx)
	if err != nil {
		return nil, err
	}
	device := map[string]any{"mac_address": noMAC, "subnets": []map[string]string{{"ipnet": result.IPs[0].Address.String()}}}
	return map[string]any{
		"interfaces": map[string]any{request.Options.Device: device}, "dns_server_ips": result.DNS.Nameservers, "dns_search_domains": result.DNS.Search,
	}, nil
}

// A network is the part of netavark's that the plugin reads.
type network struct {
	Name    string `json:"name"`
	Subnets []struct {
		Subnet string `json:"subnet"`
	} `json:"subnets"`
	Options map[string]string `json:"options"`
}

// configure takes the options, which are the CNI plugin's keys.
func (n network) configure(c *config) error {
	c.Name, c.Cluster = n.Name, records.PackagedCluster
	keys := map[string]*string{"cluster": &c.Cluster, "namespaceDir": &c.NamespaceDir, "host": &c.Host, "taskName": &c.TaskName, "tenant": &c.Tenant, "spreadGroup": &c.SpreadGroup}
	for key, value := range n.Options {
		if keys[key] == nil {
			return fmt.Errorf("unknown option %q; there are cluster, namespaceDir, host, spreadGroup, taskName and tenant", key)
		}
		*keys[key] = value
	}
	for _, s := range n.Subnets {
		if s.Subnet != addr.Prefix().String() {
			return fmt.Errorf("tasks' addresses are in %v, not %s; leave the subnet out", addr.Prefix(), s.Subnet)
		}
	}
	return nil
}

// createNetwork completes a new network. With the tasks' prefix as its subnet, Podman lets a container ask for an address.
func createNetwork(in *json.Decoder) (any, error) {
	var text json.RawMessage
	var known network
	var whole map[string]any
	if err := cmp.Or(in.Decode(&text), json.Unmarshal(text, &known), json.Unmarshal(text, &whole)); err != nil {
		return nil, fmt.Errorf("read the network: %w", err)
	} else if known.Name == "" {
		return nil, errors.New("the network has no name")
	} else if err := known.configure(new(config)); err != nil {
		return nil, err
	}
	whole["subnets"] = []map[string]string{{"subnet": addr.Prefix().String()}}
	whole["ipv6_enabled"], whole["dns_enabled"], whole["ipam_options"] = true, false, map[string]string{"driver": "none"}
	return whole, nil
}
