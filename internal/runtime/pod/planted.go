package pod

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
)

const plantedName = "planted"

// NotePlanted records the volumes that a twin has its own version of. Each comes with the name of the directory that has
// the pod's version until the pod has arrived, or with none.
func (s Sandboxes) NotePlanted(sandbox string, byVolume map[string]string) error {
	text, err := json.Marshal(byVolume)
	if err != nil {
		return err
	}
	return os.WriteFile(s.path(sandbox, plantedName), text, 0o600)
}

// Planted returns what NotePlanted has recorded, or nothing.
func (s Sandboxes) Planted(sandbox string) (byVolume map[string]string, _ error) {
	text, err := os.ReadFile(s.path(sandbox, plantedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &byVolume)
	return byVolume, err
}

// ForgetPlanted undoes NotePlanted.
func (s Sandboxes) ForgetPlanted(sandbox string) error {
	return os.RemoveAll(s.path(sandbox, plantedName))
}
