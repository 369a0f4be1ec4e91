package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"strconv"
	"time"

	"perch.example/perch/internal/node/grant"
)

// Joiner is the role of a join token, which may only ask for a machine's certificate. No file has it.
const Joiner Role = "joiner"

const (
	// Revocation does not wait for a certificate's end, so its life is long enough for a machine to sit on a shelf.
	memberLife = 365 * 24 * time.Hour
	renewAfter = 30 * 24 * time.Hour
)

// A Member is a machine that has a certificate of its own.
type Member struct {
	Name string
	// Stamp is when the store invited it. A revocation ends every certificate of that name with an earlier stamp.
	Stamp uint64
}

func memberOf(leaf *x509.Certificate) Member {
	stamp, err := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 64)
	if err != nil || len(leaf.Subject.OrganizationalUnit) != 1 {
		return Member{}
	}
	return Member{leaf.Subject.OrganizationalUnit[0], stamp}
}

// PeerMember returns the identity of a connection's verified peer, which is zero for a role's shared certificate.
func PeerMember(state *tls.ConnectionState) Member {
	if PeerRole(state) == "" {
		return Member{}
	}
	return memberOf(state.VerifiedChains[0][0])
}

// An Issuer is a replica's means of giving out certificates and keys.
type Issuer struct {
	grant.Seed
	from *credentials
}

// Issuer returns an error, with the remedy, if replica.pem is that of an earlier release.
func (c *Cluster) Issuer() (Issuer, error) {
	now := c.keyring.Load()
	switch cert, ok := now.certs[Replica]; {
	case ok && !cert.Leaf.IsCA:
		return Issuer{}, errors.New("the authority is too old to let replicas issue certificates; replace it, beginning with `perch keys add`")
	case !ok || now.seed == nil:
		return Issuer{}, errors.New("replica.pem is that of an earlier release; run `perch keys renew`, and give the replicas the new file")
	}
	return Issuer{*now.seed, now}, nil
}

func memberTemplate(role Role, m Member, life time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(role), OrganizationalUnit: []string{m.Name}, SerialNumber: strconv.FormatUint(m.Stamp, 10)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		NotBefore:   now.Add(-clockSlack), NotAfter: now.Add(life),
	}
}

// Certify returns the chain that makes a key a member's.
func (i Issuer) Certify(m Member, key crypto.PublicKey) ([][]byte, error) {
	own := i.from.certs[Replica]
	der, err := x509.CreateCertificate(rand.Reader, memberTemplate(Host, m, memberLife), own.Leaf, key, own.PrivateKey)
	return [][]byte{der, own.Leaf.Raw}, err
}

// KeysFile returns the text of keys.yaml.
func (i Issuer) KeysFile() []byte { return formatKeys(i.from.keys, i.from.retired...) }

// AuthoritiesFile returns the text of ca.crt.
func (i Issuer) AuthoritiesFile() []byte { return i.from.authoritiesFile().text }

// seedBlock follows the key in replica.pem, and in ca.key for the next issue of that. Other readers of PEM pass over it.
const seedBlock = "PERCH KEY SEED"

func newSeed() *grant.Seed {
	var s grant.Seed
	_, _ = rand.Read(s[:]) // documented never to fail
	return &s
}

func parseSeed(text []byte) *grant.Seed {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == seedBlock && len(block.Bytes) == len(grant.Seed{}) {
			return (*grant.Seed)(block.Bytes)
		}
	}
	return nil
}

func encodeSeed(seed *grant.Seed) []byte {
	if seed == nil {
		return nil
	}
	return pem.EncodeToMemory(&pem.Block{Type: seedBlock, Bytes: seed[:]})
}

// roleFileWith is certificateFile, with any seed if the role is a replica's.
func roleFileWith(seed *grant.Seed, role Role, cert tls.Certificate) (file, error) {
	f, err := certificateFile(role, cert)
	if role == Replica {
		f.text = append(f.text, encodeSeed(seed)...)
	}
	return f, err
}
