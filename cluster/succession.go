package cluster

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// An authority is replaced because its certificates may be stolen, yet they work until it is retired. In between, the
// store must give a thief nothing that outlasts it. What a thief lacks is the new datagram key, which only the
// operator hands out. So a caller with an old certificate proves that it has that key.

// KeyProof returns what shows a replica that the caller has the newest datagram key. It is empty unless the authority
// is being replaced.
func (c *Cluster) KeyProof(as Role) string {
	now := c.keyring.Load()
	cert, has := now.certs[as]
	if !has || len(now.authorities) < 2 {
		return ""
	}
	return now.proofFor(subjectOf(cert.Leaf))
}

// MaySucceed reports whether a caller may be given a token, a certificate or keys that outlast the authority which is
// being replaced, if any is. The proof is the caller's KeyProof. A token has its own.
func (i Issuer) MaySucceed(caller *tls.ConnectionState, proof string) bool {
	authorities := i.from.authorities
	if len(authorities) < 2 {
		return true
	}
	if PeerRole(caller) == "" {
		return false
	}
	chain := caller.VerifiedChains[0]
	if chain[len(chain)-1].Equal(authorities[len(authorities)-1]) {
		return true
	}
	leaf := chain[0]
	if PeerRole(caller) == Joiner {
		return slices.ContainsFunc(leaf.Subject.Locality, func(p string) bool { return i.from.isProof(p, subjectOf(leaf)) })
	}
	return i.from.isProof(proof, subjectOf(leaf))
}

// vouchFor records in a token's certificate which datagram key its issuer had.
func (i Issuer) vouchFor(token *x509.Certificate) {
	token.Subject.Locality = []string{i.from.proofFor(subjectOf(token))}
}

// subjectOf returns what ties a proof to its caller. A role's shared key is left out: a thief has that too, and a
// connection may be older than the certificate that its client has now.
func subjectOf(leaf *x509.Certificate) []byte {
	subject := []byte(leaf.Subject.CommonName + " " + leaf.Subject.SerialNumber + " ")
	if Role(leaf.Subject.CommonName) == Host && memberOf(leaf) != (Member{}) {
		subject = append(subject, leaf.RawSubjectPublicKeyInfo...)
	}
	return subject
}

// proofFor returns the newest datagram key's signature of a subject, or "" if there is no key.
func (c *credentials) proofFor(subject []byte) string {
	if len(c.keys) == 0 {
		return ""
	}
	newest := c.keys[0]
	if c.keyStage() == Add {
		newest = c.keys[1]
	}
	mac := hmac.New(sha256.New, newest.Secret[:])
	mac.Write([]byte("perch key proof "))
	mac.Write(subject)
	return hex.EncodeToString(mac.Sum(nil))
}

func (c *credentials) isProof(proof string, subject []byte) bool {
	return proof != "" && hmac.Equal([]byte(proof), []byte(c.proofFor(subject)))
}
