package kernelstate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf/btf"
)

// otherKernels are those whose BTF is named in PERCH_TEST_BTF, in files called RELEASE.btf, separated by colons.
// They are taken to run Debian's security modules.
func otherKernels(t *testing.T) []kernel {
	var all []kernel
	for _, path := range filepath.SplitList(os.Getenv("PERCH_TEST_BTF")) {
		types, err := btf.LoadSpec(path)
		check(t, err)
		version, err := parseRelease(filepath.Base(path))
		check(t, err)
		modules := []securityModule{moduleLockdown, moduleCapability, moduleLandlock, moduleYama, moduleAppArmor, moduleTomoyo, moduleBPF}
		all = append(all, kernel{types: types, release: version, tick: 4 * time.Millisecond, securityModules: modules})
	}
	return all
}

// The log lists what would be compared, and the declarations that no kernel needed, for whoever adds a kernel.
func TestTablesResolve(t *testing.T) {
	reader(t)
	running, err := runningKernel()
	check(t, err)
	resolved := map[string]bool{}
	for _, k := range append(otherKernels(t), running) {
		c := newCompiler(k)
		c.resolved = resolved
		if _, err := newPlan(c); err != nil {
			t.Errorf("Linux %v: %v", k.release, err)
		}
		for _, l := range c.layouts {
			var names []string
			for _, f := range l.fields {
				if !strings.Contains(f.Name, "[") || strings.Contains(f.Name, "[0]") {
					names = append(names, f.Name)
				}
			}
			for _, g := range l.guards {
				names = append(names, "!"+g.name)
			}
			t.Logf("Linux %v compares in %s: %s", k.release, l.name, strings.Join(names, " "))
		}
	}
	for _, table := range tables() {
		for _, r := range table.rules {
			for member := range strings.FieldsSeq(r.members) {
				if !resolved[table.name+"."+member] {
					t.Logf("no kernel has %s.%s", table.name, member)
				}
			}
		}
	}
}

func TestEveryDeclarationHasOneReason(t *testing.T) {
	for _, table := range tables() {
		declared := map[string]bool{}
		for _, r := range table.rules {
			if len(strings.Fields(r.why)) < 3 {
				t.Errorf("%s: %q has no reason", table.name, r.members+r.name)
			}
			for member := range strings.FieldsSeq(r.members) {
				if declared[member] {
					t.Errorf("%s.%s is declared twice", table.name, member)
				}
				declared[member] = true
			}
		}
	}
	if len(Carried()) == 0 {
		t.Error("nothing is listed as carried")
	}
}
