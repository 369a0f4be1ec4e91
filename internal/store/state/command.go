package state

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A log entry is a batch, with integers as varints:
//
//	batch   = edition elapsed unix-seconds command...
//	command = opcode hasKey [key] length body
//
// Edition 1 has no time. The log supplies the checksum. A body is laid out by its Op's code method, and ends with its Origin,
// and then the names that stand for its tasks, if any do. An opcode may have amendedBit set.

// An Op is one thing that the machine can be asked to do.
type Op interface {
	opcode() opcode
	code(*codec)
	// check rejects what is wrong whatever the state. It runs when a command is made, and never at replay.
	check() error
	// apply changes nothing if it refuses.
	apply(*Machine, request) Outcome
}

type opcode uint8

// The numbers are part of the stored format.
const (
	opRegisterHost opcode = iota + 1
	opSwitchOff
	opCordon
	opRouter
	opCreate
	opDelete
	opRestart
	opBegin
	opStartDrain
	opWord
	opFailed
	opProgress
	opEvict
	opSafe
	opRetire
	opDoubt
	opBeginCensus
	opStageFindings
	opReconcile
	opForgetHosts
	opHalt
	opCancel
	opUpdateDrain
	opCancelDrain
	opBeginTerm
	opSetPlacement
	opRestartMany
	opRecount
	opNoteClone
	opSetName
	opFindHost
	opSpread
	opRaiseVersion // and every later one needs edition 3
	opSetNotices
	opGatewayNeeded
	opBranch
	opSeek
	opRejoin
	opOutrun
	opReopen
	opResumed
	opInvite
	opAdmit
	opRevoke
	opAdvanceKeys
	opRecallKeys
	opSetPeering
	opSetZone
	opEndShared // and every later one needs edition 4
	opShowCertificate
	opDecline // and every later one needs edition 5
	opSetSpreadGroup
	opSetHostBudget
	opAdmitDrain
)

var newOp = [...]func() Op{
	opRegisterHost:  func() Op { return new(RegisterHost) },
	opSwitchOff:     func() Op { return new(SwitchOff) },
	opCordon:        func() Op { return new(Cordon) },
	opRouter:        func() Op { return new(SetRouter) },
	opCreate:        func() Op { return new(Create) },
	opDelete:        func() Op { return new(Delete) },
	opRestart:       func() Op { return new(Restart) },
	opBegin:         func() Op { return new(Begin) },
	opStartDrain:    func() Op { return new(StartDrain) },
	opWord:          func() Op { return new(MoveReport) },
	opFailed:        func() Op { return new(Failed) },
	opProgress:      func() Op { return new(Progress) },
	opEvict:         func() Op { return new(Evict) },
	opSafe:          func() Op { return new(Safe) },
	opRetire:        func() Op { return new(Retire) },
	opDoubt:         func() Op { return new(Doubt) },
	opBeginCensus:   func() Op { return new(BeginCensus) },
	opStageFindings: func() Op { return new(StageFindings) },
	opReconcile:     func() Op { return new(Reconcile) },
	opForgetHosts:   func() Op { return new(ForgetHosts) },
	opHalt:          func() Op { return new(Halt) },
	opCancel:        func() Op { return new(Cancel) },
	opUpdateDrain:   func() Op { return new(UpdateDrain) },
	opCancelDrain:   func() Op { return new(CancelDrain) },
	opBeginTerm:     func() Op { return new(BeginTerm) },
	opSetPlacement:  func() Op { return new(SetPlacement) },
	opRestartMany:   func() Op { return new(RestartMany) },
	opRecount:       func() Op { return new(Recount) },
	opNoteClone:     func() Op { return new(NoteClone) },
	opSetName:       func() Op { return new(SetName) },
	opFindHost:      func() Op { return new(FindHost) },
	opSpread:        func() Op { return new(Spread) },
	opRaiseVersion:  func() Op { return new(RaiseVersion) },
	opSetNotices:    func() Op { return new(SetNotices) },
	opGatewayNeeded: func() Op { return new(GatewayNeeded) },
	opBranch:        func() Op { return new(Branch) },
	opSeek:          func() Op { return new(Seek) },
	opRejoin:        func() Op { return new(Rejoin) },
	opOutrun:        func() Op { return new(Outrun) },
	opReopen:        func() Op { return new(Reopen) },
	opResumed:       func() Op { return new(Resumed) },
	opInvite:        func() Op { return new(Invite) },
	opAdmit:         func() Op { return new(Admit) },
	opRevoke:        func() Op { return new(Revoke) },
	opAdvanceKeys:   func() Op { return new(AdvanceKeys) },
	opRecallKeys:    func() Op { return new(RecallKeys) },
	opSetPeering:    func() Op { return new(SetPeering) },
	opSetZone:       func() Op { return new(SetZone) },
	opEndShared:     func() Op { return new(EndShared) },

	opShowCertificate: func() Op { return new(ShowCertificate) },
	opDecline:         func() Op { return new(Decline) },
	opSetSpreadGroup:  func() Op { return new(SetSpreadGroup) },
	opSetHostBudget:   func() Op { return new(SetHostBudget) },
	opAdmitDrain:      func() Op { return new(AdmitDrain) },
}

