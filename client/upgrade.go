package client

import "perch.example/perch/internal/version"

// A Version is a release of Perch. It prints as its name, such as "0.5", and later releases are greater.
type Version = version.Number
