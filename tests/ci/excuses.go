package main

import (
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// readExcuses returns a pattern for the tests that may skip on this machine.
func readExcuses(path string) (*regexp.Regexp, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	processors, err := proc.CPUInfo()
	if err != nil {
		return nil, err
	}
	return parseExcuses(string(text), processors[0].Flags)
}

// parseExcuses joins the lines' patterns. It leaves out those that are followed by a flag which the processor has.
func parseExcuses(text string, processorFlags []string) (*regexp.Regexp, error) {
	var patterns []string
	for line := range strings.Lines(text) {
		pattern, needs, _ := strings.Cut(strings.TrimSpace(line), " ")
		if !strings.HasPrefix(line, "#") && !slices.Contains(processorFlags, needs) {
			patterns = append(patterns, pattern)
		}
	}
	return regexp.Compile("^(" + strings.Join(patterns, "|") + ")$")
}
