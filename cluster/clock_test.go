package cluster

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"

	"perch.example/perch/addr"
)

func TestAClockFromBeforeTheCertificatesLocksNobodyOut(t *testing.T) {
	c, err := Generate([]addr.Locator{0xc0000201_1ce8})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) { // where it is the year 2000
		serverConfig, _ := c.ServerTLS(Replica)
		clientConfig, _ := c.ClientTLS(Replica, Replica)
		a, b := net.Pipe()
		errs := make(chan error)
		go func() { errs <- tls.Server(a, serverConfig).Handshake() }()
		go func() { errs <- tls.Client(b, clientConfig).Handshake() }()
		for range 2 {
			if err := <-errs; err != nil {
				t.Error(err)
			}
		}
	})
}
