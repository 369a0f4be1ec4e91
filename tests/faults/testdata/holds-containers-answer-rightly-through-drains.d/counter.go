//go:build ignore

// A counter and an echo server, whose runtime watches every socket for edges.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"sync/atomic"
)

func serve(address string, f func(net.Conn)) {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var caller net.Conn
		if caller, err = listener.Accept(); err == nil {
			go func() {
				defer caller.Close()
				f(caller)
			}()
		}
	}
	log.Fatal(err)
}

func main() {
	var count atomic.Int64
	go serve(":8", func(c net.Conn) { _, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c}) })
	go serve(":9", func(c net.Conn) { _, _ = io.Copy(c, c) }) // which splices through a pipe
	serve(":7", func(c net.Conn) {
		for lines := bufio.NewScanner(c); lines.Scan(); {
			fmt.Fprintln(c, count.Add(1))
		}
	})
}
