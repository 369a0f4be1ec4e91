package hidden

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

func TestSettingsAreDecoded(t *testing.T) {
	for _, c := range []struct {
		release string
		fact    int
		value   uint64
		want    Settings
	}{
		{"6.1.0", atomicFlags, 1 << 3, Settings{StoreBypass: unix.PR_SPEC_DISABLE}},
		{"6.1.0", atomicFlags, 1<<3 | 1<<4, Settings{StoreBypass: unix.PR_SPEC_FORCE_DISABLE}},
		{"6.1.0", atomicFlags, 1<<3 | 1<<7, Settings{StoreBypass: unix.PR_SPEC_DISABLE_NOEXEC}},
		{"6.1.0", atomicFlags, 1 << 5, Settings{IndirectBranch: unix.PR_SPEC_DISABLE}},
		{"6.1.0", atomicFlags, 1<<5 | 1<<6, Settings{IndirectBranch: unix.PR_SPEC_FORCE_DISABLE}},
		{"6.1.0", atomicFlags, 1, Settings{}}, // no_new_privs
		{"6.17.9-arch1", threadFlags, 1 << 16, Settings{TrapsInstructions: true}},
		{"6.17.9-arch1", threadFlags, 1 << 10, Settings{L1DFlush: unix.PR_SPEC_ENABLE}},
		{"6.18.0", threadFlags, 1 << 16, Settings{}}, // which there is the store bypass's
		{"7.0.1", threadFlags, 1 << 21, Settings{TrapsInstructions: true}},
		{"7.0.1", threadFlags, 1 << 18, Settings{L1DFlush: unix.PR_SPEC_ENABLE}},
		{"6.12.1", memoryFlags, 1 << 23, Settings{}}, // which there is the huge zero page's
		{"6.18.0", memoryFlags, 1 << 23, Settings{HugePagesIfAdvised: true}},
		{"6.1.0", taskFlags, 1 << 19, Settings{}}, // which the kernel sets for a while by itself
		{"6.1.0", taskFlags, 1<<19 | 1<<20, Settings{FlushesIO: true}},
		{"6.1.0", executeOnlyKey, 0xffff, Settings{}},
		{"6.1.0", executeOnlyKey, 2, Settings{ExecuteOnlyKey: 2}},
	} {
		var r record
		r.Facts[c.fact] = c.value
		if got := r.settings(layoutOf(c.release)); got != c.want {
			t.Errorf("on %s, fact %d at %#x gives %+v", c.release, c.fact, c.value, got)
		}
	}
}

func TestAThreadsFrameFeaturesAreFound(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil || os.Geteuid() != 0 || runtime.GOARCH != "amd64" {
		t.Skip("that needs root, x86-64 and a kernel with BTF")
	}
	p, err := NewProbe(0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	all, err := p.Threads()
	if err != nil {
		t.Fatal(err)
	}
	features, err := all[os.Getpid()].FrameFeatures()
	const avx, avx512, tileData = 1 << 2, 1 << 7, 1 << 18
	if err != nil || features&avx != 0 != cpu.X86.HasAVX || features&avx512 != 0 != cpu.X86.HasAVX512F || features >= tileData {
		t.Errorf("the features are %#x: %v", features, err)
	}
}
