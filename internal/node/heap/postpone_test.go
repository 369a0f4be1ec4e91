package heap

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

var garbage []byte

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestOnlyOneCollectionIsPostponed(t *testing.T) {
	const usual = 25
	if os.Getenv("GOGC") != "25" { // It needs a process that is not governed.
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "GOGC=25")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	runtime.GC()
	defer Postpone(64 << 20)()
	before := readMetric("/gc/cycles/total:gc-cycles")
	for range 16 {
		garbage = make([]byte, 1<<20)
	}
	if cycles := readMetric("/gc/cycles/total:gc-cycles") - before; cycles > 0 {
		t.Errorf("there were %d collections", cycles)
	}
	for readMetric("/gc/gogc:percent") != usual {
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
}
