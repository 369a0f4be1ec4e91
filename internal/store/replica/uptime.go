package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/store/replica/wal"
)

// A machine that is reverted with its memory has an uptime that goes on from the snapshot, while the others' has run on.
// So even a replica that missed the lost commits can show the revert. Each keeps a lower bound on every member's uptime,
// and every Raft message tells its receiver the bound on its own. Delays only lower a bound, so they raise no alarm.
// See journal/reverted-replicas.md.

const (
	// uptimeSlack lets a hypervisor stop a machine for a moment, as to migrate it.
	uptimeSlack = time.Second
	// Two machines' oscillators differ by less than one part in driftParts.
	driftParts = 2000
	// uptimesSavedEvery costs a restarted replica only the drift of that time.
	uptimesSavedEvery = 10 * time.Second
	// uptimesField is a field of Raft's message that Raft does not have.
	uptimesField protowire.Number = 1000
	// ledID is no member's. The saved uptimes end with uptimes.led under it.
	ledID = math.MaxUint64
)

// An uptime is the least that the machine of a member id has been running for. An id lasts for one boot at most.
type uptime struct {
	id    uint64
	least time.Duration
}

// An uptimeBound is an uptime as of a reading of this machine's.
type uptimeBound struct {
	uptime
	at time.Duration
}

func (b uptimeBound) by(now time.Duration) uptime {
	passed := now - b.at
	return uptime{b.id, max(b.least+passed-passed.Abs()/driftParts, 0)}
}

type uptimes struct {
	bounds    []uptimeBound
	nextSave  time.Duration
	saving    bool
	hadLeader bool          // since the last save
	led       time.Duration // this machine's, when the replica last knew a leader, or first ran
	downtime  time.Duration
}

func appendUptimes(b []byte, all []uptime) []byte {
	b = packed.AppendUints(b, uint64(len(all)))
	for _, u := range all {
		b = packed.AppendUints(b, u.id, uint64(u.least))
	}
	return b
}

func parseUptimes(b []byte) (all []uptime, err error) {
	in := packed.NewReader(b)
	for range in.UpTo(maxPeers) {
		all = append(all, uptime{in.Uint(), time.Duration(in.UpTo(math.MaxInt64 / 2))})
	}
	return all, in.Finish()
}

// uptimesIn returns none for a message of a replica that cannot read its uptime.
func uptimesIn(m *pb.Message) ([]uptime, error) {
	unknown := m.ProtoReflect().GetUnknown()
	field, kind, n := protowire.ConsumeTag(unknown)
	if field != uptimesField || kind != protowire.BytesType {
		return nil, nil
	}
	b, _ := protowire.ConsumeBytes(unknown[n:]) // it has been unmarshalled
	return parseUptimes(b)
}

// knownUptimes returns this replica's own, and then the others'.
func (c *Core) knownUptimes() []uptime {
	now := c.cfg.Uptime()
	all := append(make([]uptime, 0, 1+len(c.uptimes.bounds)), uptime{c.saved.ID, now})
	for _, b := range c.uptimes.bounds {
		all = append(all, b.by(now))
	}
	return all
}

// tellUptimes adds them all to a message, since followers hear of each other only from the leader.
func (c *Core) tellUptimes(m *pb.Message) {
	if c.cfg.Uptime != nil {
		tag := protowire.AppendTag(nil, uptimesField, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, appendUptimes(make([]byte, 0, 128), c.knownUptimes())))
	}
}

// hearUptimes returns by how much this machine's uptime falls short of what another replica knows of it.
func (c *Core) hearUptimes(heard []uptime) (lost time.Duration) {
	if c.cfg.Uptime == nil {
		return 0
	}
	u, now := &c.uptimes, c.cfg.Uptime()
	for _, h := range heard {
		i := slices.IndexFunc(u.bounds, func(b uptimeBound) bool { return b.id == h.id })
		switch {
		case h.id == c.saved.ID:
			lost = h.least - now
		case i >= 0 && h.least > u.bounds[i].by(now).least:
			u.bounds[i] = uptimeBound{h, now}
		case i < 0 && c.lists(h.id):
			u.bounds = slices.DeleteFunc(u.bounds, func(b uptimeBound) bool { return c.serving && !c.lists(b.id) })
			u.bounds, u.nextSave = append(u.bounds[max(len(u.bounds)-maxPeers/2, 0):], uptimeBound{h, now}), 0
		}
	}
	return lost
}

func (c *Core) lists(id uint64) bool {
	_, listed := c.roster.Find(id)
	return listed
}

// rejoinStopped gives up an id whose machine has lost time. Its disk is as good as one after a reboot: it may only have been paused.
func (c *Core) rejoinStopped(lost time.Duration) {
	c.logger.Warn("this machine has lost time, so it was paused as a whole or reverted with its memory; rejoining under a new id", "lost", lost)
	c.run = c.freshID()
	c.takeFreshID(running)
}

// saveUptimes keeps the bounds through a crash, which is one way to lag. They also date the start of an outage.
func (c *Core) saveUptimes() {
	u := &c.uptimes
	u.hadLeader = u.hadLeader || c.lead != raft.None
	if c.cfg.Uptime == nil || u.saving || c.clock < u.nextSave {
		return
	}
	if u.hadLeader {
		u.led, u.hadLeader = c.cfg.Uptime(), false
	}
	u.saving, u.nextSave = true, c.clock+uptimesSavedEvery
	note := appendUptimes(nil, append(c.knownUptimes(), uptime{ledID, u.led}))
	c.background(func() error { return wal.SaveUptimes(c.cfg.Runtime, c.cfg.Boot, note) }, func(err error) {
		if u.saving = false; err != nil {
			c.logger.Warn("cannot save the other replicas' uptimes", "error", err)
		}
	})
}

func (c *Core) loadUptimes() error {
	if c.cfg.Uptime == nil {
		return nil
	}
	u := &c.uptimes
	u.led = c.cfg.Uptime()
	note, err := wal.LoadUptimes(c.cfg.Runtime, c.cfg.Boot)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	all, malformed := parseUptimes(note)
	if err := cmp.Or(err, malformed); err != nil {
		return fmt.Errorf("read the other replicas' uptimes: %w", err)
	}
	if len(all) > 0 {
		u.led = all[0].least
		if last := len(all) - 1; all[last].id == ledID {
			u.led, all = all[last].least, all[:last]
		}
		u.downtime = max(c.cfg.Uptime()-u.led-uptimesSavedEvery, 0)
	}
	for i := 1; i < len(all); i++ {
		u.bounds = append(u.bounds, uptimeBound{all[i], all[0].least})
	}
	return nil
}

// Downtime returns for how long the replica was down or leaderless before this run, at least. It is zero after a reboot.
func (c *Core) Downtime() time.Duration { return c.uptimes.downtime }
