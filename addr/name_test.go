package addr

import (
	"net/netip"
	"strings"
	"testing"
)

func TestParseName(t *testing.T) {
	for text, want := range map[string]string{
		"web": "web", "Web-1": "web-1", "DB.prod": "db.prod", "1.a": "1.a", "beef": "beef", "0xg": "0xg",
		"web.perch.internal": "web", "web.Perch.Internal.": "web",
		"": "", "web.": "", ".web": "", "a..b": "", "-a": "", "a-": "", "a_b": "", "a b": "", "\u212a": "", "<b>": "", "a\x00": "",
		"42": "", "10.0.0.1": "", "0x7f": "", "a.1": "", "fd70:6572:6368::1": "", Zone: "", "a." + Zone + "." + Zone: "",
		strings.Repeat("a", 64): "", strings.Repeat("a.", MaxLabels) + "a": "", strings.Repeat(strings.Repeat("a", 50)+".", 4) + "a": "",
	} {
		if got, err := ParseName(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q reads as %q (%v), want %q", text, got, err, want)
		}
	}
}

func FuzzParseTask(f *testing.F) {
	f.Add("Web.perch.internal.")
	f.Add("fd70:6572:6368::2a")
	f.Fuzz(func(t *testing.T, text string) {
		id, name, err := ParseTask(text)
		if err != nil {
			return
		}
		again, _ := ParseName(name)
		if _, notAddress := netip.ParseAddr(name); (id == 0) == (name == "") || again != name || notAddress == nil {
			t.Fatalf("%q reads as %v and %q", text, id, name)
		}
	})
}

func TestNamesThatDNSReadsAsOthersAreReserved(t *testing.T) {
	for name, reserved := range map[string]bool{
		"web.ipv4": true, "web.ipv4@acme": true, "db.acme.tenant": true, "ipv4": false, "ipv4.web": false, "web.tenant": false, "web@tenant": false,
	} {
		if err := CheckUnreserved(name); (err != nil) != reserved || CheckName(name) != nil {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
