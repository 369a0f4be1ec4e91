package routes

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
)

func TestAHostTriesItsZonesRoutersAndOthersInTurn(t *testing.T) {
	all := []addr.Locator{1, 2, 3, 4, 5, 6}
	for self := range addr.Locator(50) {
		r := Routers{near: []addr.Locator{2, 5}}
		r.set(100+self, all)
		if first := slices.Sorted(slices.Values([]addr.Locator{r.At(0), r.At(2)})); !slices.Equal(first, r.near) || len(r.All()) != len(all) {
			t.Fatalf("host %d ranks them %v", self, r.All())
		}
	}
}
