// Package seeded gives a package's property tests a fixed seed, so that a commit passes or fails the same way everywhere.
// Import it for that effect. RAPID_SEED=0 draws fresh seeds instead.
package seeded

import (
	"flag"
	"os"

	_ "pgregory.net/rapid" // it defines the flag
)

func init() {
	if _, chosen := os.LookupEnv("RAPID_SEED"); chosen {
		return
	}
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
