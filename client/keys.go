package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

// repeatable makes a write that takes no request id, since a repeat does no harm.
func repeatable[Request, Response any](ctx context.Context, c *Client, m method[Request, Response], request *Request) (*Response, error) {
	k := c.newWrite("")
	k.harmless = true
	answer, err := unary(ctx, k, m, request)
	return answer, withoutID(err)
}

// withoutID completes the error of a write that its caller repeats with no id.
func withoutID(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		e.RequestID = ""
		if connect.CodeOf(e.Err) == connect.CodeUnimplemented {
			e.Reason, e.Detail = WrongState, "the leader runs an earlier release; upgrade it first"
		}
	}
	return err
}

// CreateJoinToken returns a secret with which one machine can join under a name, and ends any earlier one that has not been
// used. A life of zero means an hour. It needs the admin role.
func (c *Client) CreateJoinToken(ctx context.Context, name string, life time.Duration) (string, error) {
	seconds := uint32(min(math.Ceil(max(life, 0).Seconds()), math.MaxUint32))
	answer, err := repeatable(ctx, c, perchv1.StoreServiceClient.CreateJoinToken, &perchv1.CreateJoinTokenRequest{Name: name, Seconds: seconds})
	return answer.GetToken(), err
}

// Join gives the cluster directory dir a certificate of the machine's own. The client is that of [cluster.ParseToken]'s
// cluster, in the role [cluster.Joiner], or one in the role of a host at the address of the running host of that name.
func (c *Client) Join(ctx context.Context, dir, name string) error {
	keys := c.leaders.cfg.Cluster
	return keys.Join(dir, func(publicKey []byte) (cluster.Admission, error) {
		has, err := cluster.ReadApplicant(dir)
		if err != nil {
			return cluster.Admission{}, err
		}
		k := c.newWrite("")
		k.harmless, k.optional = true, []protoreflect.Name{"replaces_shared", "machine", "host_name", "agents"}
		answer, err := unary(ctx, k, perchv1.StoreServiceClient.Join, &perchv1.JoinRequest{
			Name: name, PublicKey: publicKey, ReplacesShared: has.Shared, Machine: keys.MachineSecret(), HostName: has.HostName,
			Agents: each(has.Agents, addr.Locator.String),
		})
		return cluster.Admission{
			Chain: answer.GetChain(), KeysFile: answer.GetKeysFile(), AuthoritiesFile: answer.GetAuthoritiesFile(), HostNameTaken: answer.GetHostNameTaken(),
		}, withoutID(err)
	})
}

// A RevokeRequest names a machine by one of its hosts, or by the name that it joined under.
type RevokeRequest struct {
	Name string
	// Force allows it to have tasks, which are then lost.
	Force bool
}

// RevokeHost shuts a machine out of the API, switches its hosts off, and has the store replace the datagram key. It
// returns how many tasks were lost, and does not wait for the key: see [Client.KeyRotation]. It needs the admin role.
func (c *Client) RevokeHost(ctx context.Context, r RevokeRequest) (lost int, err error) {
	revoked, err := c.Revoke(ctx, r)
	return revoked.Lost, err
}

// Revoked counts a revoked machine's tasks.
type Revoked struct {
	Lost   int
	Moving int // from or to it, which may yet be lost
}

// Revoke is RevokeHost with both counts.
func (c *Client) Revoke(ctx context.Context, r RevokeRequest) (Revoked, error) {
	k := c.newWrite("")
	k.optional = []protoreflect.Name{"request_id"}
	answer, err := unary(ctx, k, perchv1.StoreServiceClient.RevokeHost, &perchv1.RevokeHostRequest{Name: r.Name, Force: r.Force})
	return Revoked{int(answer.GetLost()), int(answer.GetMoving())}, withoutID(err)
}

// A KeyRotation says how far the store has got in replacing the datagram key.
type KeyRotation struct {
	Generation int // how many times it has done so
	// Done says that no node in reach accepts a key that a revoked machine may have.
	Done bool
	// Behind are at most 100 of the BehindCount nodes that have not confirmed the latest step.
	Behind      []KeyHolder
	BehindCount int
}

// A KeyHolder is a node that has the datagram key.
type KeyHolder struct {
	Role    cluster.Role `json:"role"`
	Locator addr.Locator `json:"locator"`
	Name    string       `json:"name,omitempty"` // of a host
}

func (k KeyHolder) String() string {
	return fmt.Sprint(k.Role, " ", cmp.Or(k.Name, k.Locator.String()))
}

// KeyRotation returns the state of the latest replacement.
func (c *Client) KeyRotation(ctx context.Context) (KeyRotation, error) {
	answer, err := unary(ctx, c.newRead(), perchv1.StoreServiceClient.GetKeyRotation, new(perchv1.GetKeyRotationRequest))
	if connect.CodeOf(err) == connect.CodeUnimplemented { // in mid-upgrade nobody has been revoked
		return KeyRotation{Done: true}, nil
	}
	return KeyRotation{
		Generation: int(answer.GetGeneration()), Done: answer.GetDone(), BehindCount: int(answer.GetBehindCount()),
		Behind: each(answer.GetBehind(), func(k *perchv1.KeyHolder) KeyHolder {
			return KeyHolder{cluster.Role(k.Role), locatorFrom(k.Locator), k.Name}
		}),
	}, err
}
