package aliases

import (
	"testing"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
)

// ask goes by way of the messages, and repeats as a gateway would.
func ask(t *testing.T, r *Registry, tasks *table.Table, e Entry) Entry {
	var query dns.Msg
	err := query.Unpack(e.Query())
	sought, ok := Sought(&query)
	if err != nil || !ok {
		t.Fatal(&query, err)
	}
	for range 3 {
		if found, sure := r.Find(tasks, sought); sure {
			reply, _ := found.Reply(&query).Pack()
			found, _ = ReadReply(reply)
			return found
		}
	}
	t.Fatalf("it cannot tell of %v", e)
	return e
}

func TestRoutersAgreeOnAnAliasThatNoOtherTaskEverHad(t *testing.T) {
	tasks := new(table.Table)
	tasks.Skip(1<<50, 1)
	var rivals [][2]addr.ID
	var early Registry
	for wanted := map[Number]addr.ID{}; len(rivals) < 3; {
		id := tasks.Last() + 1
		if err := tasks.Put(addr.Mapping{ID: id, Version: 2, Epoch: 1}); err != nil {
			t.Fatal(err)
		} else if elder := wanted[firstChoice(id)]; elder != 0 {
			rivals = append(rivals, [2]addr.ID{elder, id})
			ask(t, &early, tasks, Entry{Task: id})
		}
		wanted[firstChoice(id)] = id
	}
	for _, pair := range rivals {
		elder, younger := ask(t, &early, tasks, Entry{Task: pair[0]}), ask(t, &early, tasks, Entry{Task: pair[1]})
		if elder != (Entry{pair[0], firstChoice(pair[0])}) || younger.Task != pair[1] || younger.Alias == elder.Alias {
			t.Fatalf("they got %v and %v", elder, younger)
		} else if err := tasks.Delete(elder.Task, 3, 2); err != nil {
			t.Fatal(err)
		}
		var restarted Registry
		if found := ask(t, &restarted, tasks, Entry{Alias: younger.Alias}); found != younger {
			t.Errorf("%v became %v", younger, found)
		} else if found := ask(t, &restarted, tasks, Entry{Alias: elder.Alias}); found.Task != 0 {
			t.Errorf("a deleted task's alias passed to %v", found.Task)
		}
	}
	if _, sure := early.Find(tasks, Entry{Task: tasks.Last() + 1}); sure {
		t.Error("it is sure of a task that it has yet to hear of")
	}
}

func FuzzReadReply(f *testing.F) {
	reply, _ := Entry{1 << 50, 7}.Reply(new(dns.Msg).SetQuestion("0.7.alias.", dns.TypePTR)).Pack()
	f.Add(reply)
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, _ := ReadReply(b); e.Alias >= Count {
			t.Errorf("it read %v", e)
		}
	})
}
