package containers

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

// lastAnswers is how long they get after the traffic's end.
const lastAnswers = time.Minute

// traffic is a site's share of the load: its client hosts' streams, and its hosts' hogs.
type traffic struct {
	streams []*stream
	began   time.Time // the traffic's clock
	// stop ends the writes and the hogs. It is nil until they start.
	stop    context.CancelFunc
	playing errgroup.Group
	before  machineTime
}

// A trafficLog is what a site's traffic came to.
type trafficLog struct {
	Streams []streamLog
	// StolenS is the processor time that a hypervisor kept from the real machine.
	StolenS float64
}

func (t *traffic) now() time.Duration { return time.Since(t.began) }

// connect opens the streams of the site's client hosts. ids has the containers' addresses.
func (s *site) connect(ctx context.Context, ids map[int]addr.ID) error {
	// A new connection needs a lookup and a round trip, so a few at once fill the waits.
	const atOnce = 16
	var mu sync.Mutex
	return each(ctx, atOnce, s.containers, func(ctx context.Context, c *container) error {
		for i := range c.Group.Connections {
			from := s.machineOf(s.layout.clients[(c.Index+i)%len(s.layout.clients)])
			if from == nil {
				continue
			}
			conn, err := dialFrom(ctx, from.Inside("/run/netns/"+clientName), netip.AddrPortFrom(ids[c.Index].Addr(), port))
			if err != nil {
				return err
			}
			mu.Lock()
			s.traffic.streams = append(s.traffic.streams, &stream{c, conn, streamLog{Container: c.Index, Connection: i}})
			mu.Unlock()
		}
		return nil
	})
}

// startTraffic sets the traffic's clock to a time on this machine's, which may be still to come.
func (s *site) startTraffic(_ context.Context, at history.Time) error {
	t := &s.traffic
	if t.stop != nil {
		return errors.New("the traffic has started already")
	}
	t.began, t.before = at.Local(), readMachineTime()
	var ctx context.Context
	ctx, t.stop = context.WithDeadline(s.ctx, t.began.Add(s.plan.Duration))
	end := sync.OnceValue(t.now)
	context.AfterFunc(ctx, func() { end() })
	for _, stream := range t.streams {
		t.playing.Go(func() error {
			stream.play(ctx, t.began, end)
			return nil
		})
	}
	for i, e := range s.plan.Events {
		if e.Hog != nil {
			t.playing.Go(func() error { return s.playHog(ctx, i, e) })
		}
	}
	return nil
}

// stopTraffic returns once every write has been answered, or has had its time.
func (s *site) stopTraffic(ctx context.Context, _ none) (trafficLog, error) {
	t := &s.traffic
	if t.stop == nil {
		return trafficLog{}, errors.New("the traffic has not started")
	}
	t.stop()
	log := trafficLog{StolenS: readMachineTime().since(t.before).Stolen}
	answers, cancel := context.WithTimeout(ctx, lastAnswers)
	defer cancel()
	defer context.AfterFunc(answers, t.hangUp)()
	err := t.playing.Wait()
	for _, stream := range t.streams {
		log.Streams = append(log.Streams, stream.streamLog)
	}
	return log, errors.Join(err, ctx.Err())
}

func (t *traffic) hangUp() {
	for _, stream := range t.streams {
		_ = stream.conn.Close() // Some have failed, and are closed already.
	}
}

// abandon is for when the site's context has ended.
func (t *traffic) abandon() {
	t.hangUp()
	_ = t.playing.Wait() // stopTraffic reports a failure, if the run gets that far.
}
