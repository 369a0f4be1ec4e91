package state

import (
	"cmp"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// keptRevocations travel in each node's receipt, and so are how many a restored store can be told of again.
const keptRevocations = 64

// A Stamp is the leader's clock, in microseconds. Stamps only ever rise, and follow the clock so that they do so across
// a restore too.
type Stamp uint64

// A Revocation ended the certificates that a name had before a stamp.
type Revocation struct {
	Name  string `json:"name"`
	Stamp uint64 `json:"stamp"`
	// Replaced says that another machine had its address by then, and went on using the shared certificate there.
	Replaced bool `json:"replaced,omitempty"`
	// SharedEndedAt is the machine's address, if the shared certificate no longer worked there afterwards. A backup may
	// know the machine by nothing else.
	SharedEndedAt ipv4 `json:"at,omitempty"`
}

func codeRevocation(c *codec, r *Revocation) {
	text(c, &r.Name)
	number(c, &r.Stamp)
	added(c, edition4, func() { flag(c, &r.Replaced) })
	added(c, edition6, func() { number(c, &r.SharedEndedAt) })
}

// KeyState is how far the datagram key has been replaced.
type KeyState struct {
	Step wire.KeyStep
	// Wanted is the first generation that no revoked machine can have, or zero if none has been revoked.
	Wanted uint32
	// Seed is the sum of the seed from which the generations follow.
	Seed   uint64
	Recent []Revocation // oldest first; never changed in place
	stamp  uint64
}

// Settled reports whether every key that a revoked machine may have has been dropped.
func (k KeyState) Settled() bool { return k.Step.Oldest() >= k.Wanted }

func codeKeyState(c *codec, k *KeyState) {
	number(c, &k.Step)
	number(c, &k.Wanted)
	number(c, &k.Seed)
	list(c, &k.Recent, codeRevocation)
	number(c, &k.stamp)
}

// Keys returns the state of the datagram key.
func (m *Machine) Keys() KeyState { return m.membership.keys }

func (m *Machine) setKeys(k KeyState) {
	share := func(k KeyState) uint64 {
		if k.stamp == 0 && k.Wanted == 0 {
			return 0
		}
		return hash(m, 0, &k, codeKeyState)
	}
	m.sum += share(k) - share(m.membership.keys)
	m.membership.keys = k
}

func (m *Machine) nextStamp(now Stamp) uint64 {
	k := m.Keys()
	if m.edition >= edition4 { // the clock may have been set back
		now = max(now, Stamp(m.Timeline()))
	}
	k.stamp = max(k.stamp, changeOverStamp, uint64(now)) + 1
	m.setKeys(k)
	return k.stamp
}

// revoke records some revocations at a step, and asks for a generation of the key that has not been given out.
func (m *Machine) revoke(step wire.KeyStep, seed uint64, revocations ...Revocation) {
	k := m.Keys()
	for _, r := range revocations {
		if v := m.membership.members[r.Name]; v.revoked < r.Stamp {
			v.name, v.revoked = r.Name, r.Stamp
			m.setMember(v)
			k.Recent, k.stamp = append(slices.Clip(k.Recent), r), max(k.stamp, r.Stamp)
		}
	}
	m.narrowShared(k.Wanted == 0)
	k.Step, k.Wanted, k.Seed, k.Recent = step, step.Newest()+1, seed, k.Recent[max(0, len(k.Recent)-keptRevocations):]
	m.setKeys(k)
}

// Revoke shuts a machine out for good, and switches its hosts off. The name is one of theirs, or the one that it joined under.
type Revoke struct {
	Name string
	// Force allows it to lose tasks.
	Force bool
	Seed  uint64 // the sum of the leader's
	Now   Stamp
	// Repeatable keeps Seed and Now, which differ between attempts, out of the request's identity.
	Repeatable bool
}

func (*Revoke) opcode() opcode { return opRevoke }

func (op *Revoke) code(c *codec) {
	text(c, &op.Name)
	flag(c, &op.Force)
	if !op.Repeatable || c.edition != bare {
		number(c, &op.Seed)
		number(c, &op.Now)
	}
	added(c, edition4, func() { flag(c, &op.Repeatable) })
}

func (op *Revoke) check() error { return checkText("a host name", op.Name, MaxName) }

// machine returns the name whose certificates end, and the hosts that go with them.
func (op *Revoke) machine(m *Machine) (name string, hosts []*Host) {
	named := op.anchor(m)
	name = cmp.Or(named.Member, named.Name, op.Name)
	for _, h := range m.hosts {
		// The address of a host that is off may have gone to another machine.
		same := !named.Off || m.edition >= edition4 && named.machine != "" && h.machine == named.machine && !m.shutOut(name)
		beside := same && (h.sharesAt(named.Locator) || m.amended && !named.Off && h.onMachineOf(named))
		if h == named || h.Member == name || beside {
			hosts = append(hosts, h)
		}
	}
	if m.edition >= edition6 && !m.shutOut(name) {
		hosts = append(hosts, m.dormantBeside(op.namedHost(m), hosts)...)
	}
	if m.amended {
		hosts = m.withFellowsOf(hosts)
	}
	return name, hosts
}

// sharesAt reports whether a host runs with the shared certificate at another's IP address.
func (h *Host) sharesAt(other addr.Locator) bool {
	return !h.Off && h.Member == "" && ipOf(h.Locator) == ipOf(other)
}

// shutOut reports whether a name has been revoked, and not invited since.
func (m *Machine) shutOut(name string) bool {
	v := m.membership.members[name]
	return v.revoked > v.invited
}

// doubt refuses a revocation if the hosts' records do not show what the machine is, or runs.
func (op *Revoke) doubt(m *Machine, hosts []*Host) (refusal Outcome, doubted bool) {
	named := m.byName[op.Name]
	if named != nil && named.Name == named.Locator.String() && named.Incarnation == 1 && m.branched() {
		return Refusal(WrongState, "the restored store knows only the address of that host, and not its certificate; "+
			"state that it is off, retire it, and revoke its own name"), true
	}
	allOff := !slices.ContainsFunc(hosts, func(h *Host) bool { return !h.Off })
	for _, h := range m.hosts {
		switch {
		case h.nameless():
			if allOff && !op.Force {
				return Refusal(WrongState, "the machine may be the host at %v, which has yet to tell the restored store what it runs; "+
					"wait, or lose its tasks with --force", h.Locator), true
			}
		case named != nil && named.Off && named.Member == "" && h.sharesAt(named.Locator) && !comparableMachines(h.machine, named.machine):
			return Refusal(WrongState, "host %q runs at its address with the shared host.pem; if that is the same machine, revoke that host, "+
				"and otherwise first run `perch host join --name` there", h.Name), true
		}
	}
	return refusal, false
}

func (op *Revoke) apply(m *Machine, _ request) Outcome {
	name, hosts := op.machine(m)
	if _, joined := m.membership.members[name]; !joined && len(hosts) == 0 {
		o := noHost(op.Name)
		if m.branched() && m.edition >= edition4 {
			o.Detail += "; if a restore has forgotten that it joined, make the name known with `perch host token`, and revoke it again"
		}
		return o
	}
	if seed := m.Keys().Seed; seed != 0 && seed != op.Seed {
		return Refusal(WrongState, "the leader's replica.pem has another seed than at the last revocation; give every replica the file that they had")
	}
	if refusal, is := op.ambiguous(m); is && m.amended {
		return refusal
	}
	repeat := m.shutOut(name) && !m.Closed()
	if refusal, doubted := op.doubt(m, hosts); doubted && !repeat && m.edition >= edition4 {
		return refusal
	}
	for _, h := range hosts {
		switch {
		case op.Force || h.Off:
		case h.load()+len(h.checkpoints) > 0:
			return Refusal(WrongState, "host %q still has tasks; drain it first, or lose them with --force", h.Name)
		case h.Uncounted != 0 && !repeat:
			return Refusal(WrongState, "host %q has yet to tell the restored store what it runs; wait, or lose its tasks with --force", h.Name)
		}
	}
	names := slices.Concat(m.joinedBeside(hosts), m.changedOverApart(hosts, name), []string{name})
	if m.amended {
		names = op.withMembersOf(m, names, hosts)
	}
	named := op.namedHost(m)
	o := m.switchOffAll(hosts)
	if m.edition < edition4 {
		o.Moving = 0
	}
	for _, h := range hosts {
		m.edit(h, func() { h.Member = name })
	}
	replaced := m.edition >= edition4 && slices.ContainsFunc(m.hosts, func(other *Host) bool {
		return slices.ContainsFunc(hosts, func(h *Host) bool { return other.sharesAt(h.Locator) })
	})
	var vacated ipv4
	if named != nil && m.edition >= edition6 && !m.runsAt(ipOf(named.Locator)) {
		vacated = ipOf(named.Locator)
	}
	stamp, before := m.nextStamp(op.Now), m.Keys()
	for _, name := range names {
		m.revoke(before.Step, op.Seed, Revocation{name, stamp, replaced, vacated})
	}
	if m.branched() && m.edition >= edition4 {
		m.allowForLostHistory(before, names)
	}
	for _, h := range hosts {
		m.endSharedAt(ipOf(h.Locator))
	}
	return o
}

// allowForLostHistory follows a revocation. The lost history may have given the machine a certificate with a later
// stamp, by a clock that was ahead, and the next key, of which no other node has a receipt.
func (m *Machine) allowForLostHistory(before KeyState, names []string) {
	k := m.Keys()
	if !slices.ContainsFunc(before.Recent, func(r Revocation) bool { return m.membership.members[r.Name].revokedHere }) {
		k.Wanted++
	}
	k.Wanted = max(k.Wanted, before.Wanted)
	m.setKeys(k)
	for _, name := range names {
		v := m.membership.members[name]
		v.revokedHere = true
		m.setMember(v)
	}
}

// joinedBeside returns the names under which the machine of some hosts has taken a token, and no host has registered since.
func (m *Machine) joinedBeside(hosts []*Host) (names []string) {
	for name, v := range m.membership.members {
		if slices.ContainsFunc(hosts, func(h *Host) bool {
			return (h.Member == "" || m.amended && !m.shutOut(h.Member)) && ipOf(h.Locator) == v.beside
		}) && !m.hasHost(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// changedOverApart returns those of a machine's hosts that changed over after its first, each to a certificate of its own.
func (m *Machine) changedOverApart(hosts []*Host, first string) (names []string) {
	for _, h := range hosts {
		if h.Name != first && m.membership.members[h.Name].changedOver() && m.edition >= edition4 {
			names = append(names, h.Name)
		}
	}
	return names
}

// endSharedAt ends the shared certificate at a revoked machine's address, unless another machine runs there by now.
func (m *Machine) endSharedAt(ip ipv4) {
	if !m.runsAt(ip) {
		m.setShared(ip, false)
	}
}

func (m *Machine) runsAt(ip ipv4) bool {
	return slices.ContainsFunc(m.hosts, func(h *Host) bool { return !h.Off && ipOf(h.Locator) == ip })
}

// AdvanceKeys is the leader's finding that every node in reach has the step before To.
type AdvanceKeys struct{ To wire.KeyStep }

func (*AdvanceKeys) opcode() opcode   { return opAdvanceKeys }
func (op *AdvanceKeys) code(c *codec) { number(c, &op.To) }
func (*AdvanceKeys) check() error     { return nil }

func (op *AdvanceKeys) apply(m *Machine, _ request) Outcome {
	k := m.Keys()
	if k.Settled() || op.To != k.Step+1 {
		return outdated
	}
	k.Step = op.To
	m.setKeys(k)
	return Outcome{Status: Committed}
}

// RecallKeys gives a store that has lost history what a node's receipt says of it. It switches no host off, since a
// new machine may have taken a revoked one's name and address, and must be waited for.
type RecallKeys struct {
	Step   wire.KeyStep
	Seed   uint64
	Recent []Revocation
}

func (*RecallKeys) opcode() opcode { return opRecallKeys }
func (*RecallKeys) check() error   { return nil }

func (op *RecallKeys) code(c *codec) {
	number(c, &op.Step)
	number(c, &op.Seed)
	list(c, &op.Recent, codeRevocation)
}

// Forgotten returns those of a receipt's revocations that the state lacks.
func (m *Machine) Forgotten(recent []Revocation) []Revocation {
	return slices.DeleteFunc(slices.Clone(recent), func(r Revocation) bool { return r.Stamp <= m.membership.members[r.Name].revoked })
}

// amends heeds a receipt that this timeline's own revocations have overtaken.
func (op *RecallKeys) amends(m *Machine) bool {
	return m.edition >= edition4 && op.Step <= m.Keys().Step
}

func (op *RecallKeys) apply(m *Machine, _ request) Outcome {
	before, recent := m.Keys(), op.Recent
	if m.amended {
		recent = m.Forgotten(recent)
	}
	if op.Step <= before.Step && (!m.amended || len(recent) == 0) {
		return outdated
	}
	var shared []ipv4 // a revocation names only one of a machine's hosts
	for _, r := range recent {
		if h := m.byName[r.Name]; h != nil && m.needsShared(h) && !r.Replaced && m.edition >= edition4 {
			shared = append(shared, ipOf(h.Locator))
		}
		if r.SharedEndedAt != 0 {
			shared = append(shared, r.SharedEndedAt)
		}
	}
	if m.revoke(max(op.Step, before.Step), op.Seed, recent...); m.amended {
		k := m.Keys()
		k.Wanted = max(k.Wanted, before.Wanted)
		m.setKeys(k)
	}
	for _, ip := range shared {
		rejoined := func(h *Host) bool {
			return ipOf(h.Locator) == ip && !h.Off && h.Uncounted == 0 && h.Incarnation > uint64(m.feed.BlindSpot().After)
		}
		if !slices.ContainsFunc(m.hosts, rejoined) { // or another machine has had the address since the backup
			m.setShared(ip, false)
		}
	}
	return Outcome{Status: Committed}
}
