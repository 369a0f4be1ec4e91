package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
)

// A Credential is what a caller in the role of a host has shown.
type Credential struct {
	// Member and Stamp are those of a machine's own certificate, and empty for the one that hosts share.
	Member string
	Stamp  uint64
}

// A member is what the store knows of the machines that have joined under one name. No certificate is listed, so a
// restore locks nobody out.
type member struct {
	name string
	// invited is the stamp of the latest invitation, and key the hash of the public key that has used it.
	invited uint64
	key     string
	// revoked ends every certificate with an earlier stamp.
	revoked uint64
	// joined is the stamp of the last machine to join, once another invitation has replaced that one's.
	joined uint64
	// beside is where it used its token, if that replaced the certificate of a host there. The host need not register again.
	beside ipv4
	// revokedHere says that this timeline revoked it, and so knows of every invitation since.
	revokedHere bool
}

// latest returns the stamp of the last certificate that is known to have been issued under the name.
func (v member) latest() uint64 {
	if v.key == "" {
		return v.joined
	}
	return max(v.joined, v.invited)
}

// changedOver reports whether the host of that name took its present certificate with no token.
func (v member) changedOver() bool {
	return v.key != "" && v.key != forgottenKey && v.invited == 0 && v.revoked == 0
}

func codeMember(c *codec, v *member) {
	text(c, &v.name)
	number(c, &v.invited)
	text(c, &v.key)
	number(c, &v.revoked)
	added(c, edition4, func() {
		number(c, &v.joined)
		number(c, &v.beside)
		flag(c, &v.revokedHere)
	})
}

// An ipv4 is an address as a number.
type ipv4 uint64

func ipOf(l addr.Locator) ipv4 { return ipv4(l >> 16) }

// membership says which machines may be hosts.
type membership struct {
	members map[string]member
	// shared has the addresses at which the shared certificate still works, once any machine has been revoked.
	shared map[ipv4]bool
	keys   KeyState
}

func freezeMembership(m *Machine) section {
	return &membership{maps.Clone(m.membership.members), maps.Clone(m.membership.shared), m.membership.keys}
}

func (s *membership) code(c *codec) {
	members := slices.SortedFunc(maps.Values(s.members), func(a, b member) int { return cmp.Compare(a.name, b.name) })
	shared := slices.Sorted(maps.Keys(s.shared))
	list(c, &members, codeMember)
	list(c, &shared, number)
	if codeKeyState(c, &s.keys); c.in == nil {
		return
	}
	s.members, s.shared = make(map[string]member), make(map[ipv4]bool)
	for _, v := range members {
		s.members[v.name] = v
	}
	for _, ip := range shared {
		s.shared[ip] = true
	}
}

func (s *membership) install(m *Machine) error {
	for _, v := range s.members {
		m.setMember(v)
	}
	for ip := range s.shared {
		m.setShared(ip, true)
	}
	m.setKeys(s.keys)
	return nil
}

func (m *Machine) setMember(v member) {
	if old, had := m.membership.members[v.name]; had {
		m.sum -= hash(m, 0, &old, codeMember)
	} else if m.membership.members == nil {
		m.membership.members = make(map[string]member)
	}
	m.membership.members[v.name] = v
	m.sum += hash(m, 0, &v, codeMember)
}

func (m *Machine) setShared(ip ipv4, works bool) {
	switch share := table.Hash(0, uint64(ip), 1, 1); {
	case works == m.membership.shared[ip]:
	case works:
		if m.membership.shared == nil {
			m.membership.shared = make(map[ipv4]bool)
		}
		m.membership.shared[ip] = true
		m.sum += share
	default:
		delete(m.membership.shared, ip)
		m.sum -= share
	}
}

// narrowShared lets the shared certificate work only where a host still depends on it. Only the first revocation adds addresses.
func (m *Machine) narrowShared(first bool) {
	if !first && len(m.membership.shared) == 0 {
		return
	}
	needed := make(map[ipv4]bool)
	for _, h := range m.hosts {
		if m.needsShared(h) {
			needed[ipOf(h.Locator)] = true
		}
	}
	candidates := m.membership.shared
	if first {
		candidates = needed
	}
	for ip := range candidates {
		m.setShared(ip, needed[ip])
	}
}

// Admits returns why a caller at an address may not act as a host, or nil.
func (m *Machine) Admits(c Credential, from netip.Addr) error {
	if v := m.membership.members[c.Member]; c.Member != "" && (c.Stamp < v.revoked || v.revokedHere && c.Stamp > v.invited) {
		return fmt.Errorf("the machine %q has been revoked", c.Member)
	}
	if c.Member == "" && m.membership.keys.Wanted > 0 && !m.membership.shared[ipOfAddr(from)] {
		return fmt.Errorf("since a machine was revoked, the shared host.pem no longer works at %v; run `perch host join` with a token", from)
	}
	return nil
}

