//go:build amd64

package standby

import (
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A socket remembers its maker's ids, which firewalls ask for. A server that steps in and out of root, as Squid and Samba do, makes
// some under ids that none of its threads has any more. The founder takes those for the one call.

// makerOf returns nil if the process's first thread could have made the file. Connections may be very many, and are left to openerOf.
func (s *Source) makerOf(r *fileRecord) *hidden.Maker {
	if r.Magic != unix.SOCKFS_MAGIC || claimsConnection(r) || len(s.threads.all) == 0 || r.Opener == s.threads.all[0].Credentials.opener() {
		return nil
	}
	maker, err := s.fileAt(r).Maker()
	if err != nil { // A running source has closed it. Otherwise the witness has the last word.
		return nil
	}
	return &maker
}

// passingCredentials returns those that the founder must take to make a descriptor, or nil.
func (t *Standby) passingCredentials(d *descriptor) *credentials {
	const changesIDs = 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID
	c := t.fresh.Credentials
	if d.Maker == nil || t.founder == t.pid || t.openerOf(d) != t.founder || c.IDs.Permitted&changesIDs != changesIDs {
		return nil
	}
	users, groups := d.Maker.Users, d.Maker.Groups
	c.IDs.User, c.IDs.EffectiveUser, c.IDs.FileUser = users[0], users[1], users[2]
	c.IDs.Group, c.IDs.EffectiveGroup, c.IDs.FileGroup = groups[0], groups[1], groups[2]
	c.Groups = d.Maker.Others
	return &c
}

// addAsMaker adds the calls that make a descriptor, for the thread that openerOf names.
func (t *Standby) addAsMaker(table *descriptorTable, d *descriptor) {
	passing := t.passingCredentials(d)
	if passing == nil {
		table.add(d)
		return
	}
	passing.apply(t.stub, &t.fresh.Credentials)
	table.add(d)
	t.fresh.Credentials.apply(t.stub, passing)
}
