package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"testing"

	"perch.example/perch/addr"
)

// handshake returns the server's view, and the client's error.
func handshake(t *testing.T, server, client *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	seen := make(chan tls.ConnectionState)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			close(seen)
			return
		}
		defer conn.Close()
		secure := tls.Server(conn, server)
		_ = secure.Handshake() // the state shows how far it got
		seen <- secure.ConnectionState()
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err == nil {
		defer conn.Close()
	}
	return <-seen, err
}

func TestAReplicaThatIsNewerThanItsCertificatePassesACheckOfItsAddress(t *testing.T) {
	c, err := Generate([]addr.Locator{0xc0000201_1ce8})
	if err != nil {
		t.Fatal(err)
	}
	server, _ := c.ServerTLS(Replica)
	client, _ := c.ClientTLS(Reader, Replica)
	client.ServerName = "" // so it checks the address, as curl does
	if state, err := handshake(t, server, client); err != nil || PeerRole(&state) != Reader {
		t.Errorf("the role is %q: %v", PeerRole(&state), err)
	}
}

func TestAReplicasCertificateGivesNoRole(t *testing.T) {
	c, err := Generate([]addr.Locator{0xc0000201_1ce8})
	if err != nil {
		t.Fatal(err)
	}
	replica := c.keyring.Load().certs[Replica]
	made, err := issue(&x509.Certificate{Subject: pkix.Name{CommonName: string(Admin)}}, &replica)
	if err != nil {
		t.Fatal(err)
	}
	made.Certificate = append(made.Certificate, replica.Certificate...)
	server, _ := c.ServerTLS(Replica)
	client, _ := c.ClientTLS(Reader, Replica)
	client.Certificates = []tls.Certificate{made}
	if state, _ := handshake(t, server, client); PeerRole(&state) != "" {
		t.Errorf("the role is %q", PeerRole(&state))
	}
}
