package kernelstate

// A pidReader turns a struct pid into the number that the process sees.
type pidReader struct {
	level, numbers, id, owner place
	each                      uint32 // the size of a struct upid, in bits
}

func newPIDReader(s scope) pidReader {
	pid, upid := s.of("pid"), s.of("upid")
	return pidReader{pid.member("level"), pid.member("numbers"), upid.member("nr"), upid.member("ns"), 8 * uint32(upid.size())}
}

func (r pidReader) atLevel(member place, level uint64) place {
	return place{r.numbers.Offset + uint32(level)*r.each + member.Offset, member.Width}
}

// size returns how many bytes a pid of the process's own namespace has.
func (r pidReader) size(w *walker) int { return int(r.atLevel(place{}, w.pidLevel+1).Offset / 8) }

func (r pidReader) namespace(w *walker, pid uint64) (address, level uint64) {
	const deepest = 32
	level = min(w.value(pid, r.level), deepest)
	return w.value(pid, r.atLevel(r.owner, level)), level
}

// number returns zero for a process outside the namespace, as the kernel does.
func (r pidReader) number(w *walker, pid uint64) uint64 {
	if w.value(pid, r.level) < w.pidLevel || w.value(pid, r.atLevel(r.owner, w.pidLevel)) != w.pidNamespace {
		return 0
	}
	return w.value(pid, r.atLevel(r.id, w.pidLevel))
}

// pidAt derives the number of the struct pid that a member points to. For an array, it takes an index.
func pidAt(member string, index uint32) derivation {
	return func(s scope) link {
		at, pids := place{s.member(member).Offset + 64*index, 64}, newPIDReader(s)
		return link{number: func(w *walker, o object) uint64 { return pids.number(w, at.in(o.raw)) }}
	}
}
