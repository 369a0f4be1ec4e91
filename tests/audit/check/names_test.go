package check

import (
	"slices"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

func result(report Report, promise string) *Result {
	return &report.Results[slices.IndexFunc(report.Results, func(r Result) bool { return strings.Contains(r.Promise, promise) })]
}

// named creates task 1 as "db", and has task 2 take that name at 15 s. One lookup is made without a majority.
func named(es events) events {
	for i := range es {
		e := &es[i]
		if e.Change.Version == 4 {
			e.Name = "db"
		}
		if e.Call.Request == "c1" {
			e.Call.Name = "db"
		}
		if e.Change.Version == 8 {
			e.Change.Version++
		}
		if e.Call.Result.Version == 8 {
			e.Call.Result.Version++
		}
	}
	for kind, at := range map[record.Kind]int64{record.Watched: 15_000, record.Replayed: 34_000} {
		i := slices.IndexFunc(es, func(e record.Event) bool { return e.Kind == kind && e.Change.Version == 9 })
		es = slices.Insert(es, i, record.Event{Kind: kind, At: ms(at), Name: "db", Change: record.Change{Type: client.EventTaskNamed, Mapping: mapping(2, 0, 8, 0)}})
	}
	return append(es, called(14_990, 15_000, record.Call{Op: record.Rename, Task: 2, Name: "db", Outcome: client.Committed}),
		record.Event{Kind: record.LookedUp, Name: "db", Start: ms(21_000), At: ms(21_250)})
}

func answer(at int64, name string, task addr.ID) edit {
	return add(record.Event{Kind: record.Answered, Start: ms(at), At: ms(at + 1), Name: name, Peer: task})
}

func TestAnswers(t *testing.T) {
	for _, c := range []struct {
		name string
		want Verdict
		edit edit
	}{
		{"its holder", Held, answer(5_000, "db", 1)},
		{"its next holder", Held, answer(16_000, "db", 2)},
		{"its holder of a second ago", Held, answer(16_000, "db", 1)},
		{"its holder of 3 s ago", Broken, answer(18_000, "db", 1)},
		{"its holder to come", Broken, answer(1_000, "db", 2)},
		{"another task", Broken, answer(5_000, "db", 3)},
		{"no such name", Held, answer(5_000, "web", 0)},
		{"no such name, of one that is held", Broken, answer(5_000, "db", 0)},
		{"no such name, as it is taken over", Broken, answer(15_000, "db", 0)},
		{"a task has no name", Held, answer(18_000, "", 1)},
		{"a task has no name, and it has one", Broken, answer(18_000, "", 2)},
		{"a name that nobody asked for", Broken, change(record.Called, 7, func(e *record.Event) { e.Call.Outcome = client.Refused })},
		{"a name that was confirmed and is gone", Broken, add(called(100, 110, record.Call{Op: record.Rename, Task: 1, Name: "web", Outcome: client.Committed}))},
	} {
		if report := judge(named, c.edit); report.Verdict != c.want || result(report, "DNS never").Verdict() != c.want {
			t.Errorf("%s: want %v:%v", c.name, c.want, report)
		}
	}
}

var unanswered = change(record.LookedUp, 0, func(e *record.Event) { e.What = record.Unanswered })

var gateway = add(record.Event{Kind: record.Gateway, Mapping: record.Mapping{Locator: 'g'}})

// fromOutside has an outsider send task 2 a message at 12 s.
func fromOutside(got int64) edit {
	m := record.Message{From: record.FirstOutsider, To: 2, Epoch: 1, Stream: 9}
	return add(record.Event{Kind: record.Sent, Node: "outside", Task: m.From, Epoch: 1, Step: 1, At: ms(12_000), Message: m},
		record.Event{Kind: record.Got, Node: "c", Task: 2, Epoch: 1, Step: 6, Peer: m.From, At: ms(got), Message: m})
}

func TestAnOutsiderMayBackOffForAsLongAgain(t *testing.T) {
	for got, want := range map[int64]Verdict{19_900: Held, 20_100: Broken} {
		if report := judge(gateway, fromOutside(got), add(faulted(record.CutOff, "c", 12_000, 15_000))); result(report, "outside").Verdict() != want {
			t.Errorf("at %d ms, want %v:%v", got, want, report)
		}
	}
}
