package store_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

func TestAnUnreadableEntryStopsTheReplicaAndIsNamed(t *testing.T) {
	batch := func(id string, op state.Op) []byte {
		return must(state.NewCommand(state.KeyOf(id), op)).AppendTo(state.NewBatch(time.Second))
	}
	create := func(id string) []byte { return batch(id, &state.Create{Groups: []state.Group{{Kind: "k", Count: 5}}}) }
	laterFormat := create("later")
	laterFormat[0]++
	for cause, later := range map[string][]byte{
		"has format":   laterFormat,
		"operation 63": append(create("later"), 63, 0, 0),
	} {
		t.Run(cause, func(t *testing.T) {
			dir := t.TempDir()
			check(t, replica.Init(replica.InitConfig{Members: []addr.Locator{loneAddress}, Data: vfs.Dir(filepath.Join(dir, "data"))}))
			r := openLone(t, dir)
			for _, entry := range [][]byte{batch("host", &state.RegisterHost{Name: "a", Locator: 2, Kinds: []string{"k"}}), create("before"), later, create("after")} {
				r.Propose(r.now, entry, nil)
			}
			for _, when := range []string{"as it commits", "after a restart"} {
				r.until(t, func() bool { return r.Err() != nil })
				text, tasks := r.Err().Error(), r.machine.Feed().Table().Len()
				if !strings.Contains(text, "log entry ") || !strings.Contains(text, cause) || tasks != 5 || r.State().Serving {
					t.Fatalf("%s, the replica has %d tasks, is %+v and says: %s", when, tasks, r.State(), text)
				}
				r.close(t)
				r = startLone(dir, 2)
			}
			r.close(t)
		})
	}
}
