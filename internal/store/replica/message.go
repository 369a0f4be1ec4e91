package replica

import (
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/store/replica/roster"
	"perch.example/perch/internal/store/replica/wal"
)

// A message is a version byte, a kind byte, and then its fields as varints.
type message interface {
	append(b []byte) []byte
}

const (
	messageVersion = 2
	maxMessage     = MaxCommand + 4*maxAppendBytes
	maxReason      = 1024
)

const (
	kindRaft = iota + 1
	kindReport
	kindChunkRequest
	kindChunk
	kindAppend // a Raft message that may carry entries
)

// isBulk reports whether a message may be large, or must stay in order with one that is.
func isBulk(message []byte) bool { return message[1] == kindChunk || message[1] == kindAppend }

func encodeMessage(m message) []byte { return m.append(append(make([]byte, 0, 128), messageVersion)) }

func parseMessage(b []byte) (message, error) {
	if len(b) < 2 {
		return nil, errors.New("message cut short")
	}
	if b[0] != messageVersion {
		return nil, fmt.Errorf("message has version %d, and this release speaks version %d", b[0], messageVersion)
	}
	var m message
	in := packed.NewReader(b[2:])
	switch b[1] {
	case kindRaft, kindAppend:
		m = readRaft(in)
	case kindReport:
		m = readReport(in)
	case kindChunkRequest:
		m = &chunkRequest{file: wal.SnapshotID(in.Uint()), offset: readSize(in), damaged: in.Bool()}
	case kindChunk:
		m = &chunk{file: wal.SnapshotID(in.Uint()), offset: readSize(in), size: readSize(in), data: in.Blob()}
	default:
		in.Failf("unknown kind of message %d", b[1])
	}
	return m, in.Finish()
}

func readSize(in *packed.Reader) int64 { return int64(in.UpTo(math.MaxInt64 / 2)) }

// A raftMessage means something only within its era.
type raftMessage struct {
	era uint64
	*pb.Message
	uptimes []uptime // as read from Message
}

func (m *raftMessage) append(b []byte) []byte {
	options := proto.MarshalOptions{UseCachedSize: true}
	kind := byte(kindRaft)
	if m.GetType() == pb.MsgApp {
		kind = kindAppend
	}
	b = packed.AppendUints(append(b, kind), m.era, uint64(proto.Size(m.Message)))
	b, err := options.MarshalAppend(b, m.Message)
	if err != nil {
		panic(err) // it has no strings and no required fields
	}
	return b
}

func readRaft(in *packed.Reader) *raftMessage {
	m := &raftMessage{era: in.Uint(), Message: new(pb.Message)}
	err := proto.Unmarshal(in.Blob(), m.Message)
	if err == nil {
		m.uptimes, err = uptimesIn(m.Message)
	}
	if err != nil {
		in.Failf("%v", err)
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgSnap, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		if m.GetTerm() == 0 || m.GetFrom() == raft.None || raft.IsLocalMsgTarget(m.GetFrom()) {
			in.Failf("%v without a term or a sender", m.GetType())
		}
	default:
		in.Failf("%v is never sent", m.GetType())
	}
	return m
}

// A report is what each replica keeps telling the others about itself.
type report struct {
	run, serial uint64 // the serial rises within a run
	id          uint64
	phase       phase
	role        Role
	term        uint64

	// Where the log ends. lastIndex is 0 without a log, and firstIndex after Init.
	era, lastTerm, lastIndex uint64
	lastRoster               roster.Roster
	suspect                  bool
	named                    bool // the log names this cluster

	applied, appliedTerm, digest, revision uint64
	roster                                 roster.Roster
	seatedAt                               uint64

	promise, founder  uint64   // the plan that it has agreed to, and the id that made it
	plan              plan     // its own
	eras              []uint64 // its own, and those that it hears
	witness           uint64
	vouched, fetching bool
	// offers says that the snapshot of its plan's era can be fetched, though it could not save it.
	offers  bool
	waiting string

	heard []position    // the last report of each of the others
	pace  time.Duration // of its disk
	// The replicas that it cannot open new connections to, and those whose commits contradict its own.
	undialable, forks []addr.Locator

	// The pin that binds it, if any, and whether enough of its witnesses have lately said that it is not broken.
	pin        roster.Pin
	pinIsWhole bool
}

