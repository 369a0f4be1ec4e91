package actor

import (
	"context"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

func TestOnlyTheLogsAnswersAreAskedForAgain(t *testing.T) {
	for reason, want := range map[client.Reason]int{client.Conflict: 1, client.NoMajority: 0, client.Overloaded: 0, client.Interrupted: 0} {
		dir := t.TempDir()
		out, err := record.NewWriter(dir, "scheduler")
		if err != nil {
			t.Fatal(err)
		}
		s := &scheduler{out: out, asking: t.Context()}
		s.answers.Store(7)
		s.write(record.Call{Op: record.Rename}, func(context.Context, *record.Call) error {
			return &client.Error{Outcome: client.Refused, Reason: reason, RequestID: "r"}
		})
		if len(s.repeats) != want {
			t.Fatalf("a call refused as %q is repeated %d times, want %d", reason, len(s.repeats), want)
		}
		for _, repeat := range s.repeats {
			repeat()
			if tries, err := record.Read(dir); err != nil || len(tries) != 2 || tries[1].First != tries[0].Start {
				t.Errorf("a repeat must say when its first try began: %+v, %v", tries, err)
			}
		}
	}
}
