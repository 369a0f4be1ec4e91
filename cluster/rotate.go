package cluster

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

// A Stage is one step in replacing the datagram key or the authority. Nodes at
// neighbouring stages understand each other, so every node must have loaded one
// stage before any loads the next.
type Stage string

// The stages, in order.
const (
	Add     Stage = "add"     // the new one is accepted
	Promote Stage = "promote" // the new one is used
	Retire  Stage = "retire"  // the old one is no longer accepted
)

// RotateKey takes a directory's datagram key to a stage. Repeating a stage changes nothing.
func RotateKey(dir string, stage Stage) error {
	c, err := Load(dir)
	if err != nil {
		return err
	}
	keys, err := c.keysBefore(stage)
	if err != nil {
		return err
	}
	retired := c.keyring.Load().retired
	switch {
	case stage == Add && len(keys) == 1:
		keys = []Key{keys[0], newKey(keys[0].ID%255 + 1)}
		if i := slices.IndexFunc(retired, func(k Key) bool { return k.ID == keys[1].ID }); i >= 0 && i < distinctRetired {
			retired = slices.Delete(retired, i, i+1)
		}
	case stage == Promote && c.KeyStage() != Promote:
		keys = []Key{keys[1], keys[0]}
	case stage == Retire:
		keys, retired = keys[:1], slices.Concat(keys[1:], retired)
	}
	return replace(dir, file{keysFile, secret, formatKeys(keys, retired...)})
}

// keysBefore returns the datagram keys, if they can be taken to a stage.
func (c *Cluster) keysBefore(stage Stage) ([]Key, error) {
	keys, err := c.fileKeys()
	switch now := c.KeyStage(); {
	case err != nil:
		return nil, err
	case len(keys) > 2:
		return nil, fmt.Errorf("%s lists %d keys, and a rotation needs one or two", keysFile, len(keys))
	case stage == Add && now == Promote:
		return nil, errors.New("the last rotation of the datagram key is unfinished; retire the old key first")
	case stage == Promote && now == Retire:
		return nil, errors.New("there is no new datagram key to promote; add one first")
	case stage == Retire && now == Add:
		return nil, errors.New("the old datagram key is still in use; promote the new one first")
	}
	return keys, nil
}

// Rotate takes both the authority and the datagram key to a stage. If that is out of order for either, it changes nothing.
func Rotate(dir string, stage Stage) error {
	c, err := Load(dir)
	if err != nil {
		return err
	}
	if _, err := c.keysBefore(stage); err != nil {
		return err
	}
	if err := RotateAuthority(dir, stage); err != nil {
		return err
	}
	return RotateKey(dir, stage)
}

// keptRetired is how many replacements of the datagram key a host can miss, and still be fenced at once.
const keptRetired = 16

// distinctRetired is how many retired keys, with two in use, the ids can tell apart. Earlier ones repeat ids.
const distinctRetired = 253

// KeyStage returns the last stage that the datagram key was taken to.
func (c *Cluster) KeyStage() Stage { return c.keyring.Load().keyStage() }

func (c *credentials) keyStage() Stage {
	switch keys := c.keys; {
	case len(keys) < 2:
		return Retire
	case int8(keys[0].ID-keys[1].ID) > 0: // ids count up and wrap, so of two the newer is the one just ahead
		return Promote
	}
	return Add
}

// AuthorityStage returns the last stage that the authority was taken to in full.
func (c *Cluster) AuthorityStage() Stage {
	now := c.keyring.Load()
	if len(now.authorities) < 2 {
		return Retire
	}
	for _, cert := range now.certs {
		if now.issuer(cert) != now.authorities[len(now.authorities)-1] {
			return Add
		}
	}
	return Promote
}

func newKey(id uint8) Key {
	key := Key{ID: id}
	_, _ = rand.Read(key.Secret[:]) // documented never to fail
	return key
}

// RotateAuthority takes a directory's authority to a stage. Promoting it issues
// every role's certificate afresh. It needs ca.key. A stage that was cut short
// leaves a directory that loads, and is finished by repeating it.
func RotateAuthority(dir string, stage Stage) error {
	c, signers, err := loadIssuer(dir)
	if err != nil {
		return err
	}
	now := c.keyring.Load()
	newest := signers[len(signers)-1]
	var byOld, byNew bool
	for _, cert := range now.certs {
		isNew := now.issuer(cert) == newest.Leaf
		byOld, byNew = byOld || !isNew, byNew || isNew
	}
	switch single := len(signers) == 1; {
	case stage == Add && single:
		next, err := issueAuthority(c.ID())
		if err != nil {
			return err
		}
		return c.replaceAuthorities(dir, append(signers, next), true)
	case stage == Add && byNew:
		return errors.New("the last rotation of the authority is unfinished; promote it, and retire the old one, first")
	case stage == Promote && single:
		return errors.New("there is no new authority to promote; add one first")
	case stage == Promote && byOld:
		return c.reissue(dir, newest)
	case stage == Retire && byOld:
		return errors.New("the old authority is still in use; promote the new one first")
	case stage == Retire:
		return c.replaceAuthorities(dir, []tls.Certificate{newest}, false)
	}
	return nil
}

