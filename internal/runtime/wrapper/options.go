package wrapper

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/runc"
)

// A move gives a Podman container's shared volumes the option nocopy. That is Podman's own, but version 4 passes it on at each
// start, and a recent runc refuses a bind mount that has it.

func isNoCopy(option string) bool { return option == "nocopy" }

// dropNoCopy takes that option out of a configuration, and out of its bundle.
func dropNoCopy(config *specs.Spec, bundle string) error {
	if !slices.ContainsFunc(config.Mounts, func(m specs.Mount) bool { return slices.ContainsFunc(m.Options, isNoCopy) }) {
		return nil
	}
	path := filepath.Join(bundle, runc.ConfigName)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var whole map[string]json.RawMessage // which keeps fields that are newer than we are
	if err := json.Unmarshal(text, &whole); err != nil {
		return err
	}
	var mounts []map[string]json.RawMessage
	if err := json.Unmarshal(whole["mounts"], &mounts); err != nil {
		return err
	}
	for i := range mounts {
		config.Mounts[i].Options = slices.DeleteFunc(config.Mounts[i].Options, isNoCopy)
		if mounts[i]["options"], err = json.Marshal(config.Mounts[i].Options); err != nil {
			return err
		}
	}
	if whole["mounts"], err = json.Marshal(mounts); err != nil {
		return err
	}
	if text, err = json.Marshal(whole); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
