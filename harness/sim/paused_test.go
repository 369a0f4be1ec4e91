package sim

import (
	"testing"
	"time"

	"perch.example/perch/internal/gotask/stream"
	"perch.example/perch/internal/store/state"
)

// The rule Acknowledged judges these runs.
func TestAPausedStreamOutlivesItsSender(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		directOnce(t, seed, small, func(s stage) {
			sender, reader := s.start(s.a), s.start(s.b)
			f := s.connect(sender, reader)
			atReader := func(act func(*stream.Stream)) {
				reader.owner.call(func(t *task) {
					for in := range t.env.Streams() {
						act(in)
					}
				})
			}
			atReader((*stream.Stream).Pause)
			f.paused = true
			for range 2 + s.rand.IntN(20) {
				if s.say(f); s.chance(0.1) {
					s.await(s.move(reader.id, pick(s.world, s.b, s.c), forever))
				}
				s.run(100 * ms)
			}
			s.expect(f.acked > 1 && *f.countAt(reader) == 1, "%d messages are acknowledged, and %d read", f.acked, *f.countAt(reader))
			if s.reimage(s.a); s.chance(0.5) {
				s.commits(s.ask(s.scheduler, &state.Delete{Tasks: []state.Ref{{ID: sender.id}}}, forever))
			} else if s.chance(0.5) {
				s.commits(s.restartTask(sender.id, s.d, forever))
			}
			atReader((*stream.Stream).Close)
			s.run(5 * time.Second)
			atReader(func(*stream.Stream) { s.fail(Progress, "%v has not heard that its sender has gone", reader) })
		})
	}
}
