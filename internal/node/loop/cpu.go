package loop

import "time"

// awayOver is how much working time a cpuMeter remembers.
const awayOver = 20 * time.Millisecond

// cpuMeter measures how much of its working time a worker spends waiting for a core.
type cpuMeter struct {
	away float64       // that share, lately
	lost time.Duration // that time, since its user last cleared this

	on       bool
	began    time.Time
	beganCPU time.Duration
}

func (m *cpuMeter) start(now time.Time) { m.on, m.began, m.beganCPU = true, now, threadTime() }

func (m *cpuMeter) stop(now time.Time) {
	if !m.on {
		return
	}
	wall, used := now.Sub(m.began), threadTime()-m.beganCPU
	m.on = false
	// A goroutine that waited for a lock may have changed threads, and then the difference means nothing.
	if used > 0 && used < wall+wall/8 {
		lost := max(wall-used, 0)
		m.lost += lost
		m.away += (float64(lost)/float64(wall) - m.away) * min(1, float64(wall)/float64(awayOver))
	}
}
