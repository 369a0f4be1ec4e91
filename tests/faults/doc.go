// Package faults plays faults on real processes. Each script in testdata guards a bug that is fixed, and must hold.
// ci.txt lists those that are quick and steady enough for every commit. They need root, and the build tag "faults".
package faults
