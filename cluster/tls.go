package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/netip"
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
	if own := config.Certificates[0]; own.Leaf.IsCA {
		now := c.keyring.Load()
		config.Certificates = nil
		config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return now.addressed(own, hello.Conn.LocalAddr())
		}
	}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.keyring.Load().roots()
	config.SessionTicketsDisabled = true // most clients connect once
	return config, nil
}

// addressed returns a certificate that a replica has issued to itself, which also names the address that it was called
// at. So clients that check addresses accept a replica that is newer than replica.pem.
func (c *credentials) addressed(own tls.Certificate, local net.Addr) (*tls.Certificate, error) {
	at, _ := netip.ParseAddrPort(local.String()) // failing that, it adds no address
	if cert, ok := c.byAddress.Load(at.Addr()); ok {
		return cert.(*tls.Certificate), nil
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: Replica.ServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    own.Leaf.DNSNames, IPAddresses: slices.Clip(own.Leaf.IPAddresses),
		NotBefore: own.Leaf.NotBefore, NotAfter: own.Leaf.NotAfter,
	}
	if at.IsValid() {
		template.IPAddresses = append(template.IPAddresses, at.Addr().Unmap().AsSlice())
	}
	cert, err := issue(template, &own)
	if err != nil {
		return nil, err
	}
	cert.Certificate = append(cert.Certificate, own.Certificate...)
	c.byAddress.Store(at.Addr(), &cert)
	return &cert, nil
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

// PeerRole returns the role of a connection's verified peer, or "" if it has none. A replica's certificate can
// only make a [Member], and every other role comes from the authority.
func PeerRole(state *tls.ConnectionState) Role {
	if state == nil || len(state.VerifiedChains) == 0 {
		return ""
	}
	chain := state.VerifiedChains[0]
	role := Role(chain[0].Subject.CommonName)
	byAuthority := len(chain) == 2 && slices.Contains(Roles(), role)
	byReplica := len(chain) == 3 && (role == Host || role == Joiner) && memberOf(chain[0]) != Member{}
	if !byAuthority && !byReplica {
		return ""
	}
	return role
}

func (c *Cluster) baseTLS(as Role) (*tls.Config, error) {
	cert, ok := c.keyring.Load().certs[as]
	if stale := c.keyring.Load().staleHost; !ok && as == Host && stale != nil {
		return nil, stale
	} else if !ok {
		return nil, fmt.Errorf("the cluster directory has no %s", roleFile(as))
	}
	// The certificates that are loaded have been issued, so a clock that says otherwise is behind.
	earliest := cert.Leaf.NotBefore
	for _, authority := range c.keyring.Load().authorities {
		earliest = latest(earliest, authority.NotBefore)
	}
	now := func() time.Time { return latest(time.Now(), earliest.Add(clockSlack)) }
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert}, Time: now}, nil
}

func latest(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// issueAuthority makes an authority for the cluster with an ID, or for a new one.
func issueAuthority(id string) (tls.Certificate, error) {
	return issue(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Perch cluster " + rand.Text()[:8], SerialNumber: id},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLen:            1,
	}, nil)
}

func (c *Cluster) issueCertificates() (*credentials, error) {
	ca, err := issueAuthority("")
	if err != nil {
		return nil, err
	}
	fresh := &credentials{authorities: []*x509.Certificate{ca.Leaf}, caKey: ca.PrivateKey, certs: make(map[Role]tls.Certificate)}
	for _, role := range Roles() {
		if fresh.certs[role], err = issue(c.template(role, ca.Leaf), &ca); err != nil {
			return nil, err
		}
	}
	return fresh, nil
}

func (c *Cluster) template(role Role, ca *x509.Certificate) *x509.Certificate {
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
	if role == Replica && !ca.MaxPathLenZero { // see addressed; the authorities of earlier releases allow none of this
		template.KeyUsage |= x509.KeyUsageCertSign
		template.BasicConstraintsValid, template.IsCA, template.MaxPathLenZero = true, true, true
		template.PermittedDNSDomains = template.DNSNames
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
	if now := time.Now(); template.NotAfter.IsZero() {
		template.NotBefore, template.NotAfter = now.Add(-clockSlack), now.Add(certificateLife)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
