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
