//go:build !amd64

package criu

import "context"

// credentials checks nothing here. Asking a thread means changing its registers, which has been tested only on amd64.
type credentials struct{}

func newCredentials() credentials { return credentials{} }

func (credentials) check(context.Context, int) error { return nil }
