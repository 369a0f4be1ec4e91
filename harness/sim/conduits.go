package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/wire"
)

// FirstBulky is the first of the sized seeds in which tasks need shares of their hosts' links, and states take conduits.
const FirstBulky = FirstSized + FirstBiased/4

// makeBulky follows the choice of sizes and habits.
func (w *world) makeBulky() {
	bulkOf, habitOf := w.bulkOf, w.habitOf
	w.inlets = []inlet{}
	w.bulkOf = func(id addr.ID) wire.Assessment {
		a := bulkOf(id)
		a.Size.Disk = uint64(min(id%4, 1)) << 30
		return a
	}
	w.habitOf = func(id addr.ID) habit {
		h := habitOf(id)
		h.state = pick(w, 0, 600_000)
		return h
	}
}

// An inlet is one that a target has offered. Its ticket is its number.
type inlet struct {
	*transfer.Inlet
	lasts func() bool
}

// conduits implements transfer.Conduits over pipes, which are sometimes refused or broken.
type conduits struct{ host *hostNode }

func (conduits) Worth() uint64 { return 100_000 }

// during reports whether a move, and the agent that has it, are still there.
func (c conduits) during(ctx context.Context) func() bool {
	agent := c.host.agent
	return func() bool { return ctx.Err() == nil && c.host.agent == agent }
}

func (c conduits) Expect(ctx context.Context, in *transfer.Inlet) ([]byte, *transfer.Bypass) {
	w := c.host.w
	w.inlets = append(w.inlets, inlet{in, c.during(ctx)})
	return binary.BigEndian.AppendUint32(nil, uint32(len(w.inlets)-1)), nil
}

func (c conduits) Dial(ctx context.Context, to addr.Locator, ticket []byte, out *transfer.Outlet) *transfer.Bypass {
	h, w, lasts := c.host, c.host.w, c.during(ctx)
	if w.chance(0.1) {
		return nil
	}
	in, target := w.inlets[binary.BigEndian.Uint32(ticket)], w.byPlace[to]
	there, back := newPipe(h.node, target), newPipe(target, h.node)
	send := func(time.Time) {
		for lasts() && !there.closed {
			p, ok := out.Next()
			if !ok {
				return
			} else if there.closed = w.chance(0.03); there.closed {
				out.Close()
			}
			p.Data = bytes.Clone(p.Data)
			there.send(func(now time.Time) { w.addPiece(now, in, p) })
		}
	}
	confirm := func(time.Time) {
		receipt := in.Receipt()
		back.send(func(time.Time) { out.Confirm(receipt) })
	}
	in.Open(func() { target.after(0, confirm) })
	out.Open(func() { h.after(0, send) })
	return nil
}

func (w *world) addPiece(now time.Time, in inlet, p transfer.Piece) {
	if !in.lasts() {
		return
	}
	w.stats.Pieces++
	if took, ok := in.Add(p); !ok {
		w.fail(OneCopy, "a target refuses the piece at %d of %d bytes", p.Offset, p.Total)
	} else if took.Complete {
		in.Finish(now)
	}
}
