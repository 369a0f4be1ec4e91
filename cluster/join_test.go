package cluster

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
)

func newToken(t testing.TB, life time.Duration) (Issuer, string) {
	c, err := Generate([]addr.Locator{0x7f000001_1ce8})
	if err != nil {
		t.Fatal(err)
	}
	issuer, err := c.Issuer()
	if err != nil {
		t.Fatal(err)
	}
	text, err := issuer.Token(Member{"hôte 1", 5}, c.Replicas, life)
	if err != nil {
		t.Fatal(err)
	}
	return issuer, text
}

func TestATokenWorksAsPeopleSaveIt(t *testing.T) {
	_, text := newToken(t, time.Hour)
	for _, saved := range []string{text + "\r\n", "\ufeff" + text, " " + text[:70] + "\n" + text[70:]} {
		if _, name, err := ParseToken(saved); err != nil || name != "hôte 1" {
			t.Errorf("%.20q: %q, %v", saved, name, err)
		}
	}
	_, expired := newToken(t, -time.Minute)
	for bad, want := range map[string]string{"": "not a join token", text[:len(text)-9]: "cut short", expired: "expired"} {
		if _, _, err := ParseToken(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAJoinKeepsItsKeyUntilItEndsAndThenRenews(t *testing.T) {
	issuer, text := newToken(t, time.Hour)
	invited, name, _ := ParseToken(text)
	dir, member := t.TempDir(), Member{name, 5}
	var first []byte
	if invited.Join(dir, func(key []byte) (Admission, error) {
		first = key
		return Admission{}, errors.New("the answer was lost")
	}) == nil {
		t.Fatal("it joined with no answer")
	}
	public, _ := x509.ParsePKIXPublicKey(first)
	err := invited.Join(dir, func(key []byte) (Admission, error) {
		if !slices.Equal(key, first) {
			t.Error("the repeat has another key, which the store would refuse")
		}
		chain, err := issuer.Certify(member, public)
		return Admission{chain, issuer.KeysFile(), issuer.AuthoritiesFile(), false}, err
	})
	c, loadErr := Load(dir)
	if err != nil || loadErr != nil || c.Member() != member {
		t.Fatal(err, loadErr)
	}
	for _, answer := range []error{nil, errors.New("revoked")} {
		err := invited.Join(dir, func(key []byte) (Admission, error) {
			if first, _ := x509.MarshalPKIXPublicKey(public); !slices.Equal(key, first) {
				t.Error("the repeat of a finished join has another key")
			}
			return Admission{}, answer
		})
		if !errors.Is(err, answer) {
			t.Errorf("the store answers %v, and the repeat %v", answer, err)
		}
	}
	if c.RenewalDue(time.Now()) || !c.RenewalDue(c.Expires(Host).Add(-2*ExpiryWarning)) {
		t.Error("it does not renew between its issue and the warning of its end")
	}
	chain, _ := issuer.Certify(member, public)
	if err := c.AcceptRenewal(chain); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(dir); err != nil || !slices.Equal(saved.keyring.Load().certs[Host].Leaf.Raw, chain[0]) {
		t.Error("the renewal was not saved:", err)
	}
	stranger, other := newToken(t, time.Hour)
	if chain, _ = stranger.Certify(member, public); c.AcceptRenewal(chain) == nil {
		t.Error("it took another cluster's certificate")
	}
	if foreign, _, _ := ParseToken(other); foreign.Join(dir, nil) == nil {
		t.Error("another cluster's token replaced the files")
	}
}

func FuzzParseToken(f *testing.F) {
	_, text := newToken(f, time.Hour)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		if c, _, err := ParseToken(text); err == nil && (!c.Has(Joiner) || c.ID() == "") {
			t.Error("a token without a certificate")
		}
	})
}

func TestAMachineHasOnlyAuthoritiesThatTheStoreHasAndItsDiskKeeps(t *testing.T) {
	_, files := written(t)
	issuer := func() Issuer {
		i, err := load(t, files).Issuer()
		check(t, err)
		return i
	}
	dir, member := t.TempDir(), Member{"h", 5}
	rotate(t, files, Add, Promote)
	text, err := issuer().Token(member, load(t, files).Replicas, time.Hour)
	check(t, err)
	invited, _, err := ParseToken(text)
	check(t, err)
	rotate(t, files, Retire)
	var public any
	check(t, invited.Join(dir, func(key []byte) (Admission, error) {
		public, _ = x509.ParsePKIXPublicKey(key)
		chain, err := issuer().Certify(member, public)
		return Admission{chain, issuer().KeysFile(), issuer().AuthoritiesFile(), false}, err
	}))
	if load(t, dir).Fingerprint(Host) != load(t, files).Fingerprint(Host) {
		t.Fatal("the token has brought back the retired authority")
	}

	rotate(t, files, Add, Promote)
	check(t, os.WriteFile(filepath.Join(dir, caFile), issuer().AuthoritiesFile(), 0o600))
	c := load(t, dir)
	check(t, os.RemoveAll(filepath.Join(dir, issuedDir)))
	check(t, os.WriteFile(filepath.Join(dir, issuedDir), nil, 0o600))
	chain, err := issuer().Certify(member, public)
	if check(t, err); c.AcceptRenewal(chain) == nil || !c.RenewalDue(time.Now()) {
		t.Error("a certificate of the new authority counts though it was not saved")
	}
}

func TestALaterJoinKeepsTheHostsNameOnlyIfItIsStillTheMachines(t *testing.T) {
	_, files := written(t)
	issuer, err := load(t, files).Issuer()
	check(t, err)
	join := func(dir string, m Member, taken bool) {
		text, err := issuer.Token(m, load(t, files).Replicas, time.Hour)
		check(t, err)
		invited, _, err := ParseToken(text)
		check(t, err)
		check(t, invited.Join(dir, func(key []byte) (Admission, error) {
			public, _ := x509.ParsePKIXPublicKey(key)
			chain, err := issuer.Certify(m, public)
			return Admission{Chain: chain, KeysFile: issuer.KeysFile(), HostNameTaken: taken}, err
		}))
	}
	for _, c := range []struct {
		as    string
		taken bool
		want  string
	}{{"h", false, "h.example.com"}, {"h", true, "h"}, {"other", false, "other"}} {
		dir := t.TempDir()
		check(t, KeepHostName(dir, "h.example.com"))
		join(dir, Member{"h", 5}, false)
		join(dir, Member{c.as, 6}, c.taken)
		if got, err := load(t, dir).HostName(); got != c.want || err != nil {
			t.Errorf("%+v: the name is %q, %v", c, got, err)
		}
	}
}
