package trace

import (
	"context"
	"fmt"
	"net/netip"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/wire"
)

// Outside returns the address in a text, if it is one beyond a gateway.
func Outside(text string) (netip.Addr, bool) {
	a, err := netip.ParseAddr(text)
	if a.Is4() {
		if six := ipv4.Embed(netip.PrefixFrom(a, a.BitLen())).Addr(); ipv4.Embedded(six).IsValid() {
			return six, true
		}
	}
	return a, err == nil && a.Zone() == "" && addr.IsOutside(a)
}

// traceOutside traces between a task and the gateway that its host chooses for an address.
func (t *Tracer) traceOutside(ctx context.Context, task addr.ID, outside netip.Addr) (*perchv1.TraceResponse, error) {
	e, err := t.settle(ctx, [2]addr.ID{task, task})
	if err != nil {
		return nil, err
	}
	if e.newest() == nil || e.holder(0) == nil { // the task itself is in trouble
		return t.named(ctx, e), nil
	}
	gateway, answered := t.exit(ctx, e.holder(0).node, task, outside)
	if !answered || gateway == 0 {
		finding := &perchv1.Finding{
			Kind: "no_gateway", Blocking: true, Problem: fmt.Sprintf("no gateway that the routers hear passes %v for the task's tenant", outside),
			Remedy: "Start one with `perch gateway`, or add the address to its prefixes and the tenant to its --tenant",
		}
		if !answered {
			finding.Problem, finding.Remedy = "no router tells the task's host of the gateways", "Check the routers with `perch status`"
		}
		return &perchv1.TraceResponse{Findings: []*perchv1.Finding{finding}, Revision: uint64(e.truth(0).Revision)}, nil
	}
	if e, err = t.settle(ctx, [2]addr.ID{task, gateway}); err != nil {
		return nil, err
	}
	report := t.named(ctx, e)
	report.Findings = append(report.Findings, &perchv1.Finding{
		Kind: "through_gateway", Problem: fmt.Sprintf("%v is beyond a gateway, and probes go only as far as that gateway's task %v", outside, gateway),
		Remedy: fmt.Sprintf("On its machine, check forwarding and the way to the address, and that the way back leads to %v", addr.Prefix()),
	})
	return report, nil
}

// exit asks a host which gateway's task it would choose. A choice from an old list stands only if no router renews that.
func (t *Tracer) exit(ctx context.Context, host addr.Locator, task addr.ID, to netip.Addr) (gateway addr.ID, answered bool) {
	nonce, box, done := t.exchange()
	defer done()
	fresh := false
	for try := 0; try < askTries && !fresh && ctx.Err() == nil; try++ {
		t.send(host, &wire.Exit{Nonce: nonce, Task: task, To: to})
		collect(ctx, box, askEvery, func(l letter) bool {
			if l.account != nil && l.from == host {
				gateway, answered, fresh = l.account.Known.ID, true, !l.account.Suspect
			}
			return fresh
		})
	}
	return gateway, answered
}

// run traces between two tasks, or a task and an outside address in either order.
func (t *Tracer) run(ctx context.Context, from, to string) (*perchv1.TraceResponse, error) {
	if _, swap := Outside(from); swap {
		from, to = to, from
	}
	outside, leaves := Outside(to)
	if leaves {
		to = from
	}
	var tasks [2]addr.ID
	for i, text := range []string{from, to} {
		var err error
		if tasks[i], err = t.identify(ctx, text); err != nil {
			return nil, err
		}
	}
	if leaves {
		return t.traceOutside(ctx, tasks[0], outside)
	}
	e, err := t.settle(ctx, tasks)
	if err != nil {
		return nil, err
	}
	return t.named(ctx, e), nil
}
