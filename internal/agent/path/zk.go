package path

import (
	"os"

	"perch.example/perch/addr"
)

var kC = os.Getenv("KC") != ""

func (p *peer) far() *gauge {
	if !kC {
		return &p.gauge
	}
	return &p.slot.lane.path.fars[addr.Mix(0, uint64(p.id))%1024]
}
