package state

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
)

// CheckNames rejects a name or rack that people would read as another. It is for the proposer, and passes
// those that m already has, which an earlier release may have taken. A nil m has none.
func (op *RegisterHost) CheckNames(m *Machine) error {
	var name, rack error
	if m == nil || m.byName[op.Name] == nil || m.byName[op.Name].Retired {
		name = checkPlain("a host name", op.Name)
	}
	if m == nil || m.racks[op.Rack] == nil {
		rack = checkPlain("a rack", op.Rack)
	}
	return cmp.Or(name, rack)
}

// checkPlain is for text that checkText has passed, in which the only white space is U+0020.
func checkPlain(what, s string) error {
	invisible := func(r rune) bool {
		return unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
	}
	switch {
	case strings.Join(strings.Fields(s), " ") != s:
		return fmt.Errorf("%s cannot begin or end with a space, or have two in a row, as %q does", what, s)
	case strings.ContainsFunc(s, invisible):
		return fmt.Errorf("%s cannot have an invisible character, as %+q does", what, s)
	}
	return nil
}
