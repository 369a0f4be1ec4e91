package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

const (
	configFile = "cluster.yaml"
	keysFile   = "keys.yaml"
	caFile     = "ca.crt"
	caKeyFile  = "ca.key"
)

func roleFile(role Role) string { return string(role) + ".pem" }

// Load reads a cluster directory. Keys and role certificates that are absent
// are an error only when something needs them.
func Load(dir string) (*Cluster, error) {
	replicas, err := loadReplicas(dir)
	if err != nil {
		return nil, err
	}
	loaded, err := loadCredentials(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Replicas: replicas, keyring: newKeyring(dir, loaded)}
	c.keyring.listed = slices.Clone(replicas)
	c.keyring.grant.Store(new(loadGrant(dir, c.ID())))
	return c, nil
}

func loadReplicas(dir string) (replicas []addr.Locator, err error) {
	err = parseFile(dir, configFile, func(text []byte) (err error) {
		replicas, err = parseConfig(text)
		return err
	})
	return replicas, err
}

// NewlyListed returns the replicas that the cluster's directory lists now, and did not when it was loaded.
func (c *Cluster) NewlyListed() ([]addr.Locator, error) {
	k := c.keyring
	if k.dir == "" {
		return nil, nil
	}
	replicas, err := loadReplicas(k.dir)
	return slices.DeleteFunc(replicas, func(at addr.Locator) bool { return slices.Contains(k.listed, at) }), err
}

func loadCredentials(dir string) (*credentials, error) {
	c := &credentials{certs: make(map[Role]tls.Certificate)}
	if err := parseFile(dir, caFile, c.parseCA); err != nil {
		return nil, err
	}
	err := parseFile(dir, keysFile, func(text []byte) (err error) {
		c.keys, c.retired, err = parseKeys(text)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if c.staleHost = c.loadOwn(dir); c.staleHost != nil && !errors.Is(c.staleHost, errForeign) {
		return nil, c.staleHost
	}
	_, ofNode := c.certs[Host]
	for _, role := range []Role{Host, Router, Replica, Admin, Scheduler, Reader} {
		if _, own := c.certs[role]; own || role == Host && c.staleHost != nil {
			continue
		}
		node := role == Host || role.serves()
		switch err := parseFile(dir, roleFile(role), func(text []byte) error { return c.parseRole(role, text) }); {
		case err == nil:
			ofNode = ofNode || node
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, errForeign) && ofNode && !node:
			// A rotation brings a node only its own files, and one that it has no use for must not stop it.
		default:
			return nil, err
		}
	}
	if c.staleHost != nil && !ofNode { // a router's or replica's machine may once have been a host too
		return nil, c.staleHost
	}
	return c, nil
}

var errForeign = errors.New("the certificate was not issued by " + caFile + ", so it is from before a rotation, or belongs to another cluster")

func parseFile(dir, name string, parse func([]byte) error) error {
	path := filepath.Join(dir, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if filepath.Ext(name) != ".yaml" { // a byte order mark would hide the PEM block that follows it
		text = bytes.ReplaceAll(text, []byte("\ufeff"), nil)
	}
	if err := parse(text); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (c *credentials) parseCA(text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		ca, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		c.authorities = append(c.authorities, ca)
	}
	if len(c.authorities) == 0 {
		return errors.New("not a PEM certificate")
	} else if len(c.authorities) < bytes.Count(text, []byte("-----BEGIN")) {
		return errors.New("one of its certificates is damaged or cut short")
	}
	return nil
}

func (c *credentials) parseRole(role Role, text []byte) error {
	cert, err := tls.X509KeyPair(text, text)
	if err != nil {
		return err
	}
	if name := cert.Leaf.Subject.CommonName; name != string(role) {
		return fmt.Errorf("the certificate is for the role %q", name)
	}
	if c.issuer(cert) == nil {
		return errForeign
	}
	if c.certs[role] = cert; role == Replica {
		c.seed = parseSeed(text)
	}
	return nil
}

// Write saves the cluster in dir, which it creates if needed. It never replaces
// a file, since keys that are in use cannot be made again.
func (c *Cluster) Write(dir string) error {
	files, err := c.files()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if _, err := os.Lstat(filepath.Join(dir, f.name)); err == nil {
			return fmt.Errorf("%s: %w", filepath.Join(dir, f.name), fs.ErrExist)
		}
	}
	for _, f := range files {
		if err := f.create(dir); err != nil {
			return err
		}
	}
	return vfs.Dir(dir).Sync()
}

type file struct {
	name string
	mode fs.FileMode
	text []byte
}

// The modes of files.
const public, secret = 0o644, 0o600

func certificateFile(role Role, cert tls.Certificate) (file, error) {
	key, err := encodeKey(cert.PrivateKey)
	return file{roleFile(role), secret, append(encodeChain(cert.Certificate), key...)}, err
}

func (c *credentials) authoritiesFile() file {
	f := file{name: caFile, mode: public}
	for _, ca := range c.authorities {
		f.text = append(f.text, encodeCertificate(ca)...)
	}
	return f
}

func (c *Cluster) files() ([]file, error) {
	now := c.keyring.Load()
	files := []file{now.authoritiesFile()}
	if now.caKey != nil {
		key, err := encodeKey(now.caKey)
		if err != nil {
			return nil, err
		}
		files = append(files, file{caKeyFile, secret, append(key, encodeSeed(now.seed)...)})
	}
	if len(now.keys) > 0 {
		files = append(files, file{keysFile, secret, formatKeys(now.keys, now.retired...)})
	}
	for _, role := range Roles() {
		if cert, ok := now.certs[role]; ok {
			f, err := roleFileWith(now.seed, role, cert)
			if err != nil {
				return nil, err
			}
			files = append(files, f)
		}
	}
	// The configuration goes last, so that a directory that was cut short does not load.
	return append(files, file{configFile, public, formatConfig(c.Replicas)}), nil
}

func (f file) create(dir string) error {
	out, err := os.OpenFile(filepath.Join(dir, f.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, f.mode)
	if err != nil {
		return err
	}
	_, err = out.Write(f.text)
	return errors.Join(err, out.Sync(), out.Close())
}

func encodeCertificate(cert *x509.Certificate) []byte { return encodeChain([][]byte{cert.Raw}) }

func encodeChain(chain [][]byte) (text []byte) {
	for _, der := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}

func encodeKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}