func ipOfAddr(a netip.Addr) (ip ipv4) {
	for _, b := range a.AsSlice() {
		ip = ip<<8 | ipv4(b)
	}
	return ip
}

// mayRegister is checked as a registration is applied, since the replica that took the call may have been behind.
func (m *Machine) mayRegister(op *RegisterHost) error {
	owner := m.membership.members[op.Name]
	if op.Member == op.Name && op.Stamp < owner.latest() && op.Stamp >= owner.revoked && m.edition >= edition4 {
		return fmt.Errorf("another machine has joined as %q since this one did; if this one is to have the name, join again with a new token", op.Name)
	}
	if op.Member != op.Name && m.Reserved(op.Name) {
		return fmt.Errorf("the name %q is only for the machine that joins under it, with `perch host join`", op.Name)
	}
	return m.Admits(op.Credential, op.Locator.AddrPort().Addr())
}

// Reserved reports whether a host's name is only for a machine that joins under it.
func (m *Machine) Reserved(name string) bool {
	v := m.membership.members[name]
	return v.key != "" || v.revoked != 0 || v.joined != 0
}

// forgottenKey stands for that of a machine whose joining a restore has forgotten.
const forgottenKey = "forgotten"

// recallMember keeps the name of such a machine for it.
func (m *Machine) recallMember(c Credential) {
	if v := m.membership.members[c.Member]; c.Member != "" && v.key == "" && v.invited <= c.Stamp {
		v.name, v.key = c.Member, forgottenKey
		m.setMember(v)
	}
	if v, k := m.membership.members[c.Member], m.Keys(); c.Member != "" && c.Stamp > v.latest() && m.edition >= edition4 {
		v.joined, k.stamp = c.Stamp, max(k.stamp, c.Stamp)
		m.setMember(v)
		m.setKeys(k)
	}
}

// recallCredential records which certificate a host that rejoins has. It has the datagram key, so it was admitted with that.
func (m *Machine) recallCredential(h *Host, c Credential) {
	m.recallMember(c)
	m.edit(h, func() { h.Member = cmp.Or(c.Member, h.Member) })
	if m.Keys().Wanted > 0 && m.needsShared(h) {
		m.setShared(ipOf(h.Locator), true)
	}
}

// endInvitations is for a new timeline, since the lost one may have used any token.
func (m *Machine) endInvitations() {
	for _, v := range m.membership.members {
		if v.revokedHere = false; v.key == "" {
			v.invited = 0
		}
		m.setMember(v)
	}
}

func (m *Machine) needsShared(h *Host) bool {
	return !h.Retired && h.Member == "" && m.membership.members[h.Name].revoked == 0
}

// Invited returns the stamp of a name's latest invitation.
func (m *Machine) Invited(name string) uint64 { return m.membership.members[name].invited }

// maxMembers bounds the names that have ever been invited or revoked.
const maxMembers = 10 * MaxHosts

// Invite lets one machine join under a name. It replaces any invitation that has not been used.
type Invite struct {
	Name string
	Now  Stamp
}

func (*Invite) opcode() opcode { return opInvite }

func (op *Invite) code(c *codec) {
	text(c, &op.Name)
	number(c, &op.Now)
}

func (op *Invite) check() error {
	return cmp.Or(checkText("a host name", op.Name, MaxName), (&RegisterHost{Name: op.Name}).CheckNames(nil))
}

func (op *Invite) apply(m *Machine, _ request) Outcome {
	v, known := m.membership.members[op.Name]
	if !known && len(m.membership.members) >= maxMembers {
		return Refusal(Overloaded, "the store already knows %d machines", maxMembers)
	}
	next := member{name: op.Name, invited: m.nextStamp(op.Now), revoked: v.revoked, revokedHere: v.revokedHere}
	if m.edition >= edition4 && (v.key != "" || v.joined != 0) {
		next.joined, next.beside = max(v.latest(), changeOverStamp), v.beside
	}
	m.setMember(next)
	return Outcome{Status: Committed}
}

// Admit records that a machine's key is to be certified. A repeat with the same key commits too.
type Admit struct {
	Name, Key string
	// Invited is the stamp of the caller's token. If it is zero the caller has the shared certificate, and From must be the
	// address of the host of that name. With a token, From is zero unless the new certificate may replace a running host's.
	Invited uint64
	From    addr.Locator
	Machine string // as in RegisterHost
}

func (*Admit) opcode() opcode { return opAdmit }

func (op *Admit) code(c *codec) {
	text(c, &op.Name)
	text(c, &op.Key)
	number(c, &op.Invited)
	number(c, &op.From)
	added(c, edition4, func() { text(c, &op.Machine) })
}

