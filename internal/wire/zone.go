package wire

import (
	"fmt"
	"strings"
)

// TypeZone is the type of a Zone.
const TypeZone Type = 96

var _ = register[Zone]()

// Zone tells the leader which zone a host or a router is in. A node that has one sends it beside its answers to the
// leader's probes, so a store that has lost history learns it again.
type Zone struct {
	Age
	Name []byte
}

// Type implements Message.
func (*Zone) Type() Type { return TypeZone }

func (m *Zone) code(c *coder) { blob(c, &m.Name) }

// CheckZone accepts the name of a zone, or none.
func CheckZone(name string) error {
	const longest = 63
	odd := func(r rune) bool { return r <= ' ' || r > '~' }
	if len(name) > longest || strings.ContainsFunc(name, odd) {
		return fmt.Errorf("a zone's name has up to %d ASCII letters, digits and marks, and no space; %.80q will not do", longest, name)
	}
	return nil
}
