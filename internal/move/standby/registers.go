//go:build amd64

package standby

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// An rseq is a thread's area for restartable sequences.
type rseq struct {
	Address   uint64 `kernel:"rseq.usrptr|rseq"`
	Size      uint64 `kernel:"rseq.len|rseq_len"`
	Signature uint64 `kernel:"rseq.sig|rseq_sig"`
}

// registerKind carries the threads' registers and masks of signals.
//
// It also registers their rseq areas, which must follow the last pages. The kernel writes a thread's processor there
// whenever the thread runs, so an earlier registration would spoil pages, or leave the source's processor in place.
type registerKind struct{}

type threadContext struct {
	ID      int
	Rseq    rseq
	Context trace.Context
}

// largestVectors is room for any processor's further registers.
const largestVectors = 64 << 10

func (registerKind) send(s *Source) error {
	if !s.frozen {
		return nil
	}
	room := make([]byte, largestVectors)
	contexts := make([]threadContext, len(s.threads))
	for i := range s.threads {
		r := &s.threads[i]
		c, err := trace.Thread(r.idAt(s.engine.level)).Context(room)
		if errors.Is(err, trace.ErrUnfit) {
			return refuse("%v", err)
		}
		if err != nil {
			return err
		}
		if c.NeedsRestartBlock() {
			if err := repeatWait(&c, s.engine.restarts[r.Restart]); err != nil {
				return err
			}
		}
		c.Vectors = bytes.Clone(trimZeros(c.Vectors))
		contexts[i] = threadContext{r.ownID(), r.Rseq, c}
	}
	return s.putNow(contexts)
}

// trimZeros drops most of the zeros at the end, which are most of the bytes on a processor with AMX.
func trimZeros(b []byte) []byte {
	var zeros [256]byte
	for bytes.HasSuffix(b, zeros[:]) {
		b = b[:len(b)-len(zeros)]
	}
	return b
}

// These are the kernel's functions that go on with an interrupted wait.
const futexRestart, pollRestart, sleepRestart = "futex_wait_restart", "do_restart_poll", "hrtimer_nanosleep_restart"

// repeatWait has a thread start its timed wait again, since the deadline stays in the source's kernel. A wait with a
// relative timeout so ends late. After an earlier stop only the kernel's function tells which call it was.
func repeatWait(c *trace.Context, function string) error {
	switch {
	case function == futexRestart:
		return c.RepeatAs(unix.SYS_FUTEX)
	case function == pollRestart:
		return c.RepeatAs(unix.SYS_POLL)
	case function == sleepRestart && c.Regs.Rdi < pageSize: // The first argument is a clock, and no address.
		return c.RepeatAs(unix.SYS_CLOCK_NANOSLEEP)
	case function == sleepRestart:
		return c.RepeatAs(unix.SYS_NANOSLEEP)
	}
	return refuse("a thread is in a timed wait of an unknown kind")
}

// findRestartFunctions returns their names by their addresses. If the kernel hides those, timed waits are refused.
func findRestartFunctions() (map[uint64]string, error) {
	symbols, err := os.Open("/proc/kallsyms")
	if err != nil {
		return nil, err
	}
	defer func() { _ = symbols.Close() }()
	wanted, found := []string{futexRestart, pollRestart, sleepRestart}, map[uint64]string{}
	lines := bufio.NewScanner(symbols)
	for len(found) < len(wanted) && lines.Scan() {
		fields := strings.Fields(lines.Text())
		if len(fields) != 3 || !slices.Contains(wanted, fields[2]) {
			continue
		}
		if address, err := strconv.ParseUint(fields[0], 16, 64); err == nil && address != 0 {
			found[address] = fields[2]
		}
	}
	return found, lines.Err()
}

func (registerKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	var contexts []threadContext
	if err := t.get(&contexts); err != nil {
		return err
	}
	if len(contexts) != len(t.tids) {
		return errors.New("the stream has registers for other threads than the standby has")
	}
	for i := range contexts {
		if r := contexts[i].Rseq; r.Address != 0 {
			t.stub.add(unix.SYS_RSEQ, r.Address, r.Size, 0, r.Signature)
		}
		if err := t.stub.start(t.tids[contexts[i].ID]); err != nil {
			return err
		}
	}
	if err := t.stub.finish(); err != nil {
		return err
	}
	if err := t.stub.remove(t.pid); err != nil {
		return err
	}
	room := make([]byte, largestVectors)
	own, err := trace.Thread(t.pid).Context(room)
	if err != nil {
		return err
	}
	for i := range contexts {
		c := contexts[i].Context
		if c.VectorsSize != own.VectorsSize || len(c.Vectors) > c.VectorsSize {
			return refuse("this host's processor has other registers")
		}
		clear(room[copy(room, c.Vectors):c.VectorsSize])
		c.Vectors = room[:c.VectorsSize]
		if err := trace.Thread(t.tids[contexts[i].ID]).SetContext(&c); err != nil {
			return err
		}
	}
	return nil
}
