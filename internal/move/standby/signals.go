//go:build amd64

package standby

import (
	"cmp"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

const signalSetSize = 8

// handlerKind carries the actions for signals.
type handlerKind struct{}

// A signalAction is the kernel's struct sigaction. The zero value is the default action.
type signalAction = [4]uint64

func (handlerKind) send(s *Source) error {
	if s.process.Handlers[unix.SIGTRAP-1][0] == trace.Ignore {
		return refuse("it ignores SIGTRAP, with which the stub ends")
	}
	return s.put(&s.process.Handlers)
}

func (handlerKind) receive(t *Standby) error {
	wanted := new([64]signalAction)
	if err := t.get(wanted); err != nil {
		return err
	}
	for i := range wanted {
		signal := unix.Signal(i + 1)
		if signal != unix.SIGKILL && signal != unix.SIGSTOP && (t.handlers == nil || t.handlers[i] != wanted[i]) {
			t.stub.add(unix.SYS_RT_SIGACTION, uint64(signal), t.stub.place(bytesOf(&wanted[i])), 0, signalSetSize)
		}
	}
	t.handlers = wanted
	return t.stub.run(t.pid)
}

// signalKind carries the signals that wait, in their order and with their details.
type signalKind struct{}

// A signalQueue is a thread's, or with no thread the process's.
type signalQueue struct {
	Thread  int
	Signals []trace.SignalInfo
}

func (signalKind) send(s *Source) error {
	var queues []signalQueue
	if !s.frozen { // Gob takes long over a type that is new to it.
		return s.put(queues)
	}
	read := func(tid, ownID int, pending uint64) error {
		if pending == 0 {
			return nil
		}
		signals, err := trace.Thread(tid).Queued(ownID == 0)
		if err != nil {
			return err
		}
		for _, info := range signals {
			if signal := info.Signal(); signal == unix.SIGTRAP || signal == unix.SIGSTOP || signal == unix.SIGKILL {
				return refuse("the signal %q waits, and the standby cannot block it", signal)
			}
			pending &^= 1 << (info.Signal() - 1)
		}
		if pending != 0 {
			return refuse("the signals %#x wait without their details", pending)
		}
		queues = append(queues, signalQueue{ownID, signals})
		return nil
	}
	if err := read(s.pid, 0, s.process.Pending); err != nil {
		return err
	}
	for _, th := range s.threads.all {
		if err := read(th.tid, th.ID, th.pending); err != nil {
			return err
		}
	}
	return s.put(queues)
}

// receive has each thread queue its own, since no other may say that a signal came from the kernel.
func (signalKind) receive(t *Standby) error {
	var queues []signalQueue
	if err := t.get(&queues); err != nil {
		return err
	}
	for _, q := range queues {
		th := t.threads[cmp.Or(q.Thread, t.ownPID)]
		if err := th.recall(); err != nil {
			return err
		}
		cursor := queueCursor{tid: th.tid, isShared: q.Thread == 0}
		for _, info := range q.Signals {
			if id, isTimers := timerOf(info); isTimers {
				if err := cursor.fire(t, id); err != nil {
					return err
				}
				continue
			}
			details := t.stub.place(bytesOf(&info))
			if q.Thread == 0 {
				t.stub.add(unix.SYS_RT_SIGQUEUEINFO, uint64(t.ownPID), uint64(info.Signal()), details)
				continue
			}
			t.stub.add(unix.SYS_RT_TGSIGQUEUEINFO, uint64(t.ownPID), uint64(q.Thread), uint64(info.Signal()), details)
		}
		if err := t.stub.run(th.tid); err != nil {
			return err
		}
	}
	return nil
}
