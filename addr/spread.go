package addr

import (
	"fmt"
	"strings"
)

// CheckSpreadGroup accepts the name of a group of tasks that are to be kept apart, or "" for none.
func CheckSpreadGroup(name string) error {
	const longest, allowed = 128, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./"
	if len(name) > longest || strings.Trim(name, allowed) != "" {
		return fmt.Errorf("%.140q is not a spread group's name: use up to %d letters, digits and any of - _ . /", name, longest)
	}
	return nil
}
