package bypass

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// This file has a Writer's goroutines, which last as long as its socket.

// serveSocket waits for the socket, and watches it until it breaks or the Writer is closed.
func (w *Writer) serveSocket() {
	conn, s := connect(w.ctx, w.agent)
	if conn == nil {
		return
	}
	w.sealer = s // which is not used before the first receipt
	ctx, broke := context.WithCancel(w.ctx)
	var jobs sync.WaitGroup
	jobs.Go(func() {
		defer broke()
		w.sendFrames(ctx, conn)
	})
	jobs.Go(func() {
		defer broke()
		w.readReceipts(conn)
	})
	w.serving.Go(w.askAgent)
	w.watch(ctx)
	_ = conn.Close()
	jobs.Wait()
	w.leaveSocket()
	w.count()
}

func (w *Writer) sendFrames(ctx context.Context, conn net.Conn) {
	for w.framesDue.wait(ctx) {
		w.mu.Lock()
		unsent := w.unsent
		w.unsent = nil
		w.mu.Unlock()
		n, err := unsent.WriteTo(conn)
		if err != nil {
			return
		}
		w.mu.Lock()
		w.backlog -= int(n)
		w.changed.Broadcast()
		w.mu.Unlock()
	}
}

func (w *Writer) readReceipts(conn net.Conn) {
	for number := uint64(0); ; number++ {
		r, err := w.sealer.readReceipt(conn, number)
		if err != nil {
			return
		}
		w.confirm(r)
	}
}

func (w *Writer) confirm(r receipt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.frames > w.heard.frames || r.frames == w.frames {
		w.silence = 0
	}
	w.heard = r
	arrived := 0
	for ; arrived < len(w.kept) && w.kept[arrived].number < r.frames; arrived++ {
		if w.socket == inUse { // or else leaveSocket may be reading it
			w.kept[arrived].free()
		}
	}
	w.kept = slices.Delete(w.kept, 0, arrived)
	if w.socket == unusable && len(w.kept) == 0 {
		w.socket = usable
	}
	w.changed.Broadcast()
}

// askAgent keeps the limit ahead of what is sent, unless a cap or a hold stops that.
func (w *Writer) askAgent() {
	for w.allowanceDue.wait(w.ctx) {
		sent := w.count()
		limit, err := w.agent.Allow(w.ctx)
		if err != nil {
			w.cancel(err)
			return
		}
		w.mu.Lock()
		w.limit, w.askAt, w.asking = limit, (sent+limit)/2, false
		w.askIfDue()
		w.changed.Broadcast()
		w.mu.Unlock()
	}
}

// count tells the agent how far the socket has got, and returns how many bytes it has been given.
func (w *Writer) count() (sent uint64) {
	w.mu.Lock()
	sent, arrived := w.sent, w.arrived()
	w.mu.Unlock()
	w.agent.Count(sent, arrived)
	return sent
}

// arrived returns how many of the bytes that were sent by the socket have been read, or have been left to the pipe.
func (w *Writer) arrived() uint64 {
	if w.socket != inUse {
		return w.sent
	}
	return w.sent - min(w.sent, w.written-w.heard.taken)
}

// watch leaves the socket whenever it stalls. It counts heartbeats, so a pause of this process does not pass for a stall.
func (w *Writer) watch(ctx context.Context) {
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	var counted uint64
	for most := firstStall; ; {
		select {
		case <-beat.C:
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		w.silence++
		stalled, arrived := w.socket == inUse && w.silence > most, w.arrived()
		w.mu.Unlock()
		if arrived != counted {
			counted = arrived
			w.count()
		}
		if stalled {
			most = min(2*most, maxStall)
			w.leaveSocket()
		}
	}
}

// leaveSocket repeats through the pipe the frames that may not have arrived. A failure ends the stream.
func (w *Writer) leaveSocket() {
	w.writing.Lock()
	defer w.writing.Unlock()
	w.mu.Lock()
	var kept []*frame
	if w.socket == inUse {
		kept = slices.Clone(w.kept)
	}
	w.socket = unusable
	w.changed.Broadcast()
	w.mu.Unlock()

	var plain []byte
	for _, f := range kept {
		if f.size == 0 || w.ctx.Err() != nil {
			continue
		}
		var err error
		if plain, err = w.sealer.openFrame(append(plain[:0], f.header()...), f); err == nil {
			_, err = w.pipe.Write(plain)
		}
		if err != nil {
			w.cancel(err)
		}
	}
}
