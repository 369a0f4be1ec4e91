package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
)

const defaultTokenLife, maxTokenLife = time.Hour, 30 * 24 * time.Hour

func stampNow() state.Stamp { return state.Stamp(max(time.Now().UnixMicro(), 0)) }

// submitOnce is write for a request that has no id.
func (s service) submitOnce(ctx context.Context, term uint64, op state.Op, then func(*state.Machine, state.Outcome)) (state.Outcome, error) {
	cmd, err := state.Origin{Caller: rpc.Caller(ctx), Term: term}.Command(state.KeyOf(rand.Text()), op)
	if err != nil {
		return state.Outcome{}, invalid(err)
	}
	return s.submit(ctx, cmd, then)
}

// issuer leaves it to the leader to say that replica.pem is too old.
func (s service) issuer() (cluster.Issuer, *state.Outcome, error) {
	issuer, err := s.cfg.Cluster.Issuer()
	switch {
	case !s.view.Load().Leading:
		return issuer, nil, s.notLeader()
	case err != nil:
		return issuer, new(state.Refusal(state.WrongState, "%v", err)), nil
	}
	return issuer, nil, nil
}

// maySucceed reports whether the caller may be given what outlasts an authority that is being replaced. Nodes and
// tokens of release 0.7 have no proof.
func (s service) maySucceed(ctx context.Context, issuer cluster.Issuer) bool {
	return s.clusterVersion() < version.V8 || rpc.CallerMaySucceed(ctx, issuer)
}

// issuerFor is issuer for a caller that asks for a token or a certificate. The remedy is for one whose files may be stolen.
func (s service) issuerFor(ctx context.Context, remedy string) (cluster.Issuer, *state.Outcome, error) {
	issuer, refusal, err := s.issuer()
	if err == nil && refusal == nil && !s.maySucceed(ctx, issuer) {
		refusal = new(state.Refusal(state.WrongState, "the keys are being replaced, and the caller has only the old ones; %s", remedy))
	}
	return issuer, refusal, err
}

func (s service) CreateJoinToken(ctx context.Context, call *connect.Request[perchv1.CreateJoinTokenRequest]) (*connect.Response[perchv1.CreateJoinTokenResponse], error) {
	life := cmp.Or(time.Duration(call.Msg.Seconds)*time.Second, defaultTokenLife)
	if life > maxTokenLife {
		return nil, invalid(errors.New("a token lasts at most 30 days"))
	}
	issuer, refusal, err := s.issuerFor(ctx, "make the token in a directory that has the new ca.crt and keys.yaml")
	if err != nil {
		return nil, err
	} else if refusal != nil {
		return respond(&perchv1.CreateJoinTokenResponse{Result: result(*refusal)}, nil)
	}
	member := cluster.Member{Name: call.Msg.Name}
	var replicas []addr.Locator
	o, err := s.submitOnce(ctx, call.Msg.Term, &state.Invite{Name: member.Name, Now: stampNow()}, func(m *state.Machine, _ state.Outcome) {
		member.Stamp, replicas = m.Invited(member.Name), s.members()
	})
	res := &perchv1.CreateJoinTokenResponse{Result: result(o)}
	if err == nil && o.Status == state.Committed {
		res.Token, err = issuer.Token(member, replicas, life)
	}
	return respond(res, err)
}

func (s service) Join(ctx context.Context, call *connect.Request[perchv1.JoinRequest]) (*connect.Response[perchv1.JoinResponse], error) {
	key, err := x509.ParsePKIXPublicKey(call.Msg.PublicKey)
	if err != nil {
		return nil, invalid(err)
	}
	agents, err := parseLocators(call.Msg.Agents)
	if err != nil {
		return nil, err
	}
	sum := sha256.Sum256(call.Msg.PublicKey)
	op := &state.Admit{Name: call.Msg.Name, Key: string(sum[:16])}
	member, _ := rpc.MemberCaller(ctx)
	switch from, isHost := rpc.HostCaller(ctx); {
	case isHost && member.Name != "":
		return nil, invalid(fmt.Errorf("this machine has joined already, as %q", member.Name))
	case isHost:
		op.From, _ = addr.LocatorFrom(netip.AddrPortFrom(from, 1)) // failing that, it is at no host's address
	case member.Name != op.Name:
		return nil, invalid(fmt.Errorf("the token is for %q", member.Name))
	default:
		op.Invited = member.Stamp
		if call.Msg.ReplacesShared || len(agents) > 0 {
			op.From, _ = addr.ParseLocator(call.Peer().Addr) // likewise
			op.Machine = machineHash(call.Msg.Machine)
		}
	}
	remedy := "make another token with `perch host token`"
	if op.Invited == 0 {
		remedy = "first give this machine the new ca.crt and keys.yaml"
	}
	issuer, refusal, err := s.issuerFor(ctx, remedy)
	if err != nil {
		return nil, err
	} else if refusal != nil {
		return respond(&perchv1.JoinResponse{Result: result(*refusal)}, nil)
	}
	res := new(perchv1.JoinResponse)
	o, err := s.submitOnce(ctx, 0, op, func(m *state.Machine, _ state.Outcome) {
		res.HostNameTaken = call.Msg.HostName != op.Name && m.Reserved(call.Msg.HostName)
	})
	if err == nil && o.Status == state.Committed && op.Invited == 0 && len(agents) > 1 {
		_, err = s.submitOnce(ctx, 0, &state.EndShared{At: op.From, Changed: agents}, nil) // after a refusal, each agent shows its certificate
	}
	if res.Result = result(o); err == nil && o.Status == state.Committed {
		res.KeysFile, res.AuthoritiesFile = issuer.KeysFile(), issuer.AuthoritiesFile()
		res.Chain, err = issuer.Certify(cluster.Member{Name: op.Name, Stamp: op.Stamp()}, key)
	}
	return respond(res, err)
}

