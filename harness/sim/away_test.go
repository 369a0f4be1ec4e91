package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

var sixRouters = shape{replicas: 3, routers: 6, hosts: 4, lanes: 2, diskTime: ms}

// dialWithoutRouters crashes every router, and then opens streams from a to tasks that it has never met.
func (s stage) dialWithoutRouters(streams int) (waiting []*flow) {
	dialers, listeners := s.startMany(s.a, streams), s.startMany(s.b, streams)
	s.crashRoutersBut(-1)
	for i, dialer := range dialers {
		f := s.newFlow(dialer, listeners[i].id)
		s.say(f)
		s.run(time.Second / time.Duration(streams))
		waiting = append(waiting, f)
	}
	s.run(2 * time.Second)
	return waiting
}

func (s stage) toAnyRouter(p *packet, _ wire.Message) bool {
	return slices.ContainsFunc(s.routers, func(r *routerNode) bool { return p.to == r.node })
}

func TestRoutersThatAreAwayDoNotMultiplyAHostsWork(t *testing.T) {
	const seconds = 5
	for _, streams := range []int{1, 20} {
		t.Run(fmt.Sprint(streams, " streams"), func(t *testing.T) {
			direct(t, sixRouters, func(s stage) {
				s.dialWithoutRouters(streams)
				routed := s.record(from(s.a), s.toAnyRouter, is[*wire.Data])
				questions := s.record(from(s.a), func(_ *packet, m wire.Message) bool {
					hello, ok := m.(*wire.Hello)
					return ok && hello.Verdict == 0
				})
				s.run(seconds * time.Second)
				most := (seconds + 1) * (streams + len(s.routers)) // each second, a packet of each stream and a sweep
				s.expect(len(routed.packets) <= most, "%d packets went to routers, want at most %d", len(routed.packets), most)
				s.expect(len(questions.packets) <= seconds+1, "the store was asked %d times in %d s", len(questions.packets), seconds)
				for _, r := range s.routers {
					r.start()
				}
			})
		})
	}
}

func TestWaitingStreamsFindWhicheverRouterComesBack(t *testing.T) {
	for _, streams := range []int{1, 3, 20} {
		for back := range sixRouters.routers {
			t.Run(fmt.Sprint(streams, " streams, router ", back), func(t *testing.T) {
				direct(t, sixRouters, func(s stage) {
					waiting := s.dialWithoutRouters(streams)
					s.untilSent(from(s.a), to(s.routers[back]), is[*wire.Data]) // the worst moment is just after a try
					s.run(5 * ms)
					s.routers[back].start()
					s.demand(1600*ms, "every echo", func() bool {
						return !slices.ContainsFunc(waiting, func(f *flow) bool { return f.echoed == 0 })
					})
				})
			})
		}
	}
}
