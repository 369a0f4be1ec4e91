package cli

import "testing"

// With no cluster named and none of `perch up`, a command uses the package's cluster, and so must look for the package's agent.
func TestAPackagedHostsCommandsFindItsAgent(t *testing.T) {
	for name, home := range map[string]string{"in a login": t.TempDir(), "in a unit of systemd": ""} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("HOME", home)
			for _, variable := range []string{"PERCH_CLUSTER", "PERCH_HOME", "XDG_STATE_HOME"} {
				t.Setenv(variable, "")
			}
			if got, want := new(app).usualNamespaceDir("kestrel"), "/run/perch/kestrel"; got != want {
				t.Errorf("it looks in %s, and not in %s", got, want)
			}
		})
	}
}
