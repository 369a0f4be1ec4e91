// Package cni is the plugin by which a container runtime makes a container's namespace a task. It
// translates the CNI specification, and netavark's, to package netns, and keeps no state of its own.
package cni

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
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
	TaskName     string `json:"taskName"`
	Tenant       string `json:"tenant"`
	SpreadGroup  string `json:"spreadGroup"`

	RuntimeConfig struct {
		addressList
		Annotations map[string]string `json:"io.kubernetes.cri.pod-annotations"`
	} `json:"runtimeConfig"`
	Args struct {
		CNI addressList `json:"cni"`
	} `json:"args"`
	// The first printing of version 1.1.0 gave ValidAttachments this name. Missing it would collect every container.
	Attachments []types.GCAttachment `json:"cni.dev/attachments"`
}

// A call is one run of the plugin.
type call struct {
	args    *skel.CmdArgs
	config  config
	machine *records.Machine
	keys    *cluster.Cluster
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
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		err := run(c, ctx)
		passing := []client.Reason{client.NoMajority, client.Overloaded, client.Interrupted}
		if errors.Is(err, records.ErrNoAgent) || slices.Contains(passing, client.ReasonOf(err)) {
			return types.NewError(types.ErrTryAgainLater, err.Error(), "")
		}
		return err
	}
}

// del succeeds under an unusable configuration if no ADD has. A runtime follows a failed ADD with DEL, and
// cannot get rid of the container until that succeeds.
func del(args *skel.CmdArgs) error {
	err := command((*call).del)(args)
	c := &call{args: args}
	if e, ok := errors.AsType[*types.Error](err); ok && (e.Code == types.ErrInvalidNetworkConfig || e.Code == types.ErrDecodingFailure) &&
		json.Unmarshal(args.StdinData, &c.config.PluginConf) == nil && c.config.RawPrevResult == nil && !c.recorded() {
		return c.dismissUnconfigured()
	}
	return err
}

// dismissUnconfigured leaves it to the agents to look for a task whose record a reboot has taken.
func (c *call) dismissUnconfigured() error {
	if !c.mayOwn() {
		return nil
	}
	dismissals := records.AnyCluster
	if c.config.NamespaceDir != "" {
		if machine, err := records.Open(c.config.NamespaceDir); err == nil { // or it is that which is unusable
			dismissals = machine.Dismissals()
		}
	}
	return dismissals.Add(c.owner(c.args.ContainerID, c.args.IfName))
}

// recorded looks for the container without the cluster's directory. Before version 0.4.0, no DEL has a prevResult to
// show that its ADD succeeded.
func (c *call) recorded() bool {
	_ = json.Unmarshal(c.args.StdinData, &c.config) // whatever can be read will do
	dirs := []string{c.config.NamespaceDir}
	if c.config.NamespaceDir == "" {
		dirs, _ = filepath.Glob(records.DefaultDir("*")) // the pattern is valid
	}
	return slices.ContainsFunc(dirs, func(dir string) bool {
		_, err := os.Stat(dir) // since Open would make it
		if err == nil {
			c.machine, err = records.Open(dir)
		}
		if err != nil {
			return false
		}
		found, _ := c.ours()
		return len(found) > 0
	})
}

func (c *call) open() (err error) {
	if c.config.Cluster == "" {
		return errors.New(`"cluster" must name the cluster's directory`)
	}
	if c.keys, err = cluster.Load(c.config.Cluster); err != nil {
		return err
	} else if !c.keys.Has(cluster.Host) {
		return fmt.Errorf("%s has no host.pem", c.config.Cluster)
	}
	if c.machine, err = records.Open(cmp.Or(c.config.NamespaceDir, records.DefaultDir(c.keys.ID()))); err == nil {
		c.keys = c.machine.WithReplicas(c.keys)
	}
	return err
}

// argument returns a key's values in CNI_ARGS.
func (c *call) argument(key string) (values []string) {
	for pair := range strings.SplitSeq(c.args.Args, ";") {
		if value, ok := strings.CutPrefix(pair, key+"="); ok {
			values = append(values, value)
		}
	}
	return values
}

// taskName fills the configured name in from CNI_ARGS. It is empty if none is configured.
func (c *call) taskName() (string, error) {
	if c.config.TaskName == "" {
		return "", nil
	}
	name, err := c.expand(c.config.TaskName)
	if err != nil {
		return "", err
	}
	return addr.ParseName(name)
}

// tenant does likewise, and leaves "default" as it is written.
func (c *call) tenant() (addr.Tenant, error) {
	pattern := cmp.Or(c.config.Tenant, c.config.RuntimeConfig.Annotations[pod.TenantKey])
	if pattern == "" {
		return "", nil
	}
	name, err := c.expand(pattern)
	if err == nil {
		_, err = addr.ParseTenant(name)
	}
	return addr.Tenant(name), err
}

// spreadGroup fills in the configured name, too.
func (c *call) spreadGroup() (string, error) {
	name, err := c.expand(c.config.SpreadGroup)
	if err != nil {
		return "", err
	}
	return name, addr.CheckSpreadGroup(name)
}

