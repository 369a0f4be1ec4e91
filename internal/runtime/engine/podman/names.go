package podman

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// storeLists are the files in which Podman's store lists its containers. They are two levels above a container's bundle.
var storeLists = []string{"containers.json", "volatile-containers.json"}

// StoredNames returns the names of a note's containers. It reads them from Podman's store, which a rename writes last, since
// `podman inspect` would take longer than a freeze, and would wait for the lease of HoldCopies.
func StoredNames(n *transit.Note) (string, error) {
	record, err := wrapper.Find(n.Containers[0].Ref)
	if err != nil {
		return "", err
	}
	names := map[string][]string{}
	for _, list := range storeLists {
		path := filepath.Join(record.Bundle, "../..", list)
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // The store makes each for its first container of that kind.
			continue
		}
		if err != nil {
			return "", err
		}
		var stored []struct {
			ID    string
			Names []string
		}
		if err := json.Unmarshal(text, &stored); err != nil {
			return "", fmt.Errorf("read %s: %w", path, err)
		}
		for _, c := range stored {
			if slices.Contains(allIDs(n), c.ID) {
				names[c.ID] = c.Names
			}
		}
	}
	return fmt.Sprintf("%q", names), nil
}
