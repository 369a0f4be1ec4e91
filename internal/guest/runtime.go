package guest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/stream"
)

// Config describes the runtime of one host.
type Config struct {
	Kinds map[string]Kind
	// Offload runs work off the loop, and then done on it. Nil runs both at once.
	Offload func(work func(), done func(now time.Time))
	// Enter runs f on the loop and waits for it, or does nothing if the loop has stopped. Only Env.Do
	// needs it.
	Enter  func(f func(now time.Time))
	Logger *slog.Logger
}

// Runtime implements agent.Runtime.
type Runtime struct {
	cfg     Config
	streams stream.Host
	closed  bool
}

// NewRuntime returns a runtime without tasks.
func NewRuntime(cfg Config) *Runtime {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return &Runtime{cfg: cfg}
}

// Stats returns the counters of all the tasks' streams.
func (r *Runtime) Stats() stream.Stats { return r.streams.Stats }

// Close says that the agent has shut down. Work that is still off the loop stops its task when it comes
// back, and no longer calls the agent.
func (r *Runtime) Close() { r.closed = true }

// Create implements agent.Runtime.
func (r *Runtime) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	return r.create(now, port, string(kind), args)
}

func (r *Runtime) create(now time.Time, port port, name string, args []byte) (agent.Guest, error) {
	kind := r.cfg.Kinds[name]
	if kind.New == nil {
		return nil, fmt.Errorf("this host cannot create tasks of kind %q", name)
	}
	g := &guest{runtime: r, port: port, now: now, inline: kind.Inline}
	if err := g.build(kind.New, bytes.Clone(args)); err != nil {
		return nil, err
	}
	return g, nil
}

// Restore implements agent.Runtime.
func (r *Runtime) Restore(now time.Time, port *agent.Port, kind string, state []byte, done func(time.Time, agent.Guest, error)) {
	r.restore(now, port, kind, state, done)
}

func (r *Runtime) restore(now time.Time, port port, name string, state []byte, done func(time.Time, agent.Guest, error)) {
	kind := r.cfg.Kinds[name]
	if kind.Restore == nil {
		done(now, nil, fmt.Errorf("this host cannot restore tasks of kind %q", name))
		return
	}
	g := &guest{runtime: r, port: port, now: now, inline: kind.Inline}
	var err error
	r.offload(now, kind.Inline, func() { err = g.restore(kind, state) }, func(now time.Time) {
		switch {
		case r.closed && err == nil:
			g.Stop(now, agent.StopShutdown)
		case r.closed:
		case err != nil:
			done(now, nil, err)
		default:
			done(now, g, nil)
		}
	})
}

func (r *Runtime) offload(now time.Time, inline bool, work func(), done func(time.Time)) {
	if inline || r.cfg.Offload == nil {
		work()
		done(now)
		return
	}
	r.cfg.Offload(work, done)
}

// build makes the guest's task with a Kind's New or Restore.
func (g *guest) build(from func(*Env, []byte) (Task, error), input []byte) error {
	return protect(func() (err error) {
		if g.task, err = from((*Env)(g), input); err == nil && g.task == nil {
			return errors.New("the kind returned no task")
		}
		return err
	})
}
