// Package buglist reads the list of open bugs, and finds the fault scripts.
package buglist

import (
	"fmt"
	"os"
	"path/filepath"

	"perch.example/perch/internal/base/yamlfile"
)

// A List is the content of tests/known/open.yaml.
type List struct {
	Bugs []Bug `yaml:"bugs"`
}

// A Bug is open.
type Bug struct {
	Name    string   `yaml:"name"`
	Kind    string   `yaml:"kind"`
	Text    string   `yaml:"text"`
	Scripts []string `yaml:"scripts"`
	Stock   []string `yaml:"stock"` // files of tests/stock/open, which need stock hosts
	Tests   []Test   `yaml:"tests"`
}

// A Test is a Go test that shows a bug every time.
type Test struct {
	Package string `yaml:"package"`
	Name    string `yaml:"name"`
}

// Read returns the list of the checkout at root.
func Read(root string) (list List, err error) {
	path := filepath.Join(root, "tests/known/open.yaml")
	data, err := os.ReadFile(path)
	if err != nil {
		return List{}, err
	}
	if err := yamlfile.Decode(data, &list); err != nil {
		return List{}, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// Scripts returns the path of each script that gives a verdict, by its name.
func Scripts(root string) (map[string]string, error) {
	scripts := map[string]string{}
	for _, dir := range []string{"faults", "known"} {
		paths, err := filepath.Glob(filepath.Join(root, "tests", dir, "testdata/*"))
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			info, err := os.Lstat(path)
			if err != nil {
				return nil, err
			}
			if info.Mode().IsRegular() && info.Mode()&0o100 != 0 && filepath.Ext(path) == "" && info.Name() != "make-old-backups" {
				scripts[info.Name()] = path
			}
		}
	}
	return scripts, nil
}
