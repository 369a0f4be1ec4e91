package host

import "errors"

// RepeatRequest has the store refuse the request for a listener's task, which has started.
func (l *Listener) RepeatRequest() error {
	_, err := l.obtain(l.ID())
	return err
}

// Fail ends a listener's task as its agent does on finding it dead, and waits until the agent has forgotten the listener.
func (l *Listener) Fail() {
	_ = l.do(func() { l.env.Fail(errors.New("crashed")) })
	<-l.ended
}

// Spill gives c messages past its pause, as a stream does whose peer has gone, and returns the bytes that it then holds.
func (c *Conn) Spill(messages [][]byte) (held int, err error) {
	err = c.listener.do(func() {
		for _, msg := range messages {
			c.arrived(msg)
		}
		c.update(func() { held = c.waiting })
	})
	return held, err
}
