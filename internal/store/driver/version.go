package driver

import "perch.example/perch/internal/version"

// version returns the cluster version that the leader writes in. A store that holds nothing starts at the latest.
func (l *leader) version() version.Number {
	if l.m.Revision() == 0 {
		return version.Latest
	}
	return l.m.Version()
}
