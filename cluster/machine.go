package cluster

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
)

// machineFiles tell this machine from others across reboots. The firmware's comes first, since a copied disk does
// not bring it along, but only root can read it.
var machineFiles = []string{"/sys/class/dmi/id/product_uuid", "/etc/machine-id"}

// MachineSecret returns what a host shows to prove that it is the machine which had its name before. It is nil on a
// machine with no identity, and tells nothing of the identity to the store. It is a SHA-256 sum, with one more byte if
// root would have read another file.
func (c *Cluster) MachineSecret() []byte {
	var denied []byte
	for _, file := range machineFiles {
		id, err := os.ReadFile(file)
		if errors.Is(err, fs.ErrPermission) {
			denied = []byte{1}
		} else if err == nil && len(bytes.TrimSpace(id)) > 0 {
			mac := hmac.New(sha256.New, bytes.TrimSpace(id))
			mac.Write([]byte("perch host of " + c.ID()))
			return append(mac.Sum(nil), denied...)
		}
	}
	return nil
}
