package containers

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"sync"

	ports "perch.example/perch/harness/bench/layout"
	worker "perch.example/perch/harness/bench/machine"
)

// These are all that a coordinator can ask of a site, in the order of a run. None takes a command, a path or a program.
var (
	opPrepare        = defineQuery("prepare", (*site).prepare)
	opBoot           = defineStep("boot", (*site).boot)
	opStartNodes     = defineStep("start nodes", (*site).startNodes)
	opInstallImages  = defineStep("install images", (*site).installImages)
	opFill           = defineQuery("fill", (*site).fill)
	opConnect        = defineStep("connect", (*site).connect)
	opSettle         = defineStep("settle", (*site).settle)
	opStartTraffic   = defineStep("start traffic", (*site).startTraffic)
	opReadHostsCPU   = defineQuery("read hosts' CPU", (*site).readHostsCPU)
	opReadTasksCPU   = defineQuery("read tasks' CPU", (*site).readTasksCPU)
	opWeigh          = defineQuery("weigh", (*site).weigh)
	opStartMeter     = defineStep("start meter", (*site).startMeter)
	opReadLinks      = defineQuery("read links", (*site).readLinks)
	opSwitchOff      = defineStep("switch off", (*site).switchOff)
	opStopMeter      = defineQuery("stop meter", (*site).stopMeter)
	opStopTraffic    = defineQuery("stop traffic", (*site).stopTraffic)
	opListContainers = defineQuery("list containers", (*site).listContainers)
	opCheck          = defineQuery("check", (*site).check)
)

// none is an empty argument or result.
type none = worker.None

// A part is a site as the coordinator sees it: either in this process, or on a worker.
type part struct {
	index  int
	local  *site
	remote *worker.Client
}

func (p part) close(ctx context.Context) error {
	if p.local != nil {
		return p.local.close()
	}
	return p.remote.CloseGuest(ctx)
}

// An operation is a method of site that takes an A and gives an R.
type operation[A, R any] struct {
	name string
	do   func(*site, context.Context, A) (R, error)
}

// on does the operation on a part.
func (o operation[A, R]) on(ctx context.Context, p part, argument A) (result R, err error) {
	if p.local != nil {
		return o.do(p.local, ctx, argument)
	}
	request := worker.Request{Operation: o.name}
	if request.Argument, err = encode(argument); err != nil {
		return result, err
	}
	reply, err := p.remote.AskGuest(ctx, request)
	if err != nil {
		return result, err
	}
	return decode[R](reply)
}

// onEach does the operation on all parts at once, each with its own argument, and returns their results in order.
func (o operation[A, R]) onEach(ctx context.Context, parts []part, argument func(part) A) ([]R, error) {
	results := make([]R, len(parts))
	err := each(ctx, -1, parts, func(ctx context.Context, p part) (err error) {
		results[p.index], err = o.on(ctx, p, argument(p))
		return err
	})
	return results, err
}

// onAll is onEach with one argument for all.
func (o operation[A, R]) onAll(ctx context.Context, parts []part, argument A) ([]R, error) {
	return o.onEach(ctx, parts, func(part) A { return argument })
}

// collect is onAll for an operation by which each site tells of its own nodes or containers.
func collect[A any, K comparable, V any](ctx context.Context, o operation[A, map[K]V], parts []part, argument A) (map[K]V, error) {
	shares, err := o.onAll(ctx, parts, argument)
	all := map[K]V{}
	for _, share := range shares {
		maps.Copy(all, share)
	}
	return all, err
}

// handlers has each operation in the form that a worker serves, by name.
var handlers = map[string]func(*site, context.Context, []byte) ([]byte, error){}

func defineQuery[A, R any](name string, do func(*site, context.Context, A) (R, error)) operation[A, R] {
	handlers[name] = func(s *site, ctx context.Context, encoded []byte) ([]byte, error) {
		argument, err := decode[A](encoded)
		if err != nil {
			return nil, err
		}
		result, err := do(s, ctx, argument)
		if err != nil {
			return nil, err
		}
		return encode(result)
	}
	return operation[A, R]{name, do}
}

func defineStep[A any](name string, do func(*site, context.Context, A) error) operation[A, none] {
	return defineQuery(name, func(s *site, ctx context.Context, argument A) (none, error) { return none{}, do(s, ctx, argument) })
}

func encode(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decode[T any](encoded []byte) (value T, err error) {
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
	return value, err
}

// A guest serves a worker's site to one coordinator.
type guest struct {
	site *site
	// serving is held for reading by each operation, so that Close can wait for them.
	serving   sync.RWMutex
	closeOnce sync.Once
}

// NewGuest returns what plays a worker's part in one run. It uses only the first of the worker's ports.
func NewGuest(offered ports.Ports, keep string) worker.Guest {
	s := newSite(keep)
	s.tunnel = offered.First
	return &guest{site: s}
}

func (g *guest) Serve(r worker.Request) ([]byte, error) {
	g.serving.RLock()
	defer g.serving.RUnlock()
	handler := handlers[r.Operation]
	switch prepared := g.site.prepared.Load(); {
	case handler == nil:
		return nil, fmt.Errorf("there is no operation %q; use the same build of perch on every machine", r.Operation)
	case g.site.ctx.Err() != nil:
		return nil, errors.New("the run has ended")
	case prepared == (r.Operation == opPrepare.name):
		return nil, fmt.Errorf("the operation %q is out of turn", r.Operation)
	}
	return handler(g.site, g.site.ctx, r.Argument)
}

func (g *guest) Close() (err error) {
	g.closeOnce.Do(func() {
		g.site.cancel()
		g.serving.Lock()
		defer g.serving.Unlock()
		err = g.site.close()
	})
	return err
}
