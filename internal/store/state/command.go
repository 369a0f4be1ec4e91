package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A log entry is a batch, with integers as varints:
//
//	batch   = format elapsed command...
//	command = opcode hasKey [key] length body
//
// The log supplies the checksum. Each Op's code method is the layout of its body.
const batchFormat = 1

// An Op is one thing that the machine can be asked to do.
type Op interface {
	opcode() opcode
	code(*codec)
	// check rejects what is wrong whatever the state.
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
	opWord:          func() Op { return new(Word) },
	opFailed:        func() Op { return new(Failed) },
	opProgress:      func() Op { return new(Progress) },
	opEvict:         func() Op { return new(Evict) },
	opSafe:          func() Op { return new(Safe) },
	opRetire:        func() Op { return new(Retire) },
	opDoubt:         func() Op { return new(Doubt) },
	opBeginCensus:   func() Op { return new(BeginCensus) },
	opStageFindings: func() Op { return new(StageFindings) },
	opReconcile:     func() Op { return new(Reconcile) },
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

func newRequest(key Key, code opcode, body []byte) request {
	return request{key, xxhash.Sum64(body) + uint64(code)}
}

func codeRequest(c *codec, r *request) {
	codeKey(c, &r.key)
	number(c, &r.content)
}

// A Command is an Op that has been checked and encoded.
type Command struct {
	request
	encoded []byte
}

// NewCommand returns an error, for people, if op is malformed or over a limit.
func NewCommand(key Key, op Op) (Command, error) {
	if err := op.check(); err != nil {
		return Command{}, err
	}
	body := codec{out: make([]byte, 0, 64)}
	op.code(&body)
	if len(body.out) > MaxCommandBytes {
		return Command{}, fmt.Errorf("the request takes %d bytes, and the limit is %d", len(body.out), MaxCommandBytes)
	}
	c := codec{out: append(make([]byte, 0, len(body.out)+24), byte(op.opcode()))}
	codeOptionalKey(&c, &key)
	length(&c, len(body.out))
	return Command{newRequest(key, op.opcode(), body.out), append(c.out, body.out...)}, nil
}

// Key returns the key that the command was made with.
func (c Command) Key() Key { return c.key }

// BeginsMove reports whether the command was made from a Begin.
func (c Command) BeginsMove() bool { return opcode(c.encoded[0]) == opBegin }

// Size returns the bytes that the command adds to a batch.
func (c Command) Size() int { return len(c.encoded) }

func codeOptionalKey(c *codec, k *Key) {
	has := *k != Key{}
	if flag(c, &has); has {
		codeKey(c, k)
	}
}

// NewBatch starts a log entry that advances the machine's clock by elapsed.
func NewBatch(elapsed time.Duration) []byte {
	return binary.AppendUvarint([]byte{batchFormat}, uint64(min(max(elapsed, 0), maxElapsed)))
}

// AppendTo adds the command to a batch.
func (c Command) AppendTo(batch []byte) []byte { return append(batch, c.encoded...) }

type decoded struct {
	request
	op Op
}

func decodeBatch(entry []byte) (elapsed time.Duration, commands []decoded, err error) {
	c := reader(entry)
	if format := c.in.Uint(); format != batchFormat {
		c.in.Failf("format %d, where this build reads %d", format, batchFormat)
	}
	elapsed = time.Duration(c.in.UpTo(uint64(maxElapsed)))
	for c.in.Len() > 0 {
		var key Key
		code := opcode(c.in.UpTo(uint64(len(newOp) - 1)))
		codeOptionalKey(c, &key)
		body := c.in.Bytes(c.in.Count(1))
		if code == 0 {
			c.in.Failf("no operation")
			break
		}
		op, b := newOp[code](), reader(body)
		op.code(b)
		if err := errors.Join(b.in.Finish(), op.check()); err != nil {
			c.in.Failf("command %d: %v", len(commands), err)
		}
		commands = append(commands, decoded{newRequest(key, code, body), op})
	}
	if err := c.in.Err(); err != nil {
		return 0, nil, fmt.Errorf("state: log entry: %w", err)
	}
	return elapsed, commands, nil
}

// Commits returns the ids of the moves that a log entry commits, provided that they are still
// open when it is applied.
func Commits(entry []byte) []addr.Revision {
	_, commands, _ := decodeBatch(entry) // a damaged entry commits nothing
	var moves []addr.Revision
	for _, c := range commands {
		if w, ok := c.op.(*Word); ok && w.State == wire.Running {
			moves = append(moves, w.Move)
		}
	}
	return moves
}
