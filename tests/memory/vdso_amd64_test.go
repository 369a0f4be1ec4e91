package memory

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"perch.example/perch/tests/known"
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

// The wrong reading itself takes hosts whose uptimes differ, so this shows only that such a thread is moved.
func TestNoThreadMovesInAHandlerThatHasInterruptedTheVDSO(t *testing.T) {
	r := newKeeper(t, "handler_over_vdso")
	var symptom error
	if r.tryMove(new(move)) == nil {
		symptom = errors.New("the thread has moved, and will return into the vDSO with the source's reading")
	}
	r.expectKept()
	known.Fails(t, "clock-read-under-a-handler", symptom)
}
