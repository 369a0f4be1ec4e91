//go:build !amd64

package standby

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/trace"
)

// This file lets callers build for other processors. Open fails there, so nothing else in it is ever called.

var errProcessor = errors.New("this host cannot use standbys: they need x86-64")

// These are described where they are implemented.
type (
	Engine        struct{}
	Company       struct{}
	SourceTree    struct{}
	StandbyTree   struct{}
	Identity      struct{ Program string }
	SourceOptions struct {
		Streams          [3]string
		Contained, Alone bool
		Company          *Company
		CarriesSegments  bool
		StreamsContents  bool
		BeforeRepair     func() error
		AwaitMemory      func() error
		Parking          *trace.Parking
	}
	TargetOptions struct {
		Launch     func(Identity) (int, error)
		AwaitFiles func() error
		NoteNames  func([]string) (func(bool), error)
	}
)

func Open() (*Engine, error) { return nil, errProcessor }

func (*Engine) Check(int, SourceOptions) error { return errProcessor }
func (*Engine) LastingObstacles(int, func(kernelstate.Difference) bool) ([]kernelstate.Difference, error) {
	return nil, errProcessor
}
func (*Engine) NewSource(int, io.Writer, SourceOptions) (*SourceTree, error) {
	return nil, errProcessor
}
func (*Engine) Receive(io.Reader, TargetOptions) (*StandbyTree, error) { return nil, errProcessor }

func (*SourceTree) Round() (uint64, error)                                { return 0, errProcessor }
func (*SourceTree) Throttle(context.Context, *atomic.Int64) time.Duration { return 0 }
func (*SourceTree) Stop() error                                           { return errProcessor }
func (*SourceTree) Stopped() []int                                        { return nil }
func (*SourceTree) Segments() []int                                       { return nil }
func (*SourceTree) Thaw()                                                 {}
func (*SourceTree) Freeze() error                                         { return errProcessor }
func (*SourceTree) Close()                                                {}

func (*Company) Check() error { return errProcessor }

func (*StandbyTree) Subscribes() bool  { return false }
func (*StandbyTree) PIDs() map[int]int { return nil }
func (*StandbyTree) Release() error    { return errProcessor }
func (*StandbyTree) Discard() error    { return errProcessor }

func (Identity) ClockOffsets() (string, error) { return "", errProcessor }
func (*SourceTree) HasFileEvents() bool        { return false }
func (*SourceTree) AwaitsFileEvents() bool     { return false }
