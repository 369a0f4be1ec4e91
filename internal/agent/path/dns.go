package path

import (
	"bytes"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const (
	// A question goes to the next router after dnsRetry, and then twice as long each time. The tries end in 0.6 s,
	// before a stub resolver would ask again.
	dnsRetry = 20 * time.Millisecond
	dnsTries = 5
	// A router that says this soon that it is behind leaves time to ask one more.
	quickFailure = time.Second

	// A task may ask 1,000 questions a second, and a lane's tasks together four times as many. The bursts also bound
	// the questions that are open.
	taskQuestionEvery, taskQuestionBurst = time.Millisecond, 200
	laneQuestionEvery, laneQuestionBurst = taskQuestionEvery / 4, 4 * taskQuestionBurst

	dnsHeader                 = 12
	serverFailure, noSuchName = 2, 3
)

// questions are those of a lane's tasks that no router has answered. They do not move with a task, which asks again.
type questions struct {
	open      map[uint64]*question // by ticket
	last      uint64
	allowance pace.Allowance
}

type question struct {
	wire.DNS
	asker       *slot
	answer      func(time.Time, []byte)
	rank, tries int
	doubtUntil  time.Time // zero once a router has failed
	timer       timer.Timer
}

// AskDNS implements handoff.Slot.
func (t *slot) AskDNS(now time.Time, query []byte, answer func(now time.Time, reply []byte)) {
	l, all := t.lane, &t.lane.questions
	switch {
	case t.state != running:
		t.drop(DropNotRunning)
		return
	case len(query) < dnsHeader || len(query) > wire.MaxDNS || query[2]&0x80 != 0: // the bit of a response
		t.drop(DropDNS)
		return
	case t.asking >= taskQuestionBurst || len(all.open) >= laneQuestionBurst:
		t.drop(DropDNS)
		return
	case t.gateway: // it asks for many tasks, and limits what outsiders cause
	case !t.asked.Has(now, taskQuestionEvery, taskQuestionBurst) || !all.allowance.Has(now, laneQuestionEvery, laneQuestionBurst):
		t.drop(DropDNS)
		return
	}
	t.asked.Take(now, taskQuestionEvery, taskQuestionBurst)
	all.allowance.Take(now, laneQuestionEvery, laneQuestionBurst)
	// Tickets follow the clock, so a replayed answer to an earlier process fits none.
	all.last = max(all.last+1, uint64(now.UnixNano()))
	q := &question{DNS: wire.DNS{Task: t.mapping.ID, Ticket: all.last, Message: bytes.Clone(query), Tenant: t.tenantName}, asker: t, answer: answer}
	q.rank, q.timer.Fire = l.path.routes.Routers.First(now), q.ask
	q.doubtUntil = now.Add(quickFailure)
	if all.open == nil {
		all.open = make(map[uint64]*question)
	}
	all.open[q.Ticket] = q
	t.asking++
	q.ask(now)
}

func (q *question) ask(now time.Time) {
	l := q.asker.lane
	router := l.path.routes.Routers.At(q.rank + q.tries)
	if q.tries == dnsTries || router == 0 {
		q.fail(now, serverFailure)
		return
	}
	l.Send(router, &q.DNS)
	l.timers.Set(&q.timer, now.Add(dnsRetry<<q.tries))
	q.tries++
}

// askAnother begins the tries anew, not with the router that failed unless it is the only one.
func (q *question) askAnother(now time.Time, failed addr.Locator) {
	if q.asker.lane.path.routes.Routers.At(q.rank) == failed {
		q.rank++
	}
	q.tries, q.doubtUntil = 0, time.Time{}
	q.ask(now)
}

// saysBehind tells a router's own failure from its upstream's, which another router would only repeat.
func saysBehind(reply []byte) bool {
	const authoritative = 0x04
	return len(reply) >= dnsHeader && reply[2]&authoritative != 0 && reply[3]&0xf == serverFailure
}

func (q *question) fail(now time.Time, code byte) {
	const response, recursionAvailable = 0x80, 0x80
	q.Message[2], q.Message[3] = q.Message[2]|response, recursionAvailable|code
	q.end(now, q.Message)
}

func (q *question) end(now time.Time, reply []byte) {
	t := q.asker
	t.lane.timers.Stop(&q.timer)
	delete(t.lane.questions.open, q.Ticket)
	if t.asking--; t.state == running {
		q.answer(now, reply)
	}
}

func (p *Path) receiveDNS(now time.Time, from addr.Locator, m *wire.DNS) {
	l := p.laneOf(m.Task)
	q := l.questions.open[m.Ticket]
	if q == nil || q.Task != m.Task || !m.Reply || len(m.Message) > wire.MaxDNS {
		return
	}
	if q.tries > 1 {
		p.routes.Routers.Prefer(now, from)
	}
	switch {
	case !q.asker.reaches(wire.TenantOf(m.Tenant)):
		q.fail(now, noSuchName)
	case saysBehind(m.Message) && now.Before(q.doubtUntil):
		q.askAnother(now, from)
	case len(m.Message) > 0:
		q.end(now, m.Message)
	case q.tries < dnsTries:
		q.tries = dnsTries
		l.timers.Set(&q.timer, now.Add(wire.DNSPatience))
	}
}
