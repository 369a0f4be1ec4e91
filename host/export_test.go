package host

// RepeatRequest has the store refuse the request for a listener's task, which has started.
func (l *Listener) RepeatRequest() error {
	_, err := l.obtain(l.ID())
	return err
}