// A Key stands for a caller's request id. The zero Key marks the leader's own commands, which are
// idempotent and leave no outcome behind.
type Key [16]byte

// KeyOf returns the key of a request id.
func KeyOf(requestID string) Key {
	sum := sha256.Sum256([]byte(requestID))
	return Key(sum[:16])
}

// request identifies a call and what it asked for.
type request struct {
	key     Key
	content uint64 // a hash of the operation, to catch an id that is used twice
}

// newRequest gives an operation the same content in every edition, so a retry is known across an upgrade.
func newRequest(key Key, op Op, names []string) request {
	if key == (Key{}) {
		return request{}
	}
	if declined, is := op.(*Decline); is {
		return request{key, declined.Content}
	}
	c := codec{out: make([]byte, 0, 64)}
	if op.code(&c); len(names) > 0 {
		texts(&c, &names)
	}
	return request{key, xxhash.Sum64(c.out) + uint64(op.opcode())}
}

func codeRequest(c *codec, r *request) {
	codeKey(c, &r.key)
	number(c, &r.content)
}

// A Command is an Op that has been checked and encoded.
type Command struct {
	request
	encoded []byte // in the latest edition
	needs   edition
	op      Op
	names   []string
	origin  Origin
	date    date
	refusal *Outcome
}

// NewCommand returns an error, for people, if op is malformed or over a limit.
func NewCommand(key Key, op Op) (Command, error) { return Origin{}.Command(key, op) }

// Command is NewCommand for a request whose origin is known. Names stand, in order, for those of the
// operation's tasks whose identifiers are zero, and are looked up as it is applied.
func (o Origin) Command(key Key, op Op, names ...string) (Command, error) {
	if err := cmp.Or(op.check(), checkBlanks(op, names)); err != nil {
		return Command{}, err
	}
	c := Command{request: newRequest(key, op, names), names: names, op: op, origin: o}
	body := c.body(latestEdition)
	if len(body.out) > MaxCommandBytes {
		return Command{}, fmt.Errorf("the request takes %d bytes, and the limit is %d", len(body.out), MaxCommandBytes)
	}
	c.encoded = c.frame(make([]byte, 0, len(body.out)+24), byte(op.opcode()), body.out)
	c.needs = max(body.needs, edition2)
	switch code := op.opcode(); {
	case code >= opDecline:
		c.needs = edition5
	case code >= opEndShared:
		c.needs = max(c.needs, edition4)
	case code > opRaiseVersion:
		c.needs = max(c.needs, edition3)
	}
	return c, nil
}

func (c Command) body(e edition) codec {
	body := codec{out: make([]byte, 0, 64), edition: e}
	c.op.code(&body)
	added(&body, edition2, func() { codeOrigin(&body, &c.origin) })
	if len(c.names) > 0 {
		texts(&body, &c.names)
	}
	return body
}

func (c Command) frame(to []byte, opcode byte, body []byte) []byte {
	head := codec{out: append(to, opcode)}
	codeOptionalKey(&head, &c.key)
	length(&head, len(body))
	return append(head.out, body...)
}

