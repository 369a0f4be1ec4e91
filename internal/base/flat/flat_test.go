package flat

import (
	"maps"
	"testing"

	"pgregory.net/rapid"
)

func TestAMapIsLikeGos(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var m Map[uint64, int]
		model := map[uint64]int{}
		keys := rapid.Uint64Range(0, rapid.Uint64Range(1, 100).Draw(t, "keys"))
		for i := range 300 {
			if k := keys.Draw(t, "key"); rapid.Bool().Draw(t, "add") {
				*m.Add(k) += i
				model[k] += i
			} else {
				m.Delete(k)
				delete(model, k)
			}
			for k := range uint64(101) {
				if want, there := model[k]; m.Get(k) != want || there != (m.Find(k) != nil) {
					t.Fatalf("key %d has %d, and should have %d", k, m.Get(k), want)
				}
			}
		}
		if got := maps.Collect(m.All()); !maps.Equal(got, model) || m.Len() != len(model) {
			t.Fatalf("it holds %d keys: %v, and should hold %v", m.Len(), got, model)
		}
	})
}
