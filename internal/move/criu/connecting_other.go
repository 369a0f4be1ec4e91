//go:build !amd64

package criu

// finishConnects needs the registers that a brake saves only on x86-64.
func finishConnects(Tree, Images) error { return nil }