func (c *call) expand(template string) (text string, missing error) {
	text = os.Expand(template, func(key string) string {
		if values := c.argument(key); len(values) == 1 {
			return values[0]
		}
		missing = fmt.Errorf("CNI_ARGS must give %s once", key)
		return ""
	})
	return text, missing
}

// dns prefers the configuration's settings, and then an earlier plugin's, to the resolver of tasks' names.
func (c *call) dns(earlier types.DNS) types.DNS {
	switch {
	case !c.config.DNS.IsEmpty():
		return c.config.DNS
	case !earlier.IsEmpty():
		return earlier
	}
	return types.DNS{Nameservers: []string{addr.Resolver.String()}, Search: []string{addr.Zone}}
}

// requested returns the task that the runtime names, in any of the three conventional ways, or zero.
func (c *call) requested() (addr.ID, error) {
	ips := c.config.RuntimeConfig.IPs
	if len(ips) == 0 {
		ips = c.config.Args.CNI.IPs
	}
	if len(ips) == 0 {
		ips = c.argument("IP")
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
	result, err := c.attach(ctx)
	if err != nil {
		return err
	}
	return types.PrintResult(result, c.config.CNIVersion)
}

func (c *call) attach(ctx context.Context) (*current.Result, error) {
	id, err := c.requested()
	if err != nil {
		return nil, types.NewError(types.ErrInvalidNetworkConfig, "cannot use the requested address", err.Error())
	}
	result, err := c.previous()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(c.args.Netns); err != nil {
		return nil, types.NewError(types.ErrInvalidEnvironmentVariables, "CNI_NETNS names no namespace", err.Error())
	}
	// The library checks this too, but only once the harm is done.
	if own, err := ns.CheckNetNS(c.args.Netns); err != nil {
		return nil, err
	} else if own {
		return nil, types.NewError(types.ErrInvalidNetNS, "the machine's own namespace cannot be a task", "")
	}
	a := netns.Attachment{ID: id, Namespace: c.args.Netns, Device: c.args.IfName, Network: c.config.Name, Container: c.args.ContainerID}
	if a.Tenant, err = c.tenant(); err != nil {
		return nil, types.NewError(types.ErrInvalidNetworkConfig, "cannot tell the task's tenant", err.Error())
	}
	moving, err := transit.Machine.Admit(transit.Ref{Engine: transit.Podman, ID: a.Container})
	if err != nil {
		return nil, err
	}
	if twin, err := c.admitPod(); err != nil {
		return nil, err
	} else if twin != nil {
		id, a.ID = twin.Task, twin.Task
	}
	if moving != nil {
		a.ID, a.Copy, a.LeastEpoch = moving.Task, moving.Token, moving.Epoch
		a, err = ownership.On(c.machine).Claim(ctx, c.keys, a)
	} else if id != 0 {
		a, err = c.claim(ctx, a)
	} else if a.Name, err = c.taskName(); err != nil {
		return nil, types.NewError(types.ErrInvalidNetworkConfig, "cannot name the task", err.Error())
	} else if a.SpreadGroup, err = c.spreadGroup(); err != nil {
		return nil, types.NewError(types.ErrInvalidNetworkConfig, "cannot tell the task's spread group", err.Error())
	} else {
		a, err = ownership.On(c.machine).Allocate(ctx, c.keys, c.config.Host, a)
	}
	if err != nil {
		return nil, err
	}
	mask := net.CIDRMask(addr.Prefix().Bits(), 128)
	result.IPs = append(result.IPs, &current.IPConfig{
		Interface: current.Int(len(result.Interfaces)), Address: net.IPNet{IP: a.ID.Addr().AsSlice(), Mask: mask},
	})
	result.Interfaces = append(result.Interfaces, &current.Interface{Name: a.Device, Mac: noMAC, Mtu: netns.MTU, Sandbox: a.Namespace})
	result.DNS = c.dns(result.DNS)
	return result, nil
}

// claim borrows an address, for the copy that the caller names if it names one.
func (c *call) claim(ctx context.Context, a netns.Attachment) (netns.Attachment, error) {
	a.Copy = cmp.Or(append(c.argument(netns.TokenVariable), netns.QuotedToken(a.ID))...)
	for _, text := range c.argument("PERCH_EPOCH") {
		epoch, err := strconv.ParseUint(text, 10, 32)
		if err != nil || epoch == 0 {
			return a, types.NewError(types.ErrInvalidEnvironmentVariables, "PERCH_EPOCH in CNI_ARGS is not an epoch", text)
		}
		a.LeastEpoch = uint32(epoch)
	}
	return ownership.On(c.machine).Claim(ctx, c.keys, a)
}

// attachments returns this network's attachments that match, those of unfinished ADDs first.
func (c *call) attachments(match func(types.GCAttachment) bool) ([]netns.Attachment, error) {
	intended, failed := c.machine.Intents()
	attached, err := c.machine.Attachments()
	return slices.DeleteFunc(append(intended, attached...), func(a netns.Attachment) bool {
		return a.Network != c.config.Name || !match(types.GCAttachment{ContainerID: a.Container, IfName: a.Device})
	}), errors.Join(failed, err)
}

func (c *call) isOurs(a types.GCAttachment) bool {
	return a.ContainerID == c.args.ContainerID && a.IfName == c.args.IfName
}

func (c *call) detach(ctx context.Context, found []netns.Attachment) (err error) {
	for _, a := range found {
		err = errors.Join(err, ownership.On(c.machine).Detach(ctx, c.keys, a))
	}
	return err
}

// ours returns the container's attachments. A record that cannot be read matters only if it might be the one.
func (c *call) ours() ([]netns.Attachment, error) {
	found, err := c.attachments(c.isOurs)
	if len(found) > 0 {
		return found, nil
	}
	return nil, err
}

func (c *call) del(ctx context.Context) error {
	if err := pod.Machine.Forget(c.args.ContainerID); err != nil {
		return err
	}
	found, err := c.ours()
	if err != nil || len(found) > 0 || !c.mayOwn() {
		for _, a := range found {
			err = errors.Join(err, ownership.On(c.machine).Disconnect(ctx, c.keys, a))
		}
		return err
	}
	ours := c.owner(c.args.ContainerID, c.args.IfName)
	if err := ownership.On(c.machine).Dismiss(ours); err != nil {
		return err
	}
	return ownership.On(c.machine).ReleaseOwned(ctx, c.keys, func(o netns.Owner, _ bool) bool { return o == ours })
}

func (c *call) owner(container, device string) netns.Owner {
	return netns.Attachment{Network: c.config.Name, Container: container, Device: device}.Owner()
}

// mayOwn reports whether a container with no record may have a task all the same: its ADD would have created one, and
// either that succeeded or the namespace has gone, as in a reboot. So the DEL after a failed ADD needs no store.
func (c *call) mayOwn() bool {
	if id, err := c.requested(); id != 0 || err != nil {
		return false
	}
	_, err := os.Stat(c.args.Netns)
	return c.config.PrevResult != nil || err != nil
}

func (c *call) gc(ctx context.Context) error {
	valid := slices.Concat(c.config.ValidAttachments, c.config.Attachments)
	found, err := c.attachments(func(a types.GCAttachment) bool { return !slices.Contains(valid, a) })
	kept, network := make(map[netns.Owner]bool), c.owner("", "")
	for _, a := range valid {
		kept[c.owner(a.ContainerID, a.IfName)] = true
	}
	// A task that runs and has no record here may be that of an agent with another directory.
	gone := func(o netns.Owner, lost bool) bool { return lost && o.SameNetwork(network) && !kept[o] }
	return errors.Join(err, c.detach(ctx, found), ownership.On(c.machine).ReleaseOwned(ctx, c.keys, gone))
}

// check does not ask whether the task runs here, or the agent at all: a runtime takes a failure to be for
// good, and a container may be waiting for its move or for an upgrade.
func (c *call) check(context.Context) error {
	found, err := c.ours()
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
	a := found[len(found)-1]
	if !slices.ContainsFunc(result.IPs, func(ip *current.IPConfig) bool { return ip.Address.IP.Equal(a.ID.Addr().AsSlice()) }) {
		return fmt.Errorf("the container has the address %v, which prevResult does not list", a.ID)
	}
	return a.Check()
}

// status fails if an ADD without an address would.
func (c *call) status(ctx context.Context) error {
	hosts, err := c.machine.Hosts(c.config.Host)
	if err != nil {
		return types.NewError(types.ErrLimitedConnectivity, err.Error(), "")
	}
	if err := c.machine.CheckRoom(); err != nil {
		return types.NewError(types.ErrPluginNotAvailable, "the machine cannot attach a namespace", err.Error())
	}
	var failures error
	for _, h := range hosts {
		err := ownership.CallStore(c.keys, h.Agent, func(store *client.Client) error { return takesTasks(ctx, store, h) })
		if err == nil {
			return nil
		}
		if failures = errors.Join(failures, err); client.ReasonOf(err) == client.NoMajority {
			break
		}
	}
	return types.NewError(types.ErrPluginNotAvailable, "the store would create no task on this machine", failures.Error())
}

func takesTasks(ctx context.Context, store *client.Client, agent records.Host) error {
	for h, err := range store.ListHosts(ctx, client.HostFilter{Name: agent.Host}) {
		switch {
		case err != nil:
			return err
		case h.Locator != agent.Agent:
			return fmt.Errorf("host %q has been replaced by the one at %v", h.Name, h.Locator)
		case h.State != client.HostActive:
			return fmt.Errorf("host %q is %s", h.Name, h.State)
		case h.Unreachable:
			return fmt.Errorf("host %q does not answer the store's datagrams", h.Name)
		}
		return nil
	}
	return fmt.Errorf("the store has no host %q", agent.Host)
}
