package guest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/wire"
)

// Config describes the runtime of one host.
type Config struct {
	Kinds map[string]Kind
	// Lanes is how many the agent has. Zero means one.
	Lanes int
	// Overloaded reports whether a task's lane cannot keep up. Nil means never.
	Overloaded func(task addr.ID, now time.Time) bool
	// Offload runs work off the loop, and then done on it. Nil runs both at once.
	Offload func(work func(), done func(now time.Time))
	// Enter runs f on the loop and waits for it, or does nothing if the loop has stopped. Only Env.Do
	// and states that are large or streamed need it.
	Enter func(f func(now time.Time))
	// Occupied, if set, is told when the first task comes, before it runs, and when the last has stopped and Occupy counts nothing.
	Occupied func(bool)
	Logger   *slog.Logger
}

// Runtime implements agent.Runtime.
type Runtime struct {
	cfg     Config
	kinds   map[string]*Kind
	streams []stream.Host // one for each lane
	guests  int           // that have not been stopped
	closed  bool
}

// NewRuntime returns a runtime without tasks.
func NewRuntime(cfg Config) *Runtime {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	r := &Runtime{cfg: cfg, kinds: map[string]*Kind{}, streams: make([]stream.Host, max(cfg.Lanes, 1))}
	for name, kind := range cfg.Kinds {
		r.kinds[name] = &kind
	}
	return r
}

// Stats returns the counters of all the tasks' streams.
func (r *Runtime) Stats() (total stream.Stats) {
	for i := range r.streams {
		total.Add(&r.streams[i].Stats)
	}
	return total
}

func (r *Runtime) streamsOf(task addr.ID) *stream.Host {
	return &r.streams[wire.Bucket(task)%len(r.streams)]
}

// Close says that the agent has shut down. Work that is still off the loop stops its task when it comes
// back, and no longer calls the agent.
func (r *Runtime) Close() { r.closed = true }

// Create implements agent.Runtime.
func (r *Runtime) Create(now time.Time, port *agent.Port, kind, args []byte) (agent.Guest, error) {
	return r.count(r.create(now, port, string(kind), args))
}

func (r *Runtime) create(now time.Time, port port, name string, args []byte) (agent.Guest, error) {
	kind := r.kinds[name]
	if kind == nil || kind.New == nil {
		return nil, fmt.Errorf("this host cannot create tasks of kind %q", name)
	}
	g := &guest{runtime: r, port: port, now: now, kind: kind}
	if err := g.build(func(env *Env) (Task, error) { return kind.New(env, bytes.Clone(args)) }); err != nil {
		return nil, err
	}
	return g, nil
}

// Expect implements agent.Runtime.
func (r *Runtime) Expect(now time.Time, port *agent.Port, kind string) (agent.Guest, error) {
	return r.count(r.expect(now, port, kind))
}

func (r *Runtime) expect(now time.Time, port port, name string) (agent.Guest, error) {
	kind := r.kinds[name]
	if kind == nil || kind.Restore == nil && kind.RestoreFrom == nil {
		return nil, fmt.Errorf("this host cannot restore tasks of kind %q", name)
	}
	return &guest{runtime: r, port: port, now: now, kind: kind}, nil
}

// counted is a guest of which Config.Occupied knows.
type counted struct{ *guest }

func (r *Runtime) count(g agent.Guest, err error) (agent.Guest, error) {
	if err != nil || r.cfg.Occupied == nil {
		return g, err
	}
	r.Occupy(true)
	return counted{g.(*guest)}, nil
}

// Occupy counts something that would cost a task if this process ended, or its end.
func (r *Runtime) Occupy(begins bool) {
	was := r.guests > 0
	if begins {
		r.guests++
	} else {
		r.guests--
	}
	if is := r.guests > 0; is != was && r.cfg.Occupied != nil {
		r.cfg.Occupied(is)
	}
}

func (c counted) Stop(now time.Time, why agent.StopReason) {
	if c.phase == stopped {
		return
	}
	c.guest.Stop(now, why)
	c.runtime.Occupy(false)
}

func (r *Runtime) offload(now time.Time, inline bool, work func(), done func(time.Time)) {
	if inline || r.cfg.Offload == nil {
		work()
		done(now)
		return
	}
	r.cfg.Offload(work, done)
}

func (r *Runtime) enter(f func(time.Time)) (ran bool) {
	r.cfg.Enter(func(now time.Time) {
		ran = true
		f(now)
	})
	return ran
}

// build makes the guest's task with a Kind's New or Restore.
func (g *guest) build(from func(*Env) (Task, error)) error {
	return protect(func() error {
		task, err := from((*Env)(g))
		if err == nil && task == nil {
			return errors.New("the kind returned no task")
		} else if err == nil {
			g.task = task
		}
		return err
	})
}
