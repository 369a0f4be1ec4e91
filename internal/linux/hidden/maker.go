package hidden

import "fmt"

var (
	fileCredentials = memberOf("file", "f_cred")
	makersUsers     = [...]*member{memberOf("cred", "uid"), memberOf("cred", "euid"), memberOf("cred", "fsuid")}
	makersGroups    = [...]*member{memberOf("cred", "gid"), memberOf("cred", "egid"), memberOf("cred", "fsgid")}
	makersOthers    = memberOf("cred", "group_info")
	groupCount      = memberOf("group_info", "ngroups")
	firstGroup      = memberOf("group_info", "gid")
)

// A Maker is who a file's opener was at that moment.
type Maker struct {
	// Users and Groups have the real id, the effective one, and that for files.
	Users, Groups [3]uint64
	// Others has the bytes that setgroups takes.
	Others string
}

// Maker returns its own.
func (f File) Maker() (m Maker, _ error) {
	const groupSize, mostGroups = 4, 1024
	credentials := f.read(f.address, fileCredentials)
	for i := range m.Users {
		m.Users[i], m.Groups[i] = f.read(credentials, makersUsers[i]), f.read(credentials, makersGroups[i])
	}
	list := f.read(credentials, makersOthers)
	count, first := f.read(list, groupCount), list+f.offset(firstGroup)
	if f.err != nil {
		return m, f.err
	}
	if count > mostGroups {
		return m, fmt.Errorf("its opener was in %d groups", count)
	}
	others, err := f.Bytes(first, groupSize*int(count))
	m.Others = string(others)
	return m, err
}
