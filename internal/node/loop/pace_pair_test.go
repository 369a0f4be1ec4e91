package loop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// exchanges plays two hosts' workers for four seconds, with clients on one that each wait for a server on the other.
// The workers take no time, so only rounds can slow the clients down.
func exchanges(seed uint64, clients int, think time.Duration, rounds bool) (done int) {
	const tick, link = 10 * time.Microsecond, 20 * time.Microsecond
	type packet struct {
		due    time.Duration
		device bool // it comes from the host's own task
	}
	var hosts [2]struct {
		pace
		queue []packet
		next  time.Duration
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range clients {
		hosts[0].queue = append(hosts[0].queue, packet{time.Duration(random.Int64N(int64(think))), true})
	}
	for now := time.Duration(0); now < 4*time.Second; now += tick {
		for i := range hosts {
			h, other := &hosts[i], &hosts[1-i]
			if now < h.next {
				continue
			}
			if !rounds {
				h.rounds.until = origin.Add(time.Hour)
			}
			did := tally{devices: true}
			var answers []packet
			h.queue = slices.DeleteFunc(h.queue, func(p packet) bool {
				if p.due > now {
					return false
				}
				if did.messages++; p.device {
					other.queue = append(other.queue, packet{now + link, false})
					done += i
				} else {
					answers = append(answers, packet{now + think/2 + time.Duration(random.Int64N(int64(think))), true})
				}
				return true
			})
			if h.queue = append(h.queue, answers...); did.messages > 0 {
				h.note(origin.Add(now), did)
			} else if h.next == 0 {
				continue // asleep
			}
			if h.next = h.rest(origin.Add(now)); h.next > 0 {
				h.next += now
			}
		}
	}
	return done
}

// Each host judges its rounds by the rate without them, which the other's rounds may already have lowered.
func TestTwoHostsDoNotHoldEachOtherInRounds(t *testing.T) {
	for _, clients := range []int{16, 64} {
		for _, think := range []time.Duration{100 * time.Microsecond, 300 * time.Microsecond, 600 * time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
			with, without := exchanges(1, clients, think, true), exchanges(1, clients, think, false)
			if share := float64(with) / float64(without); share < 0.8 {
				t.Errorf("%d clients of tasks that answer in %v keep %.0f%% of their rate", clients, think, 100*share)
			}
		}
	}
}
