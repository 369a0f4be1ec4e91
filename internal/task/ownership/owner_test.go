package ownership

import (
	"slices"
	"testing"

	"perch.example/perch/addr"
)

func TestWithoutAnAgentEveryAddressThatHasTasksIsUsed(t *testing.T) {
	got := possibleAgents([]addr.Locator{1, 2, 3}, func(from addr.Locator) bool { return from == 2 })
	if want := []addr.Locator{0, 2}; !slices.Equal(got, want) {
		t.Errorf("it calls from %v, want %v", got, want)
	}
}
