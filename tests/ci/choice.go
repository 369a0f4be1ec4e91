package main

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// A choice is the patterns on the command line. An empty one chooses every step of CI.
type choice []string

// has reports whether a job is chosen.
func (c choice) has(name string) bool {
	return len(c) == 0 || slices.ContainsFunc(c, func(pattern string) bool { return chooses(pattern, name) })
}

// mayHave reports whether a job is chosen, or any whose name goes on from that one.
func (c choice) mayHave(name string) bool {
	return len(c) == 0 || slices.ContainsFunc(c, func(pattern string) bool { return agree(pattern, name) })
}

// checkAllFound keeps a misspelt name from passing for a test that passed.
func (c choice) checkAllFound(ran []string) error {
	for _, pattern := range c {
		if !slices.ContainsFunc(ran, func(name string) bool { return chooses(pattern, name) }) {
			return fmt.Errorf("no job that ran is named %q; %s lists the names, and some jobs need root", pattern, timesFile)
		}
	}
	return nil
}

func chooses(pattern, name string) bool {
	return strings.Count(pattern, ":") <= strings.Count(name, ":") && agree(pattern, name)
}

// agree compares as many parts as both the pattern and the name have. A wildcard also matches slashes.
func agree(pattern, name string) bool {
	flat := strings.NewReplacer("/", "\x00")
	patterns, parts := strings.Split(flat.Replace(pattern), ":"), strings.Split(flat.Replace(name), ":")
	for i := range min(len(patterns), len(parts)) {
		// A malformed pattern matches nothing, which checkAllFound reports.
		if matched, _ := path.Match(patterns[i], parts[i]); !matched {
			return false
		}
	}
	return true
}
