package supervisor

import (
	"slices"
	"testing"
)

func TestOnlyTheEntriesOfTheHostsNameAreTaken(t *testing.T) {
	const hosts = "127.0.0.1 localhost\n127.0.1.1\tweb-1.example WEB-1 # this host\n10.0.0.2 web-10\n# 10.0.0.3 web-1\n::1 web-1"
	if got := entriesOf("web-1", hosts); !slices.Equal(got, []string{"127.0.1.1 web-1.example WEB-1", "::1 web-1"}) {
		t.Errorf("they are %q", got)
	}
}

func TestOnlyAProgramsEntriesHaveItsHostsName(t *testing.T) {
	names := HostNames{Host: "web", Entries: []string{"127.0.1.1 web.example web"}}
	got := names.within("10.0.0.1 WEB # the old machine\n10.0.0.2 db # not web\n10.0.0.1 web www\n10.0.0.3 last")
	if want := "10.0.0.2 db # not web\n10.0.0.1 www\n10.0.0.3 last\n127.0.1.1 web.example web\n"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
