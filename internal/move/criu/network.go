package criu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/mover"
)

// A Network is what travels of a task's network namespace.
type Network struct {
	Device   string
	Settings Settings
}

// Network reads what the target must be given ahead of the preface.
func (p *Pipeline) Network(t mover.Task) (Network, error) {
	p.settings.close()
	err := p.inNetwork(t, func() error {
		device, err := checkLinks(t.ID, true)
		if device == nil { // any other failure is for readRules to report
			return err
		}
		p.network.Device = device.Attrs().Name
		p.settings, err = watchSettings("all", "default", "lo", p.network.Device)
		if err != nil {
			return fmt.Errorf("read the task's network settings: %w", err)
		}
		p.network.Settings, err = changedSettings(p.settings.values(), p.network.Device)
		return err
	})
	return p.network, err
}

// ApplyNetwork gives an arriving task's namespace the settings that Network has read at the source.
func (p *Pipeline) ApplyNetwork(t mover.Task, settings Settings) error {
	return p.inNetwork(t, settings.Apply)
}

// checkSettings fails if that has changed since.
func (p *Pipeline) checkSettings(t mover.Task) error {
	device, err := checkLinks(t.ID, true)
	if device == nil {
		return err
	} else if device.Attrs().Name != p.network.Device || p.settings.changed() {
		return errors.New("the task's network settings changed during the move")
	}
	return nil
}

// readRules returns what the task has added to the calling thread's namespace. It fails if the target's new one would lack
// anything else. With others, more interfaces may stay behind, as a runtime's do.
func readRules(id addr.ID, others bool) (netrules.Rules, error) {
	device, err := checkLinks(id, others)
	if err != nil {
		return netrules.Rules{}, err
	}
	return netrules.Read(device.Attrs().Index, holdTable)
}

// checkLoopbackOpen fails if CRIU, which runs in a program's namespace, would hang on the connection with which it probes the kernel.
func checkLoopbackOpen() error {
	const patience = 2 * time.Second
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = l.Close() }()
	conn, err := net.DialTimeout("tcp4", l.Addr().String(), patience)
	if err != nil {
		return mover.Obstacle{Reason: "the task's firewall blocks connections over loopback, which CRIU needs", Remedy: "add the rule `iif lo accept`"}
	}
	return errors.Join(conn.(*net.TCPConn).SetLinger(0), conn.Close())
}

// rulesStream is in every live move: in its checkpoint, or with standbys perhaps at the end of its rounds.
const rulesStream = carrierPrefix + "rules"

func (p *Pipeline) sendRules(t mover.Task, out *sender) error {
	rules, err := p.readRules(t)
	if err != nil {
		return err
	}
	return writeRules(out, rules)
}

func (p *Pipeline) readRules(t mover.Task) (rules netrules.Rules, err error) {
	err = p.inNetwork(t, func() (err error) {
		rules, err = readRules(t.ID, !p.inside)
		return err
	})
	return rules, err
}

func writeRules(out *sender, rules netrules.Rules) error {
	return out.flushable(rulesStream, func(to *stream) error { return json.NewEncoder(eager{to}).Encode(rules) })
}

func (p *Pipeline) receiveRules(from io.Reader) error { return json.NewDecoder(from).Decode(&p.rules) }

// applyRules follows the restore, so that the task's firewall does not meet CRIU's own packets.
func (p *Pipeline) applyRules(t mover.Task) error {
	rules := p.rules
	if p.rules = (netrules.Rules{}); rules.Empty() {
		return nil
	}
	return p.inNetwork(t, func() error {
		device, err := checkLinks(t.ID, true)
		if device == nil {
			return err
		}
		return rules.Apply(device.Attrs().Index)
	})
}

func leftBehind(format string, args ...any) error {
	return netrules.Immovable(fmt.Sprintf(format, args...))
}

// checkLinks returns the task's device.
func checkLinks(id addr.ID, others bool) (device netlink.Link, err error) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, err
	}
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, err
	}
	isOwn := func(a netlink.Addr) bool { return a.IP.Equal(id.Addr().AsSlice()) }
	for _, link := range links {
		switch l := link.Attrs(); {
		case slices.ContainsFunc(addresses, func(a netlink.Addr) bool { return a.LinkIndex == l.Index && isOwn(a) }):
			device = link
		case l.Index != loopbackIndex && l.Flags&net.FlagUp != 0 && !others:
			return nil, leftBehind("the interface %s", l.Name)
		}
	}
	if device == nil {
		return nil, errors.New("no interface has the task's address")
	}
	for _, a := range addresses {
		if goesAlong(a.LinkIndex, device) && !isOwn(a) && !a.IP.IsLinkLocalUnicast() && !a.IP.Equal(net.IPv6loopback) && !a.IP.Equal(net.IPv4(127, 0, 0, 1)) {
			return device, leftBehind("the address %v", a.IP)
		}
	}
	return device, nil
}

// goesAlong reports whether the target has a link like the one with an index.
func goesAlong(index int, device netlink.Link) bool {
	return index <= loopbackIndex || index == device.Attrs().Index
}