// Needs returns the earliest cluster version whose log holds all of the command.
func (c Command) Needs() version.Number { return c.needs.version() }

// Key returns the key that the command was made with.
func (c Command) Key() Key { return c.key }

// Op returns the operation that the command was made from. It must not be changed.
func (c Command) Op() Op { return c.op }

// Names returns the names that stand for the operation's tasks.
func (c Command) Names() []string { return c.names }

// Origin returns who asked for the command.
func (c Command) Origin() Origin { return c.origin }

// BeginsMove reports whether the command was made from a Begin.
func (c Command) BeginsMove() bool { return opcode(c.encoded[0]) == opBegin }

// Size returns the bytes that the command adds to a batch.
func (c Command) Size() int { return len(c.encoded) }

// Work returns how many tasks the command names or creates, and at least 1. Its size says little of that.
func (c Command) Work() int {
	if bulk, ok := c.op.(interface{ tasks() int }); ok {
		return bulk.tasks()
	}
	return 1
}

func codeOptionalKey(c *codec, k *Key) {
	has := *k != Key{}
	if flag(c, &has); has {
		codeKey(c, k)
	}
}

// NewBatch starts a log entry that advances the machine's clock by elapsed, and has no date.
func NewBatch(elapsed time.Duration) []byte {
	return NewBatchAt(version.Latest, time.Unix(0, 0), elapsed)
}

// NewBatchAt is NewBatch in a version's layouts, and with the time that tasks' histories will show.
func NewBatchAt(v version.Number, now time.Time, elapsed time.Duration) []byte {
	return packed.AppendUints([]byte{byte(editionOf(v))}, uint64(min(max(elapsed, 0), maxElapsed)), uint64(max(now.Unix(), 0)))
}

// AppendTo adds the command to a batch, without any fields that the batch's edition lacks.
func (c Command) AppendTo(batch []byte) []byte {
	if e := edition(batch[0]); e != latestEdition {
		return c.frame(batch, c.encoded[0], c.body(e).out)
	}
	return append(batch, c.encoded...)
}

type decoded struct {
	request
	op      Op
	origin  Origin
	names   []string
	amended bool
}

type batch struct {
	edition  edition
	elapsed  time.Duration
	unix     int64
	commands []decoded
}

func decodeBatch(entry []byte) (batch, error) {
	c := reader(entry)
	format := c.in.Uint()
	if format < uint64(edition1) || format > uint64(latestEdition) {
		return batch{}, fmt.Errorf("it has format %d, and this build reads %d to %d", format, edition1, latestEdition)
	}
	b := batch{edition: edition(format), elapsed: time.Duration(c.in.UpTo(uint64(maxElapsed)))}
	if b.edition >= edition2 {
		number(c, &b.unix)
	}
	for c.in.Len() > 0 {
		var key Key
		marked := c.in.Uint()
		code := marked &^ amendedBit
		codeOptionalKey(c, &key)
		body := reader(c.in.Blob())
		if code >= uint64(len(newOp)) || newOp[code] == nil {
			c.in.Failf("command %d has operation %d, which this build does not know", len(b.commands), marked)
			break
		}
		op := newOp[code]()
		body.edition = b.edition
		op.code(body)
		var origin Origin
		added(body, edition2, func() { codeOrigin(body, &origin) })
		var names []string
		if b.edition >= edition2 && body.in.Len() > 0 {
			texts(body, &names)
		}
		if err := body.in.Finish(); err != nil {
			c.in.Failf("command %d: %v", len(b.commands), err)
		}
		b.commands = append(b.commands, decoded{newRequest(key, op, names), op, origin, names, marked != code})
	}
	if err := c.in.Err(); err != nil {
		return batch{}, err
	}
	return b, nil
}

// Commits returns the ids of the moves that a log entry commits, provided that they are still
// open when it is applied.
func Commits(entry []byte) []addr.Revision {
	b, _ := decodeBatch(entry) // a damaged entry commits nothing
	var moves []addr.Revision
	for _, c := range b.commands {
		if w, ok := c.op.(*MoveReport); ok && w.State == wire.Running {
			moves = append(moves, w.Move)
		}
	}
	return moves
}
