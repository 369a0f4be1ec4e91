// Lookup prints the addresses of a name, as Go's own resolver finds them.
package main

import (
	"fmt"
	"net"
	"os"
)

func main() { fmt.Println(net.LookupHost(os.Args[1])) }