func (r *report) append(b []byte) []byte {
	b = packed.AppendUints(append(b, kindReport), r.run, r.serial, r.id, uint64(r.phase), uint64(r.role), r.term,
		r.era, r.lastTerm, r.lastIndex, r.applied, r.appliedTerm, r.digest, r.revision,
		r.promise, r.founder, r.witness, r.plan.era, r.plan.term, uint64(r.pace), r.seatedAt)
	b = appendList(appendList(appendList(b, r.eras), r.undialable), r.forks)
	b = packed.AppendUints(b, uint64(len(r.heard)))
	for _, last := range r.heard {
		b = packed.AppendUints(b, last.run, last.serial)
	}
	b = r.plan.members.Append(r.roster.Append(r.lastRoster.Append(b)))
	b = packed.AppendBools(b, r.suspect, r.vouched, r.fetching, r.offers, r.named)
	b = packed.AppendBlob(b, []byte(r.waiting[:min(len(r.waiting), maxReason)]))
	if r.pin.Phase == roster.Unpinned {
		return b
	}
	return packed.AppendBools(r.pin.Append(b), r.pinIsWhole)
}

func readReport(in *packed.Reader) *report {
	r := &report{run: in.Uint(), serial: in.Uint(), id: in.Uint(), phase: phase(in.UpTo(uint64(failed))), role: Role(in.UpTo(uint64(RoleFailed))), term: in.Uint(),
		era: in.Uint(), lastTerm: in.Uint(), lastIndex: in.Uint(), applied: in.Uint(), appliedTerm: in.Uint(), digest: in.Uint(), revision: in.Uint(),
		promise: in.Uint(), founder: in.Uint(), witness: in.Uint(), plan: plan{era: in.Uint(), term: in.Uint()}, pace: time.Duration(in.UpTo(math.MaxInt64 / 4)), seatedAt: in.Uint()}
	r.eras, r.undialable, r.forks = readList[uint64](in), readList[addr.Locator](in), readList[addr.Locator](in)
	for range in.UpTo(maxPeers) {
		r.heard = append(r.heard, position{in.Uint(), in.Uint()})
	}
	r.lastRoster, r.roster, r.plan.members = roster.Read(in), roster.Read(in), roster.Read(in)
	r.suspect, r.vouched, r.fetching, r.offers, r.named = in.Bool(), in.Bool(), in.Bool(), in.Bool(), in.Bool()
	r.waiting = string(in.Blob())
	if r.pin = roster.ReadPin(in); r.pin.Phase != roster.Unpinned {
		r.pinIsWhole = in.Bool()
	}
	if r.id == raft.None || raft.IsLocalMsgTarget(r.id) || len(r.waiting) > maxReason {
		in.Failf("report with a bad id or reason")
	}
	return r
}

func appendList[T ~uint64](b []byte, list []T) []byte {
	b = packed.AppendUints(b, uint64(len(list)))
	for _, v := range list {
		b = packed.AppendUints(b, uint64(v))
	}
	return b
}

func readList[T ~uint64](in *packed.Reader) (list []T) {
	for range in.UpTo(maxPeers + 1) {
		list = append(list, T(in.Uint()))
	}
	return list
}

// A chunkRequest asks for part of a snapshot. If the file is not the one that the
// other replica has now, the answer is the start of the one that it has.
type chunkRequest struct {
	file    wal.SnapshotID
	offset  int64
	damaged bool // the whole file arrived, and failed its check
}

func (r *chunkRequest) append(b []byte) []byte {
	return packed.AppendBools(packed.AppendUints(append(b, kindChunkRequest), uint64(r.file), uint64(r.offset)), r.damaged)
}

type chunk struct {
	file         wal.SnapshotID
	offset, size int64 // size is the whole file's
	data         []byte
}

func (c *chunk) append(b []byte) []byte {
	return packed.AppendBlob(packed.AppendUints(append(b, kindChunk), uint64(c.file), uint64(c.offset), uint64(c.size)), c.data)
}
