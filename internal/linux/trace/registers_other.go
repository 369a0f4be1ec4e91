//go:build !amd64

package trace

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Supported says that calls can be made in other processes on this processor.
const Supported = false

const unsupported = "trace: calls can be made only on x86-64"

func callIn(*unix.PtraceRegs) Call                   { panic(unsupported) }
func resultIn(*unix.PtraceRegs) uint64               { panic(unsupported) }
func withCall(unix.PtraceRegs, Call) unix.PtraceRegs { panic(unsupported) }
func rewound(unix.PtraceRegs) unix.PtraceRegs        { panic(unsupported) }

func (Thread) carryOnCall(time.Time) error { return nil }

func (Call) failsAtStop() bool { return false }

func (Thread) mayAwaitDisk() bool { return false }

// releaseSlow leaves them to the end of their tracer.
func releaseSlow(slow []Thread, _ time.Time, _ func(Call) bool) error {
	if len(slow) > 0 {
		return ErrSlow
	}
	return nil
}

// FinishTransfers finishes none but on x86-64.
func FinishTransfers([]int) (bool, error) { return false, nil }

// HasFinisher is never so.
func HasFinisher(int) (bool, error) { return false, nil }

// AddFinisher needs x86-64.
func AddFinisher(int) error { return ErrUnfit }

// MustRepeatWait knows of no such call.
func (Context) MustRepeatWait() bool { return false }

// WatchWaits has nothing to watch for.
func WatchWaits() (end func(), _ error) { return func() {}, nil }

// ThawWaits only calls thaw.
func ThawWaits(_ []int, _ *sync.WaitGroup, thaw func() error) error { return thaw() }

// OpenIn needs x86-64.
func OpenIn(int, uint64, uint64) (*os.File, error) { return nil, errors.ErrUnsupported }

// Visit needs x86-64.
func Visit(int, func(Guest) error) error { return ErrUnfit }

// VisitCopy needs x86-64.
func VisitCopy(int, func(Copy) error) error { return ErrUnfit }

// Impersonate needs x86-64.
func Impersonate(*os.File, int, func(Copy, int) error) error { return ErrUnfit }

// Batch needs x86-64.
func Batch(int, []Call) error { return errors.ErrUnsupported }

// InsertAll needs x86-64.
func (*Caller) InsertAll(uint64, []Call) error { return errors.ErrUnsupported }

// SaveThreads saves nothing but on x86-64.
func SaveThreads([]int) ([]Context, error) { return nil, nil }

// LeaveVDSO moves no thread but on x86-64.
func LeaveVDSO([]int, time.Time) error { return nil }

// RestoreThreads has nothing to restore.
func RestoreThreads([]Context) ([]int, error) { return nil, nil }

// RescueThreads has none to rescue.
func (*Saved) RescueThreads([]Context) ([]int, error) { return nil, nil }

// SaveAreas saves nothing.
func (*Saved) SaveAreas() error { return nil }

// Arm changes nothing.
func (*Saved) Arm(func(Action) error) error { return nil }

// Disarm has nothing to undo.
func (*Saved) Disarm(Action) error { return nil }

// Clean removes nothing.
func (*Saved) Clean([]int, bool, bool) error { return nil }

// IsArmed is never so.
func (*Saved) IsArmed() (bool, error) { return false, nil }

// VisitKeepingVectors needs x86-64.
func VisitKeepingVectors(int, func(Guest) error) error { return ErrUnfit }

// SetTrap needs x86-64.
func SetTrap(Guest, Action) error { return ErrUnfit }

// PermitTiles needs x86-64.
func PermitTiles(Guest) error { return ErrUnfit }

// MayUseTiles is false, since only x86-64 has them.
func MayUseTiles(Guest) bool { return false }

// UsesNewRegisters knows of none.
func (Context) UsesNewRegisters() bool { return false }

// TileData is a component that only x86-64 has.
const TileData = 0

// TouchTiles needs x86-64.
func TouchTiles(int) error { return ErrUnfit }

// VectorSum is zero, since no registers are saved.
func (Context) VectorSum() VectorSum { return VectorSum{} }

// VectorSums needs x86-64.
func VectorSums([]int) ([]VectorSum, error) { return nil, ErrUnfit }
