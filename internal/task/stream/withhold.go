package stream

// A withholding keeps from a task the messages that another copy of it may yet be given.
type withholding struct {
	streams []*Stream
	endings []func() // that came meanwhile, and must follow those messages
}

// Withhold stops deliveries on each stream that has unread data, until Disclose. It reports whether there is any.
func (e *Endpoint) Withhold() bool {
	var unread []*Stream
	for s := range e.Streams() {
		if s.flight != nil && s.flight.unread > 0 {
			s.state |= withheld
			unread = append(unread, s)
		}
	}
	if unread != nil {
		e.withholding = &withholding{streams: unread}
	}
	return unread != nil
}

// Disclose undoes Withhold.
func (e *Endpoint) Disclose() {
	w := e.withholding
	e.withholding = nil
	for _, s := range w.streams {
		if s.state &^= withheld | ending; !s.is(dead) {
			s.touch()
		}
	}
	for _, end := range w.endings {
		end()
	}
}

// endLater puts a withheld stream's failure off until Disclose.
func (s *Stream) endLater(end func()) {
	if s.is(ending) {
		return
	}
	s.state |= ending
	w := s.ep.withholding
	w.endings = append(w.endings, func() {
		if s.usable() {
			end()
		}
	})
}
