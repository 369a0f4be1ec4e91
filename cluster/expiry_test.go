package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestCertificatesEndWithTheirAuthority(t *testing.T) {
	c, err := Generate([]addr.Locator{0x0a000001<<16 | 7400})
	if err != nil || Expiring(c.Expires(Host)) {
		t.Fatalf("a new cluster: %v", err)
	}
	now := c.keyring.Load()
	ca, end := *now.authorities[0], time.Now().Add(time.Hour).Truncate(time.Second)
	ca.NotAfter = end
	der, err := x509.CreateCertificate(rand.Reader, &ca, &ca, now.caKey.(crypto.Signer).Public(), now.caKey)
	if err == nil {
		now.authorities[0], err = x509.ParseCertificate(der)
	}
	dir := filepath.Join(t.TempDir(), "cluster")
	if err != nil || c.Write(dir) != nil {
		t.Fatal("cannot age the authority", err)
	}
	if err := Renew(dir); err == nil || !strings.Contains(err.Error(), "authority") {
		t.Errorf("renewing under it: %v", err)
	}
	for _, stage := range []Stage{Add, Promote} {
		if c, err = Load(dir); err != nil || !c.Expires(Host).Equal(end) || !Expiring(end) {
			t.Fatalf("before the stage %s: %v, %v", stage, c.Expires(Host), err)
		}
		if err := RotateAuthority(dir, stage); err != nil {
			t.Fatal(err)
		}
	}
	if c, err = Load(dir); err != nil || Expiring(c.Expires(Host)) {
		t.Fatalf("under a new authority: %v", err)
	}
}
