//go:build amd64

package standby

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"golang.org/x/sys/unix"
)

// A credentialRecord is read from real_cred, since a thread borrows another cred for a call, as in an overlay file system.
type credentialRecord struct {
	IDs        credentialIDs
	GroupCount uint64 `kernel:"real_cred.group_info.ngroups"`
	// Groups has two in each word, and whatever follows the last in the kernel's memory.
	Groups [16]uint64 `kernel:"real_cred.group_info.gid"`
}

// credentialIDs are as the first user namespace sees them. In any other the standby reads back as different.
type credentialIDs struct {
	User           uint64 `kernel:"real_cred.uid"`
	EffectiveUser  uint64 `kernel:"real_cred.euid"`
	SavedUser      uint64 `kernel:"real_cred.suid"`
	FileUser       uint64 `kernel:"real_cred.fsuid"`
	Group          uint64 `kernel:"real_cred.gid"`
	EffectiveGroup uint64 `kernel:"real_cred.egid"`
	SavedGroup     uint64 `kernel:"real_cred.sgid"`
	FileGroup      uint64 `kernel:"real_cred.fsgid"`
	SecureBits     uint64 `kernel:"real_cred.securebits"`
	Effective      uint64 `kernel:"real_cred.cap_effective"`
	Permitted      uint64 `kernel:"real_cred.cap_permitted"`
	Inheritable    uint64 `kernel:"real_cred.cap_inheritable"`
	Bounding       uint64 `kernel:"real_cred.cap_bset"`
	Ambient        uint64 `kernel:"real_cred.cap_ambient"`
}

// An opener is enough of the credentials with which a file was opened to tell which thread should open it again.
type opener struct {
	User         uint64 `kernel:"f_cred.euid"`
	Group        uint64 `kernel:"f_cred.egid"`
	Capabilities uint64 `kernel:"f_cred.cap_effective"`
	Bounding     uint64 `kernel:"f_cred.cap_bset"`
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

func (c *credentials) opener() opener {
	return opener{c.IDs.EffectiveUser, c.IDs.EffectiveGroup, c.IDs.Effective, c.IDs.Bounding}
}

// apply adds the calls by which a thread that has some other credentials takes these. The calls need no privilege that
// the source did not need to make the same change, and the thread keeps its capabilities until the last.
func (c *credentials) apply(s *stub, from *credentials) {
	if *c == *from {
		return
	}
	const keepCapabilities = 1 << 4 // This is SECBIT_KEEP_CAPS.
	ids, had := &c.IDs, &from.IDs
	regain := func() { setCapabilities(s, had.Permitted, had.Permitted, ids.Inheritable) }
	regain()
	s.add(unix.SYS_PRCTL, unix.PR_SET_KEEPCAPS, 1)
	if c.Groups != from.Groups {
		s.add(unix.SYS_SETGROUPS, uint64(len(c.Groups)/groupSize), s.place([]byte(c.Groups)))
	}
	s.add(unix.SYS_SETRESGID, ids.Group, ids.EffectiveGroup, ids.SavedGroup)
	s.add(unix.SYS_SETFSGID, ids.FileGroup)
	s.add(unix.SYS_SETRESUID, ids.User, ids.EffectiveUser, ids.SavedUser)
	regain() // Leaving root has cleared the effective set.
	s.add(unix.SYS_SETFSUID, ids.FileUser)
	s.add(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL)
	for capability := range eachBit(ids.Ambient) {
		s.add(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability)
	}
	for capability := range eachBit(had.Bounding &^ ids.Bounding) {
		s.add(unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
	}
	s.add(unix.SYS_PRCTL, unix.PR_SET_KEEPCAPS, number(ids.SecureBits&keepCapabilities != 0))
	if (ids.SecureBits^had.SecureBits)&^keepCapabilities != 0 {
		s.add(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, ids.SecureBits)
	}
	setCapabilities(s, ids.Effective, ids.Permitted, ids.Inheritable)
}

func setCapabilities(s *stub, effective, permitted, inheritable uint64) {
	var sets []byte
	for _, shift := range []int{0, 32} {
		for _, set := range []uint64{effective, permitted, inheritable} {
			sets = binary.NativeEndian.AppendUint32(sets, uint32(set>>shift))
		}
	}
	s.add(unix.SYS_CAPSET, s.placeWords(unix.LINUX_CAPABILITY_VERSION_3), s.place(sets))
}

// eachBit yields the numbers of the bits that are set, from the lowest.
func eachBit(set uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for ; set != 0; set &= set - 1 {
			if !yield(uint64(bits.TrailingZeros64(set))) {
				return
			}
		}
	}
}
