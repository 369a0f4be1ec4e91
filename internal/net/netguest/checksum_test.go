package netguest

import (
	"bytes"
	"slices"
	"testing"

	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/tcpstate"
)

func TestNoPartOfTheAgentsIsTakenWithAnotherBit(t *testing.T) {
	format := partFormat{hasChecksums: true}
	aliases := func() []byte { return ipv4.NewAliases(1).Tell(nil, new(int)) }
	for name, c := range map[string]struct {
		part []byte
		read func(g *guest, sealed []byte) error
	}{
		"peers": {tcpstate.Peers{}.Append(aliases()), func(g *guest, sealed []byte) error { return g.learnPeers(bytes.NewReader(sealed)) }},
		"connections": {new(tcpstate.State).Append(aliases()), func(g *guest, sealed []byte) error {
			_, err := g.readConnections(&chunkReader{from: bytes.NewReader(append(lastChunk(), sealed...))})
			return err
		}},
		"stalled connections": {new(tcpstate.State).Append(nil), func(g *guest, sealed []byte) error {
			_, err := g.parseStalled(sealed)
			return err
		}},
	} {
		for _, f := range []partFormat{{}, format} {
			if err := c.read(&guest{format: f, aliases: ipv4.NewAliases(1)}, f.seal(slices.Clone(c.part))); err != nil {
				t.Errorf("whole %s in %+v gave %v", name, f, err)
			}
		}
		sealed := format.seal(c.part)
		for bit := range 8 * len(sealed) {
			garbled := slices.Clone(sealed)
			garbled[bit/8] ^= 1 << (bit % 8)
			if c.read(&guest{format: format, aliases: ipv4.NewAliases(1)}, garbled) == nil {
				t.Errorf("%s were taken with bit %d changed", name, bit)
			}
		}
	}
}
