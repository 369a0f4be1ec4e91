package driver

import "perch.example/perch/internal/version"

// version returns the cluster version that the leader writes in.
func (l *leader) version() version.Number { return l.m.Version() }
