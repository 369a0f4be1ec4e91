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
