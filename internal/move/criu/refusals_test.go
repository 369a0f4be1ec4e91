package criu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover"
)

type notingWorkload struct {
	Workload
	dir string
}

func (w notingWorkload) notePath(name string) string { return filepath.Join(w.dir, name) }

// failStandby plays a move that aborts, and reports whether it is to be begun again.
func failStandby(p *Pipeline, why error) bool {
	err := p.judgeSlowness(mover.Fallback(why))
	var t mover.Task
	if errors.Is(err, mover.ErrFallback) {
		t.Fallback = err.Error()
	}
	p.rememberRefusal(t)
	return t.Fallback != ""
}

func TestSlownessBarsNoStandbyAndIsNotRetriedForEver(t *testing.T) {
	p := &Pipeline{workload: notingWorkload{dir: t.TempDir()}, departures: departures{}}
	for try := range 2 * slowTries {
		if again := failStandby(p, fmt.Errorf("stop the task: %w", trace.ErrSlow)); again != (try < slowTries) {
			t.Errorf("whether try %d is made again: %v", try, again)
		}
		must(0, p.checkNotRefused())
	}
}

func TestRefusalsOfAStandbyAreForgotten(t *testing.T) {
	p := &Pipeline{workload: notingWorkload{dir: t.TempDir()}, departures: departures{}}
	for range 2 {
		for range standbyTries {
			must(0, p.checkNotRefused())
			failStandby(p, errors.New("it has an odd descriptor"))
		}
		if p.checkNotRefused() == nil {
			t.Fatal("CRIU does not take over")
		}
		past := time.Now().Add(-failureMemory - time.Second)
		must(0, os.Chtimes(p.workload.notePath(refusalNoteName), past, past))
	}
}
