//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/landlock"
	"perch.example/perch/internal/linux/peek"
)

// An Engine has what every move on a host shares. Opening one takes a few hundred milliseconds, so keep it. It is safe for
// concurrent use.
type Engine struct {
	process, threads, areas, files, oneFile, contexts *ebpf.Program
	kin, parents                                      *ebpf.Program
	probe                                             *hidden.Probe
	states                                            *kernelstate.Reader
	// level is the depth of the caller's PID namespace.
	level uint64
	// landlockWord is the word of a thread's security data that holds its Landlock domain, or -1.
	landlockWord int
	restarts     map[uint64]string
	// vectors is the layout of the vector registers, and vectorsSize that of the kernel's copy of them.
	vectors     *vectorLayout
	vectorsSize int
	// processors are those that the mover may use.
	processors []uint64
	// vdsoImage is that of a new process.
	vdsoImage []byte
	// sharedDevice is that of the files behind shared memory.
	sharedDevice uint64
	// tick is the length of a jiffy.
	tick time.Duration
}

// Open fails on a host that cannot use standbys.
func Open() (*Engine, error) {
	e := new(Engine)
	if err := e.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("this host cannot use standbys: %w", err), e.Close())
	}
	return e, nil
}

func (e *Engine) load() (err error) {
	own, _, err := readVDSO(os.Getpid())
	if err != nil {
		return err
	}
	e.vdsoImage = own.Image
	b := peek.NewBuilder()
	if e.process, err = loadIterator[processRecord](b, overThreads); err != nil {
		return err
	}
	if e.threads, err = loadIterator[threadRecord](b, overThreads); err != nil {
		return err
	}
	if e.kin, err = loadIterator[kinRecord](b, overThreads); err != nil {
		return err
	}
	if e.parents, err = loadIterator[parentRecord](b, overThreads); err != nil {
		return err
	}
	if e.areas, err = loadIterator[areaRecord](b, overAreas); err != nil {
		return err
	}
	if e.files, err = loadIterator[fileRecord](b, overFiles); err != nil {
		return err
	}
	if e.oneFile, err = loadFileReader(b); err != nil {
		return err
	}
	if e.tick, err = kernelstate.Tick(); err != nil {
		return err
	}
	if e.sharedDevice, err = readSharedDevice(); err != nil {
		return err
	}
	if e.vectors, err = readVectorLayout(); err != nil {
		return err
	}
	if e.contexts, e.vectorsSize, err = loadContexts(b); err != nil {
		return err
	}
	if e.probe, err = hidden.NewProbe(0); err != nil {
		return err
	}
	if e.states, err = kernelstate.Open(); err != nil {
		return err
	}
	if e.restarts, err = findRestartFunctions(); err != nil {
		return err
	}
	return spare.Thread(e.calibrate)
}

// calibrate finds the caller's level and processors, and Landlock's word. The kernel chooses that as it starts, so this thread enters a
// domain and sees which word changes.
func (e *Engine) calibrate() error {
	before, err := readOne[threadRecord](e.threads, unix.Gettid())
	if err != nil {
		return err
	}
	e.level, e.landlockWord = before.Level, -1
	if e.processors, err = widestAffinity(); err != nil {
		return err
	}
	if entered, err := landlock.EnterDomain(); !entered {
		return err
	}
	after, err := readOne[threadRecord](e.threads, unix.Gettid())
	if err != nil {
		return err
	}
	for word := range after.Security { // The first is taken, since later ones may be another object's.
		if after.Security[word] != before.Security[word] {
			e.landlockWord = word
			return nil
		}
	}
	return errors.New("a new Landlock domain changed nothing that can be seen")
}

// Close frees the engine, once its moves have ended.
func (e *Engine) Close() error {
	err := errors.Join(e.process.Close(), e.threads.Close(), e.areas.Close(), e.files.Close(), e.oneFile.Close(), e.contexts.Close())
	err = errors.Join(err, e.kin.Close(), e.parents.Close())
	if e.probe != nil {
		err = errors.Join(err, e.probe.Close())
	}
	if e.states != nil {
		err = errors.Join(err, e.states.Close())
	}
	return err
}

func readOne[T any](iterator *ebpf.Program, tid int) (record T, err error) {
	all, err := peek.OfThread[T](iterator, tid)
	if err != nil {
		return record, err
	}
	if len(all) != 1 {
		return record, fmt.Errorf("thread %d has ended", tid)
	}
	return all[0], nil
}

func procPath(pid int, format string, args ...any) string {
	return fmt.Sprintf("/proc/%d/", pid) + fmt.Sprintf(format, args...)
}

// closeDescriptor is for one through which nothing has been written that a close could lose.
func closeDescriptor(fd int) { _ = unix.Close(fd) }

// bytesOf shows a value that has no pointers.
func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
