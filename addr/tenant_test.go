package addr

import (
	"strings"
	"testing"
)

func TestParseTenant(t *testing.T) {
	for _, text := range []string{"default", "acme", "a-1", "7", strings.Repeat("a", MaxTenant)} {
		if tenant, err := ParseTenant(text); err != nil || tenant.String() != text || tenant.Check() != nil {
			t.Errorf("%q reads as %q (%v)", text, tenant, err)
		}
	}
	for _, text := range []string{"", "Acme", "-a", "a-", "a.b", "a@b", "\u0161", "\xff", strings.Repeat("a", MaxTenant+1)} {
		if _, err := ParseTenant(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestNamesMayHaveATenant(t *testing.T) {
	for text, want := range map[string]string{
		"DB.prod@Acme": "db.prod@acme", "db@default": "db", "db@7": "db@7",
		"db@": "", "@acme": "", "db@a@b": "", "db@a.b": "", "42@acme": "", "db@default@default": "",
	} {
		if got, err := ParseName(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q reads as %q (%v), want %q", text, got, err, want)
		}
	}
}
