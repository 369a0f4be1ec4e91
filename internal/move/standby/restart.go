//go:build amd64

package standby

import "golang.org/x/sys/unix"

// A kernel may mark an address space by the real user who made it, in a flag that no call can change. An entrypoint that gives up
// root and then runs its server, as gosu does, leaves such a mark. So a standby whose flags differ runs its program once more, as
// the source's user.

// A memoryOrigin is what that takes.
type memoryOrigin struct{ OtherFlags, User uint64 }

// origin follows open.
func (s *Source) origin() memoryOrigin {
	return memoryOrigin{s.process.otherMemoryFlags(s.engine), s.relative.kin.Credentials.IDs.User}
}

// start is empty for a process that has just run a program. It leaves any difference that remains for processKind to refuse.
func (t *Standby) start(program string, source sourceVDSO, origin memoryOrigin) error {
	if err := t.empty(source); err != nil {
		return err
	}
	record, err := readOne[processRecord](t.engine.process, t.pid)
	if err != nil || record.otherMemoryFlags(t.engine) == origin.OtherFlags {
		return err
	}
	kin, err := readOne[kinRecord](t.engine.kin, t.pid)
	own := kin.Credentials.IDs
	if err != nil || own.User == origin.User || own.Effective&(1<<unix.CAP_SETUID) == 0 {
		return err
	}
	const unchanged = 1<<32 - 1
	if _, err := t.stub.call(t.pid, unix.SYS_SETRESUID, origin.User, unchanged, unchanged); err != nil {
		return err
	}
	if err := t.stub.exec(t.pid, program); err != nil {
		return err
	}
	t.closeMemory()
	if err := t.empty(source); err != nil {
		return err
	}
	_, err = t.stub.call(t.pid, unix.SYS_SETRESUID, own.User, unchanged, unchanged)
	return err
}

// exec has a thread run a program, which stops before its first instruction as the end of a list would.
func (s *stub) exec(tid int, program string) error {
	path := s.place([]byte(program))
	s.add(unix.SYS_EXECVE, path, s.placeWords(path, 0), 0)
	return s.run(tid)
}
