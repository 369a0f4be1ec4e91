package wire

import "perch.example/perch/addr"

// Step is one message of the exchange between a move's source and its target.
type Step uint8

// The source sends Prepare, Chunk and Release. The target answers each with the step after it.
const (
	// StepPrepare asks whether the target expects the move.
	StepPrepare Step = iota + 1
	// StepReady says that it does, and holds packets for the task.
	StepReady
	// StepChunk carries the bytes at Offset of a state of Total bytes.
	StepChunk
	// StepReceived says that the target has every byte below Offset.
	StepReceived
	// StepRestored says that the target has rebuilt the task and will run it on release.
	StepRestored
	// StepRelease says that the source has given the task up.
	StepRelease
	// StepRunning says that the target has run the task.
	StepRunning
	// StepRefuse says that the target has not run the task and never will.
	StepRefuse
)

// MaxChunk is the most state that one datagram carries.
const MaxChunk = MaxBody - 19

// Handoff passes a task from one host to another.
type Handoff struct {
	Age
	Move   addr.Revision
	Step   Step
	Offset uint32
	Total  uint32
	Chunk  []byte
}

// Type implements Message.
func (*Handoff) Type() Type { return TypeHandoff }

func (m *Handoff) code(c *coder) {
	u64(c, &m.Move)
	enum(c, &m.Step, StepRefuse)
	u32(c, &m.Offset)
	u32(c, &m.Total)
	blob(c, &m.Chunk)
}
