package agent

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
	"perch.example/perch/tests/known"
)

// A host cannot tell such a gateway from one that died before it sent the datagram on.
func TestADatagramLeavesOnceThoughItsGatewayFallsSilentBeforeItsEcho(t *testing.T) {
	r, heard := withGateways(t)
	silent, _ := heard("first")
	r.watch(func(from, _ addr.Locator, _ *wire.Data) bool { return from == silent })
	r.sendOutside(udp, "second")
	r.run(2 * time.Second)
	_, times := heard("second")
	if times == 0 {
		t.Fatal("the datagram never left")
	}
	var symptom error
	if times > 1 {
		symptom = fmt.Errorf("the datagram left %d times", times)
	}
	known.Fails(t, "gateway-repeats-a-datagram", symptom)
}