func (s service) RevokeHost(ctx context.Context, call *connect.Request[perchv1.RevokeHostRequest]) (*connect.Response[perchv1.RevokeHostResponse], error) {
	issuer, refusal, err := s.sharedIssuer(ctx)
	if err != nil {
		return nil, err
	}
	op := &state.Revoke{Name: call.Msg.Name, Force: call.Msg.Force, Now: stampNow(), Repeatable: true}
	if refusal == nil {
		op.Seed = issuer.Sum()
	}
	// The log may remember this request from before cluster version 0.6, under another id and as not repeatable.
	if id, _, _ := rpc.CutDate(call.Msg.RequestId); id != "" {
		early := fmt.Sprintf("%x", state.KeyOf(fmt.Sprintf("%q %q %v", id, op.Name, op.Force)))
		err := s.inspect(ctx, func(time.Time) error {
			if _, remembered := s.core.Machine.Outcome(state.KeyOf(early)); remembered {
				op.Repeatable = false
			}
			return nil
		})
		if err != nil {
			return nil, err
		} else if !op.Repeatable {
			call.Msg.RequestId = early + call.Msg.RequestId[len(id):]
		}
	}
	cmd, err := command(ctx, call.Msg, op)
	if err != nil {
		return nil, err
	} else if refusal != nil {
		cmd = cmd.Declined(*refusal)
	}
	o, err := s.submit(ctx, cmd, nil)
	if err == nil && !op.Repeatable && o.Reason == state.Conflict {
		err = s.inspect(ctx, func(time.Time) error {
			if first, remembered := s.core.Machine.Outcome(cmd.Key()); remembered {
				o = first
			}
			return nil
		})
	}
	return respond(&perchv1.RevokeHostResponse{Result: result(o), Lost: o.Count, Moving: o.Moving}, err)
}

func (s service) GetKeyRotation(ctx context.Context, _ *connect.Request[perchv1.GetKeyRotationRequest]) (*connect.Response[perchv1.GetKeyRotationResponse], error) {
	var keys state.KeyState
	if err := s.read(ctx, func(_ time.Time, m *state.Machine) error { keys = m.Keys(); return nil }); err != nil {
		return nil, err
	}
	behind, waited := s.rollout.Progress(keys.Step)
	res := &perchv1.GetKeyRotationResponse{Generation: keys.Step.Oldest(), Done: keys.Wanted == 0 || keys.Settled() && waited, BehindCount: uint32(len(behind))}
	for _, node := range behind[:min(len(behind), listedHosts)] {
		res.Behind = append(res.Behind, &perchv1.KeyHolder{Role: string(node.Role), Locator: node.At.String(), Name: node.Name})
	}
	return respond(res, nil)
}

// FetchKeys is safe on a replica that is behind: the log has a revocation before any step that the machine must not
// have, and a renewed certificate keeps its stamp.
func (s service) FetchKeys(ctx context.Context, call *connect.Request[perchv1.FetchKeysRequest]) (*connect.Response[perchv1.FetchKeysResponse], error) {
	s.learnKeys(call.Msg.Receipt)
	if err := s.heedOvertaken(ctx, call.Msg.Receipt); err != nil {
		return nil, err
	}
	var keys state.KeyState
	err := s.inspect(ctx, func(time.Time) error {
		if keys = s.core.Machine.Keys(); s.admittedInLostHistory(ctx, call.Msg.Receipt) {
			return nil
		}
		return admitted(ctx, s.core.Machine)
	})
	if err != nil {
		return nil, err
	}
	g, err := s.grantFor(keys)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	res := &perchv1.FetchKeysResponse{Step: uint32(g.Step), Secrets: g.Secrets, Receipt: g.Receipt}
	member, key := rpc.MemberCaller(ctx)
	if issuer, unable := s.cfg.Cluster.Issuer(); unable == nil && call.Msg.Renew && member.Name != "" && s.maySucceed(ctx, issuer) {
		res.Chain, err = issuer.Certify(member, key)
	}
	return respond(res, err)
}

// admittedInLostHistory reports whether a caller with the shared certificate was given a key after the last revocation. A
// restored store may lack its address, and learns that only once it has rejoined under the present key.
func (s service) admittedInLostHistory(ctx context.Context, receipt []byte) bool {
	m := s.core.Machine
	issuer, err := s.cfg.Cluster.Issuer()
	if member, _ := rpc.MemberCaller(ctx); err != nil || member.Name != "" || m.Timeline() == 0 {
		return false
	}
	var seen []state.Revocation
	_, note, ok := issuer.Open(receipt)
	same := func(a, b state.Revocation) bool { return a.Name == b.Name && a.Stamp == b.Stamp } // all that an earlier edition recalls
	return ok && json.Unmarshal(note, &seen) == nil && slices.EqualFunc(seen, m.Keys().Recent, same)
}

// admitted fails for a caller in the role of a host whose certificate no longer counts.
func admitted(ctx context.Context, m *state.Machine) error {
	from, isHost := rpc.HostCaller(ctx)
	if !isHost {
		return nil
	}
	member, _ := rpc.MemberCaller(ctx)
	if err := m.Admits(state.Credential{Member: member.Name, Stamp: member.Stamp}, from); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	return nil
}

// admit is admitted for every call, and costs nothing until a machine has been revoked.
func (s service) admit(ctx context.Context) error {
	if _, isHost := rpc.HostCaller(ctx); !isHost || s.keys.Load().Wanted == 0 {
		return nil
	}
	return s.inspect(ctx, func(time.Time) error { return admitted(ctx, s.core.Machine) })
}
