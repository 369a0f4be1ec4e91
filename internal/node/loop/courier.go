package loop

import (
	"sync/atomic"
	"time"

	"perch.example/perch/internal/wire"
)

// courierBoxes bounds how far a worker runs ahead of its courier.
const courierBoxes = 4

// A courier seals and sends for a worker whose load is one lane's, and so cannot be shared out. That is about half of
// the work for a busy task.
type courier struct {
	station
	busy atomic.Int64 // nanoseconds, since the worker last asked

	// These belong to the worker's goroutine.
	full, empty chan *wire.Outbox // full is nil unless the courier has a goroutine
	mean        float64           // its recent load
}

// hireCourier does nothing if the process has no core to spare. The caller holds the driver's lock.
func (w *worker) hireCourier() {
	if w.courier == nil {
		c := &courier{empty: make(chan *wire.Outbox, courierBoxes)}
		if c.init(w.loop, w.conn, *w.loop.keys.Load()) != nil {
			return
		}
		for range courierBoxes {
			c.empty <- new(wire.Outbox)
		}
		w.courier = c
	}
	if c := w.courier; spareCores.take() {
		w.mean = lightLoad // until it has been measured with the help
		c.full, c.mean = make(chan *wire.Outbox, courierBoxes), lightLoad
		go c.run(c.full)
	}
}

func (w *worker) hasCourier() bool { return w.courier != nil && w.courier.full != nil }

// dismissCourier returns once all that it was given has been sent, so that nothing overtakes that.
func (w *worker) dismissCourier() {
	if !w.hasCourier() {
		return
	}
	c := w.courier
	close(c.full)
	var boxes [courierBoxes]*wire.Outbox
	for i := range boxes {
		boxes[i] = <-c.empty
	}
	for _, box := range boxes {
		c.empty <- box
	}
	c.full = nil
	spareCores.release()
}

// dispatch sends what is in the worker's outbox, or has its courier do so.
func (w *worker) dispatch() {
	if !w.hasCourier() {
		began := time.Now()
		w.flush()
		w.sending += time.Since(began)
	} else if w.outbox.Size() > 0 {
		box := <-w.courier.empty
		*box, w.outbox = w.outbox, *box
		w.courier.full <- box
	}
}

func (c *courier) run(full <-chan *wire.Outbox) {
	for box := range full {
		began := time.Now()
		c.mu.Lock()
		c.send(box)
		c.mu.Unlock()
		c.busy.Add(int64(time.Since(began)))
		c.empty <- box
	}
}
