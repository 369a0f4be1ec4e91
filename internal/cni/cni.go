// Package cni is the plugin by which a container runtime makes a container's namespace a task. It
// translates the CNI specification to package netns, and keeps no state of its own.
package cni

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/containernetworking/cni/pkg/ns"
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/containernetworking/cni/pkg/version"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/netns"
)

const (
	patience = 30 * time.Second
	// A TUN device has no hardware address. The specification lets a result leave it out, but Podman does not.
	noMAC = "00:00:00:00:00:00"
)

// Called reports whether this process was started as a CNI plugin.
func Called() bool { return len(os.Args) == 1 && os.Getenv("CNI_COMMAND") != "" }

// Main does what the runtime asks. It exits the process if that fails.
func Main() {
	skel.PluginMainFuncs(skel.CNIFuncs{
		Add: command((*call).add), Del: del, Check: command((*call).check),
		Status: command((*call).status), GC: command((*call).gc),
	}, version.PluginSupports("0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"), "")
}

type addressList struct {
	IPs []string `json:"ips"`
}

type config struct {
	types.PluginConf
	Cluster      string `json:"cluster"`
	NamespaceDir string `json:"namespaceDir"`
	Host         string `json:"host"`

	RuntimeConfig addressList `json:"runtimeConfig"`
	Args          struct {
		CNI addressList `json:"cni"`
	} `json:"args"`
	// The first printing of version 1.1.0 gave ValidAttachments this name. Missing it would collect every container.
	Attachments []types.GCAttachment `json:"cni.dev/attachments"`
}

// A call is one run of the plugin.
type call struct {
	args    *skel.CmdArgs
	config  config
	machine *netns.Machine
	store   *client.Client
	// creates says that this machine may create tasks, and so depends on the store.
	creates bool
}

func command(run func(*call, context.Context) error) func(*skel.CmdArgs) error {
	return func(args *skel.CmdArgs) error {
		c := &call{args: args}
		if err := cmp.Or(json.Unmarshal(args.StdinData, &c.config), version.ParsePrevResult(&c.config.PluginConf)); err != nil {
			return types.NewError(types.ErrDecodingFailure, "cannot read the configuration", err.Error())
		}
		if err := c.open(); err != nil {
			return types.NewError(types.ErrInvalidNetworkConfig, "cannot use the configuration", err.Error())
		}
		defer c.store.Close()
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		err := run(c, ctx)
		passing := []client.Reason{client.NoMajority, client.Overloaded, client.Interrupted}
		if errors.Is(err, netns.ErrNoAgent) || slices.Contains(passing, client.ReasonOf(err)) {
			return types.NewError(types.ErrTryAgainLater, err.Error(), "")
		}
		return err
	}
}

// del succeeds under an unusable configuration if no ADD has. A runtime follows a failed ADD with DEL, and
// cannot get rid of the container until that succeeds.
func del(args *skel.CmdArgs) error {
	err := command((*call).del)(args)
	var conf types.PluginConf
	if e, ok := errors.AsType[*types.Error](err); ok && (e.Code == types.ErrInvalidNetworkConfig || e.Code == types.ErrDecodingFailure) &&
		json.Unmarshal(args.StdinData, &conf) == nil && conf.RawPrevResult == nil {
		return nil
	}
	return err
}

func (c *call) open() error {
	if c.config.Cluster == "" {
		return errors.New(`"cluster" must name the cluster's directory`)
	}
	keys, err := cluster.Load(c.config.Cluster)
	if err != nil {
		return err
	}
	if c.machine, err = netns.Open(cmp.Or(c.config.NamespaceDir, netns.DefaultDir(keys.ID()))); err != nil {
		return err
	}
	// A machine whose scheduler names every address needs no more than its host certificate.
	role := cluster.Host
	if c.creates = keys.Has(cluster.Scheduler); c.creates {
		role = cluster.Scheduler
	}
	c.store, err = client.New(client.Config{Cluster: keys, Role: role})
	return err
}

// requested returns the task that the runtime names, in any of the three conventional ways, or zero.
func (c *call) requested() (addr.ID, error) {
	ips := c.config.RuntimeConfig.IPs
	if len(ips) == 0 {
		ips = c.config.Args.CNI.IPs
	}
	if len(ips) == 0 {
		for pair := range strings.SplitSeq(c.args.Args, ";") {
			if ip, ok := strings.CutPrefix(pair, "IP="); ok {
				ips = append(ips, ip)
			}
		}
	}
	switch len(ips) {
	case 0:
		return 0, nil
	case 1:
		return addr.ParseID(strings.TrimSuffix(ips[0], "/64"))
	default:
		return 0, fmt.Errorf("a task has one address, not %d", len(ips))
	}
}

