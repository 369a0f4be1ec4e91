// Shop is a web application for the tests: shop LISTEN REDIS URL. Each request counts itself in redis, over one
// connection that is never made again, and fetches the URL. Any failure fails the request.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
)

func main() {
	redis, err := net.Dial("tcp6", os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	var mu sync.Mutex
	answers := bufio.NewReader(redis)
	count := func() (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if _, err := io.WriteString(redis, "INCR visits\r\n"); err != nil {
			return "", err
		}
		return answers.ReadString('\n')
	}
	// A POST is never tried again, so a broken connection shows.
	fetch := func() ([]byte, error) {
		r, err := http.Post(os.Args[3], "text/plain", nil)
		if err != nil {
			return nil, err
		}
		defer r.Body.Close()
		return io.ReadAll(r.Body)
	}
	log.Fatal(http.ListenAndServe(os.Args[1], http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		visit, err := count()
		var page []byte
		if err == nil {
			page, err = fetch()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		fmt.Fprintf(w, "%s%s", visit, page)
	})))
}
