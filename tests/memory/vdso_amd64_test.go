package memory

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"perch.example/perch/internal/linux/trace"
)

// In a time namespace the vDSO reads the host's clock, and adds the namespace's offset a few instructions later. A thread
// that moved in between would add one host's offset to another's clock.
func TestNoThreadMovesInTheMidstOfTheVDSO(t *testing.T) {
	r := newKeeper(t, "clock_readers")
	err := r.try(new(move), func(source, _ *instance) {
		first := source.processes()[0]
		var start, end uint64
		for line := range strings.Lines(source.read(first, "maps")) {
			if strings.HasSuffix(line, "[vdso]\n") {
				must(fmt.Sscanf(line, "%x-%x", &start, &end))
			}
		}
		for _, thread := range must(os.ReadDir(source.proc() + first + "/task")) {
			var call, stack, next int64
			if _, err := fmt.Sscan(source.read(first, "task/"+thread.Name()+"/syscall"), &call, &stack, &next); err != nil {
				t.Errorf("thread %s is not stopped: %v", thread.Name(), err)
			}
			if call < 0 && uint64(next) >= start && uint64(next) < end {
				t.Errorf("thread %s is %#x bytes into the vDSO", thread.Name(), uint64(next)-start)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}

// Such a thread would return into the vDSO with the source's reading.
func TestNoThreadMovesInAHandlerThatHasInterruptedTheVDSO(t *testing.T) {
	for _, habit := range []string{"handler_over_vdso", "handlers_over_vdso"} {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), trace.ErrInHandler.Error()) {
				t.Errorf("the move ended with %v", err)
			}
			r.expectKept()
		})
	}
}
