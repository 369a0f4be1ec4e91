//go:build amd64

package standby

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var updateManual = flag.Bool("update", false, "rewrite the table of descriptors in docs/reference/engines.md")

func TestTheManualListsEveryTypeOfFile(t *testing.T) {
	const page, heading = "../../../docs/reference/engines.md", "| Descriptor | It is left to CRIU if |\n|---|---|\n"
	var rows strings.Builder
	for _, each := range fileTypes {
		fmt.Fprintf(&rows, "| %s | %s |\n", each.name, cmp.Or(each.unless, "Never."))
	}
	text := string(must(os.ReadFile(page)))
	before, rest, _ := strings.Cut(text, heading)
	_, after, _ := strings.Cut(rest, "\n\n")
	wanted := before + heading + rows.String() + "\n" + after
	if *updateManual {
		check(os.WriteFile(page, []byte(wanted), 0))
	} else if text != wanted {
		t.Error("docs/reference/engines.md differs from fileTypes; run `go test ./internal/move/standby -run Manual -update`")
	}
}

func TestATargetRefusesKindsThatAreNotItsOwn(t *testing.T) {
	needRoot(t)
	for reason, kinds := range map[string][]string{`the kind "new"`: append(kindNames(), "new"), "lacks some": kindNames()[1:]} {
		var stream bytes.Buffer
		tree := must(sharedEngine()).newSourceTree(os.Getpid(), &stream, SourceOptions{})
		check(tree.newSource(&relative{pid: os.Getpid()}, nil).putNow(preface{Format: format, Kinds: kinds}))
		_, err := must(sharedEngine()).Receive(&stream, TargetOptions{})
		if refusal, is := errors.AsType[*Refusal](err); !is || !strings.Contains(refusal.What, reason) {
			t.Errorf("the target gave %v, and no refusal with %q", err, reason)
		}
	}
}