// Renew issues every role's certificate afresh, under the same authority. It needs ca.key.
// It also returns an error if that authority is near its end.
func Renew(dir string) error {
	c, signers, err := loadIssuer(dir)
	if err != nil {
		return err
	}
	if len(signers) > 1 {
		return errors.New("the authority is being replaced; finish that first")
	}
	if err := c.replaceAuthorities(dir, signers, true); err != nil { // which saves a seed that is new
		return err
	}
	if err := c.reissue(dir, signers[0]); err != nil {
		return err
	}
	if end := signers[0].Leaf.NotAfter; Expiring(end) {
		return fmt.Errorf("the certificates are renewed, but end with their authority at %s; replace it, beginning with `perch keys add`", end.Format(time.RFC3339))
	}
	return nil
}

// SaveReplicas rewrites the list of replicas in a directory's cluster.yaml.
func SaveReplicas(dir string, replicas []addr.Locator) error {
	if err := checkReplicas(replicas); err != nil {
		return err
	}
	return replace(dir, file{configFile, public, formatConfig(replicas)})
}

// loadIssuer loads a directory, and each of its authorities with its key.
func loadIssuer(dir string) (c *Cluster, signers []tls.Certificate, err error) {
	if c, err = Load(dir); err != nil {
		return nil, nil, err
	}
	err = parseFile(dir, caKeyFile, func(text []byte) error {
		c.keyring.Load().seed = cmp.Or(parseSeed(text), c.keyring.Load().seed, newSeed()) // nobody else has c yet
		var keys []crypto.Signer
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
			if signer, ok := key.(crypto.Signer); ok && err == nil {
				keys = append(keys, signer)
			}
		}
		for _, ca := range c.keyring.Load().authorities {
			wanted, _ := ca.PublicKey.(interface{ Equal(crypto.PublicKey) bool })
			i := slices.IndexFunc(keys, func(key crypto.Signer) bool { return wanted != nil && wanted.Equal(key.Public()) })
			if i < 0 {
				return fmt.Errorf("there is no key for the authority %q", ca.Subject.CommonName)
			}
			signers = append(signers, tls.Certificate{Leaf: ca, PrivateKey: keys[i]})
		}
		return nil
	})
	return c, signers, err
}

// replaceAuthorities orders its two writes so that no listed authority is ever without its key.
func (c *Cluster) replaceAuthorities(dir string, signers []tls.Certificate, growing bool) error {
	files := []file{{name: caFile, mode: public}, {name: caKeyFile, mode: secret}}
	for _, signer := range signers {
		key, err := encodeKey(signer.PrivateKey)
		if err != nil {
			return err
		}
		files[0].text, files[1].text = append(files[0].text, encodeCertificate(signer.Leaf)...), append(files[1].text, key...)
	}
	files[1].text = append(files[1].text, encodeSeed(c.keyring.Load().seed)...)
	if growing {
		slices.Reverse(files)
	}
	return replace(dir, files...)
}

func (c *Cluster) reissue(dir string, ca tls.Certificate) error {
	var files []file
	for _, role := range Roles() {
		cert, err := issue(c.template(role, ca.Leaf), &ca)
		if err != nil {
			return err
		}
		f, err := roleFileWith(c.keyring.Load().seed, role, cert)
		if err != nil {
			return err
		}
		files = append(files, f)
	}
	return replace(dir, files...)
}

// keepAccess gives a file the owner and mode of the one that it replaces, so that whoever could read that still can.
func keepAccess(old, fresh string) error {
	info, err := os.Stat(old)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if err := os.Chown(fresh, int(owner.Uid), int(owner.Gid)); err != nil {
		return fmt.Errorf("keep the owner of %s: %w", old, err)
	}
	return os.Chmod(fresh, info.Mode().Perm())
}

// replace puts each file in place whole, and durably before the next.
func replace(dir string, files ...file) error {
	for _, f := range files {
		// A link may be what keeps a secret off this disk.
		path, err := filepath.EvalSymlinks(filepath.Join(dir, f.name))
		if errors.Is(err, fs.ErrNotExist) {
			path = filepath.Join(dir, f.name)
		} else if err != nil {
			return err
		}
		dir := filepath.Dir(path)
		f.name = filepath.Base(path) + ".new"
		_ = os.Remove(path + ".new") // left by a crash
		if err := f.create(dir); err != nil {
			return err
		}
		if err := keepAccess(path, path+".new"); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
		if err := vfs.Dir(dir).Sync(); err != nil {
			return err
		}
	}
	return nil
}
