package containers

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

// checkEngine refuses any but the product's engines, and none.
func checkEngine(e client.Engine) error {
	if e != "" && e != client.Standby && e != client.CRIU {
		return fmt.Errorf("%q is not an engine; want %s or %s", e, client.Standby, client.CRIU)
	}
	return nil
}

// enginePrefix returns the words that make a command's agent try an engine first.
func enginePrefix(e client.Engine) []string {
	if e == "" {
		return nil
	}
	return []string{"env", criu.EngineVariable + "=" + string(e)}
}

// writeEngines says how many moves each engine carried, and why the standby carried no more. Nodes of 0.6 name none.
func writeEngines(w io.Writer, moves []MoveCost) {
	engines, reasons := map[client.Engine]int{}, map[string]int{}
	for _, m := range moves {
		engines[m.Engine]++
		if m.NotStandby != "" {
			reasons[m.NotStandby]++
		}
	}
	if engines[""] == len(moves) {
		return
	}
	fmt.Fprintf(w, "engines   the standby carried %d, and CRIU %d\n", engines[client.Standby], engines[client.CRIU])
	for _, reason := range slices.Sorted(maps.Keys(reasons))[:min(len(reasons), maxExamples)] {
		fmt.Fprintf(w, "          %d not by the standby: %s\n", reasons[reason], reason)
	}
}
