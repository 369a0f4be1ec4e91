package criu

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/cpu"

	"perch.example/perch/mover"
)

// features lists what this machine's processors can do. A program picks its instructions by these as it starts, and
// would crash on a target that lacks one. CRIU compares only the registers.
func features() []string {
	all := []string{runtime.GOARCH}
	for _, family := range []any{cpu.X86, cpu.ARM64} {
		for field, value := range reflect.ValueOf(family).Fields() {
			if name, is := strings.CutPrefix(field.Name, "Has"); is && value.Bool() {
				all = append(all, name)
			}
		}
	}
	return all
}

// checkFeatures fails unless this machine has all of a source's.
func checkFeatures(theirs []string) error {
	// The last two say only that a copy is fast.
	ours := append(features(), "ERMS", "FSRM")
	if lacking := slices.DeleteFunc(theirs, func(name string) bool { return slices.Contains(ours, name) }); len(lacking) > 0 {
		return mover.Obstacle{
			Reason: fmt.Sprintf("the target's processors lack %.200s, which the task may be using", strings.Join(lacking, ", ")),
			Remedy: "choose another target, or stop it and start it there",
		}
	}
	return nil
}

// processor is the carrier that refuses such a target before the freeze.
type processor struct{}

func (processor) Name() string { return "processor" }

func (processor) SendAhead(_ context.Context, _ []Tree, to io.Writer) error {
	_, err := io.WriteString(to, strings.Join(features(), " "))
	return err
}

func (processor) ReceiveAhead(_ context.Context, _ []Tree, from io.Reader) error {
	theirs, err := io.ReadAll(io.LimitReader(from, pieceSize))
	if err != nil {
		return err
	}
	return checkFeatures(strings.Fields(string(theirs)))
}

func (processor) Send(context.Context, []Tree, io.Writer) error    { return nil }
func (processor) Receive(context.Context, []Tree, io.Reader) error { return nil }
func (processor) Keep() error                                      { return nil }
func (processor) Discard(mover.Fate) error                         { return nil }
