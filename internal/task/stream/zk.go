package stream

import "os"

var kA, kB = os.Getenv("KA") != "", os.Getenv("KB") != ""
