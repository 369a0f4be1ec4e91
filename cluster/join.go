package cluster

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"perch.example/perch/addr"
)

const (
	tokenPrefix = "perch-join-1."
	// applicantFile keeps a machine's key until it has its certificate, so that a join which was cut short can be repeated.
	applicantFile = issuedDir + "/joining.key"
)

// A token is itself a certificate and its key, so replicas never talk to a caller that has none.
type token struct {
	Config      []byte
	Authorities [][]byte
	Chain       [][]byte
	Key         []byte
}

// Token returns all that a machine needs in order to join as a member.
func (i Issuer) Token(m Member, replicas []addr.Locator, life time.Duration) (string, error) {
	own := i.from.certs[Replica]
	template := memberTemplate(Joiner, m, life)
	i.vouchFor(template)
	cert, err := issue(template, &own)
	if err != nil {
		return "", err
	}
	t := token{Config: formatConfig(replicas), Chain: [][]byte{cert.Leaf.Raw, own.Leaf.Raw}}
	for _, ca := range i.from.authorities {
		t.Authorities = append(t.Authorities, ca.Raw)
	}
	if t.Key, err = x509.MarshalPKCS8PrivateKey(cert.PrivateKey); err != nil {
		return "", err
	}
	der, err := asn1.Marshal(t)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(der), err
}

// ParseToken returns the cluster that a join token is for, with only the role Joiner, and the name that it was made for.
func ParseToken(text string) (c *Cluster, name string, err error) {
	text, found := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), tokenPrefix)
	if !found {
		return nil, "", fmt.Errorf("this is not a join token, which is UTF-8 text that starts with %q", tokenPrefix)
	}
	if c, err = decodeToken(text); err != nil {
		return nil, "", errors.New("the join token is damaged or cut short") // a parser's error could quote the key
	}
	leaf := c.keyring.Load().certs[Joiner].Leaf
	if time.Now().After(leaf.NotAfter) {
		return nil, "", fmt.Errorf("the join token expired at %s", leaf.NotAfter.Format(time.RFC3339))
	}
	return c, memberOf(leaf).Name, nil
}

func decodeToken(text string) (*Cluster, error) {
	der, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	var t token
	if _, err := asn1.Unmarshal(der, &t); err != nil {
		return nil, err
	}
	replicas, err := parseConfig(t.Config)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{certs: make(map[Role]tls.Certificate)}
	if err := loaded.parseCA(encodeChain(t.Authorities)); err != nil {
		return nil, err
	}
	if err := loaded.parseRole(Joiner, append(encodeChain(t.Chain), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: t.Key})...)); err != nil {
		return nil, err
	}
	return &Cluster{Replicas: replicas, keyring: newKeyring("", loaded)}, nil
}

// An Admission is the store's answer to a machine that joins.
type Admission struct {
	Chain    [][]byte
	KeysFile []byte
	// AuthoritiesFile is empty before release 0.6, and the token's authorities then stand.
	AuthoritiesFile []byte
	// HostNameTaken says that the machine can no longer register a host as [Applicant.HostName].
	HostNameTaken bool
}

// An Applicant is what the store must know of a directory that joins.
type Applicant struct {
	Shared   bool           // it has the shared host.pem
	HostName string         // from [KeepHostName], or empty
	Agents   []addr.Locator // those that run on it; see [Cluster.Use]
}

// ReadApplicant describes a directory that is about to join.
func ReadApplicant(dir string) (Applicant, error) {
	_, err := os.Stat(filepath.Join(dir, roleFile(Host)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Applicant{}, err
	}
	a := Applicant{Shared: err == nil}
	if a.Agents, err = usersOf(dir); err != nil {
		return a, err
	}
	a.HostName, err = keptHostName(dir)
	return a, err
}

// Join gives a machine's directory a certificate of its own, and all else that a host needs. The cluster is a token's, or
// was loaded from that directory. ask sends the store a public key, in PKIX form; the private one never leaves the machine.
func (c *Cluster) Join(dir string, ask func(publicKey []byte) (Admission, error)) error {
	if err := c.checkJoinable(dir); err != nil {
		return err
	}
	return withIssued(dir, func() error {
		was, key, repeat, err := c.joiningKey(dir)
		if err != nil {
			return err
		}
		request, err := x509.MarshalPKIXPublicKey(key.Public())
		if err != nil {
			return err
		}
		answer, err := ask(request)
		if err != nil || repeat {
			return err
		}
		now := c.keyring.Load().clone()
		if c.Has(Joiner) && len(answer.AuthoritiesFile) > 0 {
			now.authorities = nil
			if err := now.parseCA(answer.AuthoritiesFile); err != nil {
				return err
			}
		}
		own, err := now.adopt(answer.Chain, key)
		if err != nil {
			return err
		}
		files := []file{own}
		if c.Has(Joiner) {
			files = []file{now.authoritiesFile(), {keysFile, secret, answer.KeysFile}, own, {configFile, public, formatConfig(c.Replicas)}}
		}
		if answer.HostNameTaken || was.Name != "" && was.Name != memberOf(now.certs[Host].Leaf).Name {
			if err := os.RemoveAll(filepath.Join(dir, nameFile)); err != nil {
				return err
			}
		}
		if err := replaceIssued(dir, files...); err != nil {
			return err
		}
		return os.Remove(filepath.Join(dir, applicantFile))
	})
}

// joiningKey returns who a directory has joined as, if anyone, and the key to certify. If it has all that this token gives,
// the join is a repeat with the same key, and only finds out whether the store still admits that.
func (c *Cluster) joiningKey(dir string) (was Member, key crypto.Signer, repeat bool, err error) {
	if there, err := Load(dir); err == nil && c.Has(Joiner) {
		was = there.Member()
		_, applying := os.Stat(filepath.Join(dir, applicantFile))
		own, ok := there.keyring.Load().certs[Host].PrivateKey.(crypto.Signer)
		if ok && errors.Is(applying, fs.ErrNotExist) && was == memberOf(c.keyring.Load().certs[Joiner].Leaf) {
			return was, own, true, nil
		}
	}
	key, err = applicantKey(dir)
	return was, key, false, err
}

func (c *Cluster) checkJoinable(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, caKeyFile)); err == nil {
		return fmt.Errorf("%s has %s, which belongs off the fleet; give the machine a directory of its own", dir, caKeyFile)
	}
	var there credentials
	switch err := parseFile(dir, caFile, there.parseCA); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case there.id() != c.ID():
		return fmt.Errorf("%s has the files of cluster %s, not %s", dir, there.id(), c.ID())
	}
	return nil
}

func applicantKey(dir string) (crypto.Signer, error) {
	text, _ := os.ReadFile(filepath.Join(dir, applicantFile)) // a key that cannot be read is of no use to a repeat
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(crypto.Signer); ok {
			return key, nil
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if text, err = encodeKey(key); err != nil {
		return nil, err
	}
	return key, replaceIssued(dir, file{applicantFile, secret, text})
}
