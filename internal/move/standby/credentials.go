//go:build amd64

package standby

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

type credentialRecord struct {
	IDs        credentialIDs
	GroupCount uint64 `kernel:"cred.group_info.ngroups"`
	// Groups has two in each word, and whatever follows the last in the kernel's memory.
	Groups [16]uint64 `kernel:"cred.group_info.gid"`
}

// credentialIDs are as the first user namespace sees them. In any other the standby reads back as different.
type credentialIDs struct {
	User           uint64 `kernel:"cred.uid"`
	EffectiveUser  uint64 `kernel:"cred.euid"`
	SavedUser      uint64 `kernel:"cred.suid"`
	FileUser       uint64 `kernel:"cred.fsuid"`
	Group          uint64 `kernel:"cred.gid"`
	EffectiveGroup uint64 `kernel:"cred.egid"`
	SavedGroup     uint64 `kernel:"cred.sgid"`
	FileGroup      uint64 `kernel:"cred.fsgid"`
	SecureBits     uint64 `kernel:"cred.securebits"`
	Effective      uint64 `kernel:"cred.cap_effective"`
	Permitted      uint64 `kernel:"cred.cap_permitted"`
	Inheritable    uint64 `kernel:"cred.cap_inheritable"`
}

const groupSize = 4

// credentials say who a thread is. Groups has the bytes that setgroups takes.
type credentials struct {
	IDs    credentialIDs
	Groups string
}

func (r *credentialRecord) credentials() (credentials, error) {
	if r.GroupCount > uint64(len(r.Groups))*8/groupSize {
		return credentials{}, refuse("it is in %d groups", r.GroupCount)
	}
	return credentials{r.IDs, string(bytesOf(&r.Groups)[:groupSize*r.GroupCount])}, nil
}

// apply adds the calls by which a privileged thread takes them. It keeps its capabilities until the last.
func (c *credentials) apply(s *stub) {
	const keepOnSetUser = 1 << 2 // This is SECBIT_NO_SETUID_FIXUP.
	ids := &c.IDs
	s.add(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, keepOnSetUser)
	s.add(unix.SYS_SETGROUPS, uint64(len(c.Groups)/groupSize), s.place([]byte(c.Groups)))
	s.add(unix.SYS_SETRESGID, ids.Group, ids.EffectiveGroup, ids.SavedGroup)
	s.add(unix.SYS_SETFSGID, ids.FileGroup)
	s.add(unix.SYS_SETRESUID, ids.User, ids.EffectiveUser, ids.SavedUser)
	s.add(unix.SYS_SETFSUID, ids.FileUser)
	s.add(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, ids.SecureBits)
	var sets []byte
	for _, shift := range []int{0, 32} {
		for _, set := range []uint64{ids.Effective, ids.Permitted, ids.Inheritable} {
			sets = binary.NativeEndian.AppendUint32(sets, uint32(set>>shift))
		}
	}
	s.add(unix.SYS_CAPSET, s.placeWords(unix.LINUX_CAPABILITY_VERSION_3), s.place(sets))
}