func (c *call) previous() (*current.Result, error) {
	if c.config.PrevResult == nil {
		return &current.Result{CNIVersion: current.ImplementedSpecVersion}, nil
	}
	return current.NewResultFromResult(c.config.PrevResult)
}

func (c *call) add(ctx context.Context) error {
	id, err := c.requested()
	if err != nil {
		return types.NewError(types.ErrInvalidNetworkConfig, "cannot use the requested address", err.Error())
	}
	result, err := c.previous()
	if err != nil {
		return err
	}
	if _, err := os.Stat(c.args.Netns); err != nil {
		return types.NewError(types.ErrInvalidEnvironmentVariables, "CNI_NETNS names no namespace", err.Error())
	}
	// The library checks this too, but only once the harm is done.
	if own, err := ns.CheckNetNS(c.args.Netns); err != nil {
		return err
	} else if own {
		return types.NewError(types.ErrInvalidNetNS, "the machine's own namespace cannot be a task", "")
	}
	a := netns.Attachment{ID: id, Namespace: c.args.Netns, Device: c.args.IfName, Network: c.config.Name, Container: c.args.ContainerID}
	if id != 0 {
		a, err = c.machine.Attach(a)
	} else {
		a, err = c.machine.Allocate(ctx, c.store, c.config.Host, a)
	}
	if err != nil {
		return err
	}
	mask := net.CIDRMask(addr.Prefix().Bits(), 128)
	result.IPs = append(result.IPs, &current.IPConfig{
		Interface: current.Int(len(result.Interfaces)), Address: net.IPNet{IP: a.ID.Addr().AsSlice(), Mask: mask},
	})
	result.Interfaces = append(result.Interfaces, &current.Interface{Name: a.Device, Mac: noMAC, Mtu: netns.MTU, Sandbox: a.Namespace})
	return types.PrintResult(result, c.config.CNIVersion)
}

// attachments returns this network's attachments that match.
func (c *call) attachments(match func(types.GCAttachment) bool) ([]netns.Attachment, error) {
	all, err := c.machine.Attachments()
	return slices.DeleteFunc(all, func(a netns.Attachment) bool {
		return a.Network != c.config.Name || !match(types.GCAttachment{ContainerID: a.Container, IfName: a.Device})
	}), err
}

func (c *call) isOurs(a types.GCAttachment) bool {
	return a.ContainerID == c.args.ContainerID && a.IfName == c.args.IfName
}

func (c *call) detach(ctx context.Context, match func(types.GCAttachment) bool) error {
	found, err := c.attachments(match)
	for _, a := range found {
		err = errors.Join(err, c.machine.Detach(ctx, c.store, a))
	}
	return err
}

func (c *call) del(ctx context.Context) error { return c.detach(ctx, c.isOurs) }

func (c *call) gc(ctx context.Context) error {
	valid := slices.Concat(c.config.ValidAttachments, c.config.Attachments)
	return c.detach(ctx, func(a types.GCAttachment) bool { return !slices.Contains(valid, a) })
}

// check does not ask whether the task runs here, or the agent at all: a runtime takes a failure to be for
// good, and a container may be waiting for its move or for an upgrade.
func (c *call) check(context.Context) error {
	found, err := c.attachments(c.isOurs)
	if err != nil {
		return err
	}
	if len(found) == 0 { // not ErrUnknownContainer, which would excuse the runtime from the other plugins' DEL
		return errors.New("the container is not attached: its task may have been deleted, fenced or moved away")
	}
	result, err := c.previous()
	if err != nil {
		return err
	}
	a := found[0]
	if !slices.ContainsFunc(result.IPs, func(ip *current.IPConfig) bool { return ip.Address.IP.Equal(a.ID.Addr().AsSlice()) }) {
		return fmt.Errorf("the container has the address %v, which prevResult does not list", a.ID)
	}
	return a.Check()
}

func (c *call) status(ctx context.Context) error {
	hosts, err := c.machine.Hosts()
	if err == nil && c.config.Host != "" && !slices.Contains(hosts, c.config.Host) {
		err = fmt.Errorf("host %q is not running on this machine", c.config.Host)
	}
	if err != nil {
		return types.NewError(types.ErrLimitedConnectivity, err.Error(), "")
	}
	if !c.creates {
		return nil
	}
	if _, err := c.store.Leader(ctx); err != nil {
		return types.NewError(types.ErrPluginNotAvailable, "the store cannot create tasks", err.Error())
	}
	return nil
}
