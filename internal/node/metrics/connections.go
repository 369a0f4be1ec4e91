package metrics

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

// connections bounds what is open by closing the one that has waited longest for a request. Making a new one wait
// instead would let idle connections keep a health check out.
type connections struct {
	mu      sync.Mutex
	open    int
	waiting []net.Conn // oldest first
}

// track is an http.Server's ConnState.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = slices.DeleteFunc(c.waiting, func(other net.Conn) bool { return other == conn })
	switch state {
	case http.StateNew:
		c.open++
		c.waiting = append(c.waiting, conn)
		if c.open > maxConnections {
			_ = c.waiting[0].Close() // it is counted out when the server notices
			c.waiting = c.waiting[1:]
		}
	case http.StateIdle:
		c.waiting = append(c.waiting, conn)
	case http.StateClosed, http.StateHijacked:
		c.open--
	case http.StateActive:
	}
}
