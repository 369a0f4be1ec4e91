// Package perchv1 is the store's API, generated from proto/perch/v1 by running
// `buf generate` in the repository's root. Most Go programs want package client,
// which adds finding the leader and retrying.
package perchv1
