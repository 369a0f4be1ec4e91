package pod

import (
	"errors"
	"os"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/runc"
)

func TestAnExecGetsTheEnvironmentThatItsContainerBeganWith(t *testing.T) {
	dir := t.TempDir()
	exec := dir + "/process.json"
	if err := errors.Join(
		runc.WriteConfig(dir, &specs.Spec{Process: &specs.Process{Env: []string{"NAME=twin", "SAME=1", "LATER=1"}}, Root: &specs.Root{}, Linux: &specs.Linux{}}),
		os.WriteFile(exec, []byte(`{"env": ["NAME=twin", "SAME=1", "LATER=1", "TERM=xterm"], "newer": 1}`), 0o600),
		Bundle(dir).SetEnvironment([]string{"NAME=first", "SAME=1"}), Bundle(dir).MendExec(exec),
	); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(exec); string(got) != `{"env":["NAME=first","SAME=1","TERM=xterm"],"newer":1}` {
		t.Errorf("the exec is %s: %v", got, err)
	}
}
