package load

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
)

const (
	// From streamedState bytes on, tasks write and read their state as a stream, as the embedding guide advises.
	streamedState = 4 << 20
	statePiece    = 64 << 10
)

// A largeTask's checkpoint is a largeHeader, the senders, the scenario's bytes of state, and a CRC-32C of all that.
type largeTask struct{ *task }

type largeHeader struct {
	Header  stateHeader
	Senders uint32
}

func (t largeTask) CheckpointTo(_ context.Context, state io.Writer) error {
	script, id, senders := t.host.script, t.env.ID(), t.senderStates()
	t.life.Checkpoints++
	script.Hold(t.host.journal, id, t.life) // first, or the copy would hide in it
	sum := crc32.New(castagnoli)
	w := io.MultiWriter(state, sum)
	err := binary.Write(w, le, largeHeader{stateHeader{id, t.life}, uint32(len(senders))})
	if err == nil {
		err = binary.Write(w, le, senders)
	}
	piece, word := make([]byte, statePiece), scenario.Hash(uint64(id), uint64(t.life.Checkpoints))
	for left := script.plan.StateSize(uint64(id)); left > 0 && err == nil; left -= len(piece) {
		piece = piece[:min(left, len(piece))]
		word = fill(piece, word)
		_, err = w.Write(piece)
	}
	if err != nil {
		return err
	}
	return binary.Write(state, le, sum.Sum32())
}

func (h *Host) restoreLarge(ctx context.Context, env *host.Env, state io.Reader) (host.Task, error) {
	t := &task{host: h, env: env}
	senders, err := t.readLarge(state)
	if err != nil {
		if ctx.Err() == nil { // or the move was given up
			t.record(history.Record{Kind: history.BadState})
		}
		return nil, err
	}
	t.restored(senders)
	return largeTask{t}, nil
}

func (t *task) readLarge(state io.Reader) ([]senderState, error) {
	plan, sum := t.host.script.plan, crc32.New(castagnoli)
	r := io.TeeReader(state, sum)
	var header largeHeader
	if err := binary.Read(r, le, &header); err != nil {
		return nil, err
	}
	if header.Header.Task != t.env.ID() || int(header.Senders) > plan.Slots() {
		return nil, ErrBadState
	}
	senders := make([]senderState, header.Senders)
	if err := binary.Read(r, le, senders); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(sum, state, int64(plan.StateSize(uint64(t.env.ID())))); err != nil {
		return nil, err
	}
	if end, err := io.ReadAll(state); err != nil || len(end) != crc32.Size || le.Uint32(end) != sum.Sum32() {
		return nil, ErrBadState
	}
	t.life = header.Header.Life
	t.life.Arrivals++
	return senders, nil
}
