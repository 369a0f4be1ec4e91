package driver

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

const onePrefix, otherPrefix = "2001:db8:1::/48", "2001:db8:2::/48"

func (r *rig) bootGateway(name, rack string, prefixes ...string) *state.Host {
	h := r.boot(name, rack, wire.GatewayKind)
	g := wire.Gateway{At: h.Locator, Tasks: []addr.ID{1}}
	for _, p := range prefixes {
		g.Prefixes = append(g.Prefixes, netip.MustParsePrefix(p))
	}
	r.heardGateways = append(r.heardGateways, g)
	return h
}

func (d *watchedDrain) isHeldBy(obstacle Obstacle, words string) {
	d.t.Helper()
	d.run(3 * time.Second)
	waits := d.Waits(d.now, d.m.Drain(d.key))
	if len(d.of(state.HostSafe)) > 0 || len(waits) == 0 || waits[0].Obstacle != obstacle || !strings.Contains(waits[0].Detail, words) {
		d.t.Fatalf("%d hosts are safe, and the drain waits for %+v; want %q", len(d.of(state.HostSafe)), waits, words)
	}
}

func TestAGatewayIsSafeOnlyOnceOthersPassItsPrefixes(t *testing.T) {
	r := newRig(t, 0, 1)
	r.addRouter()
	r.bootGateway("g", "r0", onePrefix, otherPrefix)
	r.bootGateway("wider", "r1", "::/0")
	d := r.drain(state.StartDrain{})
	d.isHeldBy(NoTarget, onePrefix)

	r.bootGateway("one", "r1", onePrefix)
	d.isHeldBy(NoTarget, otherPrefix)

	r.bootGateway("other", "r1", otherPrefix)
	r.do(&state.Cordon{Selection: hosts("other")})
	r.elect()
	d.isHeldBy(NoTarget, otherPrefix)

	r.uncordon(hosts("other"))
	d.ends(state.Committed)
}

func TestGatewaysThatAreDrainedTogetherDoNotStandInForEachOther(t *testing.T) {
	r := newRig(t, 0, 1)
	r.addRouter()
	r.bootGateway("a", "r0", onePrefix)
	r.bootGateway("b", "r0", onePrefix)
	d := r.drain(state.StartDrain{})
	d.isHeldBy(NoTarget, onePrefix)

	r.heardGateways = nil
	d.isHeldBy(HungHost, "no router hears")

	r.do(&state.SwitchOff{Host: "a"})
	r.do(&state.SwitchOff{Host: "b"})
	d.ends(state.Committed)
}

func TestAGatewayThatDiedJustBeforeADrainIsNoStandIn(t *testing.T) {
	r := newRig(t, 0, 1)
	r.addRouter()
	r.bootGateway("g", "r0", onePrefix)
	r.bootGateway("dead", "r1", onePrefix)
	r.after(wire.GatewayLife, func() { r.heardGateways = r.heardGateways[:1] })
	r.drain(state.StartDrain{}).isHeldBy(NoTarget, onePrefix)
}

// A router that resumes from a pause takes the announcements in its queue for new.
func TestADeadGatewayThatARouterStillListsIsNoStandIn(t *testing.T) {
	r := newRig(t, 0, 1)
	r.addRouter()
	r.bootGateway("g", "r0", onePrefix)
	at := r.bootGateway("dead", "r1", onePrefix).Locator
	r.run(time.Second)
	dead := r.at[at]
	delete(r.at, at)
	d := r.drain(state.StartDrain{})
	d.isHeldBy(NoTarget, onePrefix)

	r.at[at] = dead
	d.ends(state.Committed)
}

func TestASafeGatewayIsNeededAgain(t *testing.T) {
	for what, event := range map[string]func(r *rig, g, standIn *state.Host){
		"its stand-in stops":       func(r *rig, _, _ *state.Host) { r.do(&state.SwitchOff{Host: "other"}) },
		"its stand-in is cordoned": func(r *rig, _, _ *state.Host) { r.do(&state.Cordon{Selection: hosts("other")}) },
		"its stand-in dies with the leader": func(r *rig, _, standIn *state.Host) {
			delete(r.at, standIn.Locator)
			r.elect()
		},
		"it restarts": func(r *rig, g, _ *state.Host) {
			r.do(&state.RegisterHost{Name: g.Name, Rack: g.Rack, Locator: g.Locator, Kinds: g.Kinds, Previous: g.Incarnation})
		},
	} {
		t.Run(what, func(t *testing.T) {
			r := newRig(t, 0, 1)
			r.addRouter()
			g, standIn := r.bootGateway("g", "r0", onePrefix), r.bootGateway("other", "r1", onePrefix)
			r.drain(state.StartDrain{}).ends(state.Committed)
			if r.run(3 * time.Second); !g.Safe {
				t.Fatal("the gateway did not stay safe")
			}
			event(r, g, standIn)
			r.until(time.Second, func() bool { return !g.Safe })
		})
	}
}

func TestADryRunComparesGatewaysPrefixes(t *testing.T) {
	r := newRig(t, 0, 1)
	r.addRouter()
	g, one := r.bootGateway("g", "r0", onePrefix, otherPrefix), r.bootGateway("one", "r1", onePrefix)
	check := func(leaving ...state.HostID) string {
		for since := r.now; ; r.run(standInPoll) {
			if obstacles, sure, err := r.CheckGateways(r.now, since, leaving); err != nil {
				t.Fatal(err)
			} else if sure {
				return strings.Join(obstacles, "\n")
			}
		}
	}
	if got := check(g.ID); !strings.Contains(got, otherPrefix) {
		t.Errorf("with a prefix that no other has, it finds %q", got)
	}
	r.bootGateway("other", "r1", otherPrefix)
	if got := check(g.ID); got != "" {
		t.Errorf("with a stand-in for each prefix, it finds %q", got)
	}
	if got := check(g.ID, one.ID); !strings.Contains(got, onePrefix) {
		t.Errorf("with a stand-in that leaves too, it finds %q", got)
	}
}
