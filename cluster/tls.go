package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"time"
)

// A Role says what the holder of a certificate may do. It is the certificate's
// common name.
type Role string

// The roles.
const (
	Admin     Role = "admin"     // everything a scheduler does, and repairs to the store
	Scheduler Role = "scheduler" // creates, moves and deletes tasks, and drains hosts
	Reader    Role = "reader"    // only reads
	Host      Role = "host"      // registers a host
	Router    Role = "router"    // registers a router, and reads and serves the feed
	Replica   Role = "replica"   // takes part in the store
)

// Roles returns every role.
func Roles() []Role { return []Role{Admin, Scheduler, Reader, Host, Router, Replica} }

// ServerName is the name that a role's servers are verified under. Nodes are
// known by role and not by address, so that one certificate serves every router.
func (r Role) ServerName() string { return string(r) + ".perch" }

func (r Role) serves() bool { return r == Replica || r == Router }

const (
	certificateLife = 10 * 365 * 24 * time.Hour
	clockSlack      = 24 * time.Hour
)

// ServerTLS returns the configuration of a server in a role. It admits clients
// of every role of this cluster; see PeerRole.
func (c *Cluster) ServerTLS(as Role) (*tls.Config, error) {
	config, err := c.baseTLS(as)
	if err != nil {
		return nil, err
	}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.keyring.Load().roots()
	config.SessionTicketsDisabled = true // most clients connect once
	return config, nil
}

// ClientTLS returns the configuration of a client in one role, which accepts
// only servers in another.
func (c *Cluster) ClientTLS(as, to Role) (*tls.Config, error) {
	config, err := c.baseTLS(as)
	if err != nil {
		return nil, err
	}
	config.RootCAs = c.keyring.Load().roots()
	config.ServerName = to.ServerName()
	return config, nil
}

// PeerRole returns the role of a connection's verified peer, or "" if it has none.
func PeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	role := Role(state.VerifiedChains[0][0].Subject.CommonName)
	if !slices.Contains(Roles(), role) {
		return ""
	}
	return role
}

func (c *Cluster) baseTLS(as Role) (*tls.Config, error) {
	cert, ok := c.keyring.Load().certs[as]
	if !ok {
		return nil, fmt.Errorf("the cluster directory has no %s", roleFile(as))
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert}}, nil
}

// issueAuthority makes an authority for the cluster with an ID, or for a new one.
func issueAuthority(id string) (tls.Certificate, error) {
	return issue(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Perch cluster " + rand.Text()[:8], SerialNumber: id},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
}

func (c *Cluster) issueCertificates() (*credentials, error) {
	ca, err := issueAuthority("")
	if err != nil {
		return nil, err
	}
	fresh := &credentials{authorities: []*x509.Certificate{ca.Leaf}, caKey: ca.PrivateKey, certs: make(map[Role]tls.Certificate)}
	for _, role := range Roles() {
		if fresh.certs[role], err = issue(c.template(role), &ca); err != nil {
			return nil, err
		}
	}
	return fresh, nil
}

func (c *Cluster) template(role Role) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(role)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role.serves() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{role.ServerName()}
	}
	if role == Replica {
		// Perch never checks these. They let curl call a replica by its address.
		for _, replica := range c.Replicas {
			template.IPAddresses = append(template.IPAddresses, replica.AddrPort().Addr().AsSlice())
		}
	}
	return template
}

// issue makes a key and a certificate for it, self-signed if ca is nil.
func issue(template *x509.Certificate, ca *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSlack), now.Add(certificateLife)
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