// changeOverStamp is before every other. A machine changes over only under a name that has never been revoked.
const changeOverStamp = 1

// Stamp returns that of the certificate.
func (op *Admit) Stamp() uint64 { return max(op.Invited, changeOverStamp) }

func (op *Admit) check() error {
	if op.Key == "" {
		return errors.New("a public key is needed")
	}
	return checkText("a host name", op.Name, MaxName)
}

func (op *Admit) apply(m *Machine, _ request) Outcome {
	v := m.membership.members[op.Name]
	switch {
	case op.Invited == 0:
		return op.changeOver(m, v)
	case op.Invited != v.invited || v.invited < v.revoked:
		return Refusal(WrongState, "the token for %q has been replaced or revoked, or is from before a restore; make another with `perch host token`", op.Name)
	case v.key != "" && v.key != op.Key:
		return Refusal(WrongState, "the token for %q has been used by another machine; make another with `perch host token`", op.Name)
	}
	if v.key == op.Key {
		return Outcome{Status: Committed}
	}
	itsOwn := func(h *Host) bool {
		here := h.sharesAt(op.From) || m.amended && !h.Off && ipOf(h.Locator) == ipOf(op.From)
		return here && !h.Unreachable && (h.machine == op.Machine || !comparableMachines(h.machine, op.Machine))
	}
	if v.key, v.beside = op.Key, 0; m.edition >= edition4 && slices.ContainsFunc(m.hosts, itsOwn) {
		v.beside = ipOf(op.From)
	}
	m.setMember(v)
	return Outcome{Status: Committed}
}

// Repeats reports whether this change-over has been made, and so has ended the shared certificate that asks for it.
func (op *Admit) Repeats(m *Machine) bool {
	v, h := m.membership.members[op.Name], m.byName[op.Name]
	return m.edition >= edition4 && v.key == op.Key && v.changedOver() && h != nil && ipOf(h.Locator) == ipOf(op.From)
}

func (op *Admit) changeOver(m *Machine, v member) Outcome {
	from := op.From.AddrPort().Addr()
	if op.Repeats(m) {
		return Outcome{Status: Committed}
	}
	if err := m.Admits(Credential{}, from); err != nil {
		return Refusal(WrongState, "%v", err)
	}
	if h := m.byName[op.Name]; h == nil || h.Off || ipOf(h.Locator) != ipOf(op.From) || v.revoked != 0 {
		return Refusal(WrongState, "no host %q runs at %v with the shared host.pem, so it needs a token from `perch host token`", op.Name, from)
	}
	m.setMember(member{name: op.Name, key: op.Key})
	first := op.Name
	if m.amended {
		first = cmp.Or(m.firstChangedAt(op.From), first)
	}
	for _, h := range m.hosts {
		if h.sharesAt(op.From) && (!m.amended || h.Name == op.Name) {
			m.edit(h, func() { h.Member = first })
		}
	}
	if m.edition >= edition4 {
		(&EndShared{At: op.From}).apply(m, request{})
	}
	return Outcome{Status: Committed}
}

// firstChangedAt returns the name under which a machine's hosts are listed once they have changed over, if any has.
func (m *Machine) firstChangedAt(at addr.Locator) string {
	for _, h := range m.hosts {
		if !h.Off && ipOf(h.Locator) == ipOf(at) && m.membership.members[h.Member].changedOver() {
			return h.Member
		}
	}
	return ""
}

// EndShared extends a change-over to its directory's other hosts, and ends the shared certificate at its address. That stays if another host there may
// have a cluster directory of its own.
type EndShared struct {
	At      addr.Locator
	Changed []addr.Locator // the hosts that are known to run on the directory which changed over
}

func (*EndShared) opcode() opcode { return opEndShared }
func (*EndShared) check() error   { return nil }

func (op *EndShared) code(c *codec) {
	number(c, &op.At)
	list(c, &op.Changed, number)
}

func (op *EndShared) apply(m *Machine, _ request) Outcome {
	first := m.firstChangedAt(op.At)
	for _, at := range op.Changed {
		if h := m.byLocator[at]; h != nil && h.sharesAt(op.At) {
			m.edit(h, func() { h.Member = first })
		}
	}
	mayShare := func(h *Host) bool {
		return !h.Retired && ipOf(h.Locator) == ipOf(op.At) && (!h.Off || h.Member == "") && !m.Reserved(h.Name) && !slices.Contains(op.Changed, h.Locator)
	}
	if !slices.ContainsFunc(m.hosts, mayShare) {
		m.setShared(ipOf(op.At), false)
	}
	return Outcome{Status: Committed}
}
