package cli

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestStuckLogHoldsNobodyUpAndCountsWhatItLoses(t *testing.T) {
	reader, stuck := io.Pipe()
	q := newLogQueue(stuck)
	const lines = 2 * queuedLines
	for i := range lines {
		fmt.Fprintln(q, i)
	}
	go func() {
		q.flush()
		<-q.flushed
		stuck.Close()
	}()
	read := uint64(0)
	for scanner := bufio.NewScanner(reader); scanner.Scan(); {
		read++
	}
	if lost := q.lost.Load(); lost == 0 || read+lost != lines {
		t.Errorf("of %d lines, %d were read and %d counted as lost", lines, read, lost)
	}
}

func TestBrokenLogIsCounted(t *testing.T) {
	reader, broken := io.Pipe()
	reader.Close()
	q := newLogQueue(broken)
	fmt.Fprintln(q, "a line")
	q.flush()
	<-q.flushed
	if q.lost.Load() != 1 {
		t.Errorf("%d lines were lost", q.lost.Load())
	}
}
