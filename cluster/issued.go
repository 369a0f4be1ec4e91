package cluster

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"perch.example/perch/internal/node/grant"
)

// Nodes keep what the store gives them in a subdirectory, so that the rest may be read-only.
const (
	issuedDir = "issued"
	ownFile   = issuedDir + "/host.pem"
	grantFile = issuedDir + "/keys.json"
	nameFile  = issuedDir + "/host-name"
)

// A Grant has the secrets by which the store has replaced the datagram key. Nodes fetch and keep it by themselves.
type Grant = grant.Grant

type savedGrant struct {
	Cluster string `json:"cluster"`
	Grant
}

// loadGrant returns the zero Grant if none can be read, since the store gives it again.
func loadGrant(dir, id string) Grant {
	var saved savedGrant
	err := parseFile(dir, grantFile, func(text []byte) error { return json.Unmarshal(text, &saved) })
	if err != nil || saved.Cluster != id || saved.Check() != nil {
		return Grant{}
	}
	return saved.Grant
}

// Grant returns the one that is in force.
func (c *Cluster) Grant() Grant { return *c.keyring.grant.Load() }

// Accept puts a grant in force as Reload would, unless that step or a later one already is.
func (c *Cluster) Accept(g Grant) error {
	if err := g.Check(); err != nil {
		return err
	}
	k := c.keyring
	k.mu.Lock()
	defer k.mu.Unlock()
	if g.Step > c.Grant().Step {
		k.grant.Store(&g)
		k.notify()
	}
	return nil
}

// SaveGrant writes the grant to the directory, so that a node can restart while the store is down.
func (c *Cluster) SaveGrant() error { return c.SaveGrantIn(c.Dir()) }

// AcceptGrantIn is Accept for the grant that SaveGrantIn left in a directory, if any.
func (c *Cluster) AcceptGrantIn(dir string) error { return c.Accept(loadGrant(dir, c.ID())) }

// SaveGrantIn is SaveGrant to a directory of the node's own, for when the cluster's is read-only.
func (c *Cluster) SaveGrantIn(dir string) error {
	return withIssued(dir, func() error {
		g := c.Grant()
		if g.Step <= loadGrant(dir, c.ID()).Step {
			return nil
		}
		text, err := json.Marshal(savedGrant{c.ID(), g})
		if err != nil {
			return err
		}
		return replaceIssued(dir, file{grantFile, secret, text})
	})
}

// withIssued runs f while no other node of the machine writes. A cluster in memory has nothing to write.
func withIssued(dir string, f func() error) error {
	if dir == "" {
		return nil
	}
	path := filepath.Join(dir, issuedDir)
	if err := os.MkdirAll(path, 0o750); err != nil {
		return err
	}
	lock, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	return f()
}

// replaceIssued is replace, but root gives each new file to the owner of issuedDir, who runs the nodes.
func replaceIssued(dir string, files ...file) error {
	info, err := os.Stat(filepath.Join(dir, issuedDir))
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	for _, f := range files {
		path := filepath.Join(dir, f.name)
		_, absent := os.Stat(path)
		err := replace(dir, f)
		if err == nil && absent != nil && os.Geteuid() == 0 {
			err = os.Lchown(path, int(owner.Uid), int(owner.Gid))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadOwn puts the machine's own certificate, if it has one, in the shared one's place.
func (c *credentials) loadOwn(dir string) error {
	err := parseFile(dir, ownFile, func(text []byte) error { return c.parseRole(Host, text) })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, errForeign):
		return fmt.Errorf("%w; run `perch host join` with a new token", err)
	}
	return err
}

// AdoptOwn puts the machine's own certificate in force, if it has changed over from the shared one since the directory was
// read. Nodes do so by themselves, since the store may no longer take the shared one.
func (c *Cluster) AdoptOwn() error {
	k := c.keyring
	if k.dir == "" || c.Member() != (Member{}) {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.Load().clone()
	if err := next.loadOwn(k.dir); err != nil || next.certs[Host].Leaf == k.Load().certs[Host].Leaf {
		return err
	}
	k.Store(next)
	k.notify()
	return nil
}

// Member returns the machine's own identity. It is zero if the machine has only the certificate that hosts share.
func (c *Cluster) Member() Member {
	if cert, ok := c.keyring.Load().certs[Host]; ok {
		return memberOf(cert.Leaf)
	}
	return Member{}
}

// KeepHostName has a machine that is about to join keep the default name that its host runs under.
func KeepHostName(dir, name string) error {
	return withIssued(dir, func() error { return replaceIssued(dir, file{nameFile, public, []byte(name + "\n")}) })
}

// HostName returns the default name of a joined machine's host, and otherwise "".
func (c *Cluster) HostName() (string, error) {
	if c.Member().Name == "" {
		return "", nil
	}
	kept, err := keptHostName(c.Dir())
	return cmp.Or(kept, c.Member().Name), err
}

func keptHostName(dir string) (string, error) {
	kept, err := os.ReadFile(filepath.Join(dir, nameFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(kept)), err
}

// RenewalDue reports whether the machine's own certificate should be issued again: it is no longer young, or its
// authority is being replaced.
func (c *Cluster) RenewalDue(now time.Time) bool {
	if c.Member() == (Member{}) {
		return false
	}
	have := c.keyring.Load()
	cert := have.certs[Host]
	return now.Sub(cert.Leaf.NotBefore) > renewAfter || have.issuer(cert) != have.authorities[len(have.authorities)-1]
}

// AcceptRenewal saves a new issue of the machine's own certificate, and puts it in force. One under a new authority counts
// only once it is saved, or the old authority could be retired while a restart still needs it.
func (c *Cluster) AcceptRenewal(chain [][]byte) error {
	k := c.keyring
	k.mu.Lock()
	defer k.mu.Unlock()
	next := k.Load().clone()
	f, err := next.adopt(chain, next.certs[Host].PrivateKey)
	if err != nil {
		return err
	}
	err = withIssued(k.dir, func() error {
		onDisk := next.clone()
		if onDisk.loadOwn(k.dir) == nil && memberOf(onDisk.certs[Host].Leaf) != c.Member() {
			return nil // the machine has joined again since this node started
		}
		return replaceIssued(k.dir, f)
	})
	if err == nil || next.issuer(next.certs[Host]) == next.issuer(k.Load().certs[Host]) {
		k.Store(next)
		k.notify()
	}
	return err
}

// adopt checks a certificate from the store, and returns its file.
func (c *credentials) adopt(chain [][]byte, key crypto.PrivateKey) (file, error) {
	f, err := certificateFile(Host, tls.Certificate{Certificate: chain, PrivateKey: key})
	if err != nil {
		return file{}, err
	}
	f.name = ownFile
	return f, c.parseRole(Host, f.text)
}

// top returns the certificate of a chain that an authority has signed.
func top(cert tls.Certificate) *x509.Certificate {
	if len(cert.Certificate) > 1 {
		if last, err := x509.ParseCertificate(cert.Certificate[len(cert.Certificate)-1]); err == nil {
			return last
		}
	}
	return cert.Leaf
}
