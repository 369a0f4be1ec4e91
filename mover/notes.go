package mover

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/move/bypass"
)

// A note is what a resident mover says before its reply, if the request allows. The agent sends a flush or a turn back
// once that has happened.
type note struct {
	Note   string `json:"note,omitempty"`
	Bytes  uint64 `json:"bytes,omitempty"`
	Text   string `json:"text,omitempty"`
	Engine Engine `json:"engine,omitzero"`
	// Arrived and Key are a bypass's.
	Arrived uint64 `json:"arrived,omitempty"`
	Key     []byte `json:"key,omitempty"`
}

const progressNote, roundNote, flushNote, turnNote, warningNote, engineNote = "progress", "round", "flush", "turn", "warning", "engine"

// progressGap is the least time between two notes of progress.
const progressGap = 200 * time.Millisecond

// awaitReply is the agent's side. It passes the notes on to ctx.
func awaitReply(ctx context.Context, conn *net.UnixConn, state *statePipe) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		var m struct {
			reply
			note
		}
		unwanted, err := unixmsg.Receive(conn, &m)
		unwanted.Close()
		switch {
		case errors.Is(err, unix.ECONNRESET): // the mover left a note unread, and its reply may follow
		case err != nil || m.Note == "":
			return m.reply, err
		case m.Note == progressNote:
			Progress(ctx)
		case m.Note == warningNote:
			Warn(ctx, m.Text)
		case m.Note == engineNote:
			UsesEngine(ctx, m.Engine)
		case m.Note == roundNote:
			BeginRound(ctx, m.Bytes)
		case m.Note == connectNote || m.Note == countNote || m.Note == allowNote:
			serveBypass(ctx, conn, state, m.note)
		case m.Note == flushNote || m.Note == turnNote:
			go func() {
				if state.drain(); m.await(ctx) == nil {
					_ = unixmsg.Send(conn, m.note) // or else the step has ended
				}
			}()
		}
	}
}

func (n note) await(ctx context.Context) error {
	if n.Note == flushNote {
		return Flush(ctx)
	}
	select {
	case <-Turn(ctx):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// A caller is the agent, as a resident mover's step sees it.
type caller struct {
	conn       *net.UnixConn
	began      time.Time
	progressed atomic.Int64 // the number of the last progressGap in which it was told
	flushing   sync.Mutex
	asked      int64 // flushes, under flushing
	answered   atomic.Int64
	flushed    chan struct{} // follows each answer
	askTurn    sync.Once
	turn       chan struct{}
	bypass     *bypassCaller
}

// hearCaller returns the context of a step, which ends with its connection.
func hearCaller(ctx context.Context, conn *net.UnixConn, takesNotes bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	c := &caller{conn: conn, began: time.Now(), flushed: make(chan struct{}, 1), turn: make(chan struct{})}
	c.bypass = newBypassCaller(c)
	go func() {
		defer cancel()
		giveTurn := sync.OnceFunc(func() { close(c.turn) })
		for {
			var n note
			file, _ := unixmsg.ReceiveOne(conn, &n) // After a failure, the note has no name.
			if n.Note == connectNote {
				go c.bypass.connected(ctx, file, n.Key)
				continue
			}
			_ = file.Close() // No other note has one.
			switch n.Note {
			case allowNote:
				c.bypass.allowed(n.Bytes)
			case flushNote:
				c.answered.Add(1)
				select {
				case c.flushed <- struct{}{}:
				default:
				}
			case turnNote:
				giveTurn()
			default:
				return
			}
		}
	}()
	if !takesNotes {
		return ctx, cancel
	}
	ctx = WithWarnings(ctx, func(text string) { c.say(note{Note: warningNote, Text: text}) })
	ctx = WithEngine(ctx, func(e Engine) { c.say(note{Note: engineNote, Engine: e}) })
	ctx = bypass.WithAgent(ctx, c.bypass)
	return WithRounds(WithProgress(ctx, c.progress), c), cancel
}

// say leaves a failure to the reader of the connection, which cancels the step.
func (c *caller) say(n note) { _ = unixmsg.Send(c.conn, n) }

func (c *caller) progress() {
	if gap := int64(time.Since(c.began)/progressGap) + 1; c.progressed.Swap(gap) != gap {
		c.say(note{Note: progressNote})
	}
}

func (c *caller) BeginRound(bytes uint64) { c.say(note{Note: roundNote, Bytes: bytes}) }

func (c *caller) Flush(ctx context.Context) error {
	c.flushing.Lock()
	defer c.flushing.Unlock()
	c.say(note{Note: flushNote})
	for c.asked++; c.answered.Load() < c.asked; {
		select {
		case <-c.flushed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *caller) Turn() <-chan struct{} {
	c.askTurn.Do(func() { c.say(note{Note: turnNote}) })
	return c.turn
}
