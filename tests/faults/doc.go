// Package faults plays faults on real processes. Each script in testdata must hold, unless tests/known/open.yaml names it.
// The .txt files list those that are quick and steady enough for every commit. They need root, and the build tag "faults".
package faults
