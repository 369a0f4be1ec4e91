package client

import (
	"context"
	"fmt"
	"iter"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/version"
)

// A HostState says whether a host takes tasks.
type HostState string

// The states of a host.
const (
	HostActive   HostState = "active"
	HostCordoned HostState = "cordoned" // keeps its tasks and takes no new ones
	HostOff      HostState = "off"      // stated to be switched off
	HostRetired  HostState = "retired"  // seen only in a watch
)

// A Host is the store's record of a host.
type Host struct {
	Name, Rack  string
	Locator     addr.Locator
	Incarnation uint64
	State       HostState
	Tasks       int // mapped to it or moving to it
	Kinds       []string
	// Unreachable hosts have stopped answering the store's datagrams. They keep their tasks and are given no more.
	Unreachable bool
	ID          uint32 // the store's number for the host, which no other ever has
	Incoming    int    // of Tasks, those that are moving to it
	// Safe hosts may be switched off: a drain has emptied them, and they have been cordoned ever since.
	Safe    bool
	Cordons []string // the reasons; that of a cordon which gave none is empty
	// Member is the name under which its machine joined, or empty if that has the shared certificate.
	Member string
	Zone   string
}

func hostFrom(h *perchv1.Host) Host {
	return Host{
		h.Name, h.Rack, locatorFrom(h.Locator), h.Incarnation, nameOf[HostState](h.State, "HOST_STATE_"), int(h.Tasks), h.Kinds, h.Unreachable, h.Id,
		int(h.Incoming), h.Safe, h.Cordons, h.Member, h.Zone,
	}
}

// A HostFilter selects hosts. Empty fields match everything.
type HostFilter struct {
	Rack, Name string
	State      HostState
	// Warn, if set, is told that the filter names a host or rack which does not exist, and so lists as empty.
	Warn func(string)
}

// ListHosts yields hosts, and stops after an error.
func (c *Client) ListHosts(ctx context.Context, f HostFilter) iter.Seq2[Host, error] {
	return paged(ctx, func(ctx context.Context, token string) ([]Host, string, error) {
		state, err := enumOf[perchv1.HostState](f.State, "HOST_STATE_", perchv1.HostState_value)
		if err != nil {
			return nil, "", err
		}
		answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.ListHosts, &perchv1.ListHostsRequest{
			Rack: f.Rack, Name: f.Name, State: state, PageSize: recordsPerPage, PageToken: token,
		})
		warn(f.Warn, answer.GetWarning())
		return each(answer.GetHosts(), hostFrom), answer.GetNextPageToken(), err
	})
}

// A SwitchOffRequest states that a host is switched off.
type SwitchOffRequest struct {
	RequestID           string // see MoveRequest
	Host                string
	ExpectedIncarnation uint64 // zero matches any
}

// SwitchOff declares a host's tasks lost, and returns how many there were. The
// host is fenced if it turns up again.
func (c *Client) SwitchOff(ctx context.Context, r SwitchOffRequest) (lost int, err error) {
	off, err := c.SwitchOffHosts(ctx, SwitchOffManyRequest{RequestID: r.RequestID, Hosts: []string{r.Host}, ExpectedIncarnation: r.ExpectedIncarnation})
	return off.Lost, err
}

// A RegisterHostRequest starts a new incarnation of a host.
type RegisterHostRequest struct {
	RequestID  string // see MoveRequest
	Name, Rack string
	Locator    addr.Locator
	Kinds      []string
	// Cordon, if set, is the reason for which a host that is new to the fleet joins it cordoned.
	Cordon string
	// Machine is a secret that the machine keeps across reboots. If it is set, only a request with the same one can
	// move the name to another address, until the host is off.
	Machine []byte
	// Failed, if set, is told why each attempt failed that will be followed by another. It needs the role of a host.
	Failed func(error)
}

// A Registration is what a host needs in order to start.
type Registration struct {
	Incarnation uint64
	// Floor is at or above every version that the host can have seen before.
	Floor             addr.Revision
	Routers, Replicas []addr.Locator
	Version           Version // the cluster's
	KeyStep           uint32  // how far the store has replaced the datagram key
}

// RegisterHost registers a host, and so loses the tasks of its last
// incarnation. Package host calls it.
func (c *Client) RegisterHost(ctx context.Context, r RegisterHostRequest) (Registration, error) {
	var previous uint64
	var via route
	if c.leaders.cfg.Role == cluster.Host {
		via = &tour{tracker: c.leaders, report: r.Failed}
	}
	// The store wants the incarnation that is being replaced, and names it in its refusal.
	for id := r.RequestID; ; {
		k := c.newWrite(id)
		k.route = via
		k.harmless = true // a second copy expects an incarnation that the first has replaced
		answer, err := unary(ctx, k, perchv1.StoreServiceClient.RegisterHost, &perchv1.RegisterHostRequest{
			RequestId: k.requestID, Name: r.Name, Rack: r.Rack, Locator: r.Locator.String(), Kinds: r.Kinds, PreviousIncarnation: previous, Cordon: r.Cordon,
			Machine: r.Machine,
		})
		if err == nil {
			return Registration{
				Incarnation: answer.Incarnation, Floor: addr.Revision(answer.Floor), Version: version.Reported(Version(answer.ClusterVersion)),
				Routers: each(answer.Routers, locatorFrom), Replicas: each(answer.Replicas, locatorFrom), KeyStep: answer.KeyStep,
			}, nil
		}
		if ReasonOf(err) != VersionMismatch || answer.GetIncarnation() == previous {
			return Registration{}, err
		}
		if previous = answer.Incarnation; id != "" {
			id = fmt.Sprint(r.RequestID, "/", answer.Incarnation)
		}
	}
}

// ShowCertificate tells the store that a host runs with this client's certificate. Package host calls it.
func (c *Client) ShowCertificate(ctx context.Context, host addr.Locator, incarnation uint64) error {
	k := c.newWrite("")
	k.harmless = true
	_, err := unary(ctx, k, perchv1.StoreServiceClient.ShowCertificate, &perchv1.ShowCertificateRequest{Locator: host.String(), Incarnation: incarnation})
	return err
}

// RegisterRouter adds a router if it is new, and returns all of them. A router
// calls it when it starts.
func (c *Client) RegisterRouter(ctx context.Context, router addr.Locator) ([]addr.Locator, error) {
	k := c.newWrite("")
	k.harmless = true
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.RegisterRouter, &perchv1.RegisterRouterRequest{RequestId: k.requestID, Locator: router.String()})
	return each(answer.GetRouters(), locatorFrom), err
}

// RemoveRouter takes a running router out of the cluster. It is refused if the router does not answer.
func (c *Client) RemoveRouter(ctx context.Context, router addr.Locator) error {
	return c.removeRouter(ctx, router, false)
}

// RemoveStoppedRouter is RemoveRouter for one whose process has ended. One that still runs could give old names.
func (c *Client) RemoveStoppedRouter(ctx context.Context, router addr.Locator) error {
	return c.removeRouter(ctx, router, true)
}

func (c *Client) removeRouter(ctx context.Context, router addr.Locator, stopped bool) error {
	k := c.newWrite("")
	_, err := unary(ctx, k, perchv1.StoreServiceClient.RemoveRouter, &perchv1.RemoveRouterRequest{RequestId: k.requestID, Locator: router.String(), Stopped: stopped})
	return err
}
