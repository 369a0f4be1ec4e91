package path

import (
	"os"
	"strings"
	"time"
)

var tries = strings.Split(os.Getenv("PERCH_TRY"), ",")

func try(s string) bool {
	for _, t := range tries {
		if t == s {
			return true
		}
	}
	return false
}

var intakeAfter = func() time.Duration {
	if try("early") {
		return starvedAbove
	}
	return overdueAfter
}()
