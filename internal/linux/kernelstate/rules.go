package kernelstate

import "strings"

// A table declares the members of one kernel structure that are not simply compared. It also applies wherever that
// structure is embedded in another, whose own table then comes first.
type table struct {
	name string
	// structure lists the kernel's names for it, separated by "|", if the table's name is not the only one.
	structure string
	// rest, if set, is the reason to leave out every member that no rule names. It is for structures that belong to the
	// host or to another process, of which only a few members say anything about this process.
	rest string
	// refines, if set, names a table of the same structure, which applies wherever this one has no rule. A table that
	// refines another has no derived rules.
	refines string
	// shared says that many pointers lead to one such structure, which is then read once for each snapshot.
	shared bool
	// renamed gives a member the name that it has in other kernels.
	renamed map[string]string
	rules   []rule
}

// A rule says how to treat some members, and why.
type rule struct {
	// members are separated by spaces. A structure stands for all its members, unless another rule names one of them.
	// "[]" stands for every index. A member that this kernel lacks is passed over.
	members   string
	why       string
	treatment treatment

	mask    func(release) uint64 // for exceptBits
	usual   uint64               // for usually
	inTicks bool                 // for jiffies
	target  string               // the table, for followed
	name    string               // for derived
	derive  derivation
}

type treatment int

const (
	treatCompared treatment = iota
	treatLive
	treatIgnored
	treatCarried
	treatPresence
	treatIdentity
	treatFollowed
	treatLeaders
	treatRefused
	treatDerived
)

// compared restores the default, for members inside something that is left out.
func compared(members, why string) rule { return rule{members: members, why: why} }

// live members change as the process runs, so they are compared only when it is [Frozen].
func live(members, why string) rule { return rule{members: members, why: why, treatment: treatLive} }

// ignored members are irrelevant to the process.
func ignored(members, why string) rule {
	return rule{members: members, why: why, treatment: treatIgnored}
}

// carried members matter, but cannot be compared here. [Carried] lists them.
func carried(members, why string) rule {
	return rule{members: members, why: why, treatment: treatCarried}
}

// exceptBits compares a word of flags but for some bits. Flags are macros, which BTF lacks, so the mask may depend on
// the kernel's release.
func exceptBits(member string, mask func(release) uint64, why string) rule {
	return rule{members: member, why: why, mask: mask}
}

func always(mask uint64) func(release) uint64 { return func(release) uint64 { return mask } }

// usually compares a member, and gives the value that it must have if the other kernel lacks it. That is otherwise zero.
func usually(member string, value uint64, why string) rule {
	return rule{members: member, why: why, usual: value}
}

// presence compares only whether members are zero.
func presence(members, why string) rule {
	return rule{members: members, why: why, treatment: treatPresence}
}

// identity compares which other pointers lead to the same object.
func identity(members, why string) rule {
	return rule{members: members, why: why, treatment: treatIdentity}
}

// followed compares what pointers lead to, by a table.
func followed(members, table, why string) rule {
	return rule{members: members, why: why, treatment: treatFollowed, target: table}
}

// leaders members of a thread must be those of its process's first thread.
func leaders(members, why string) rule {
	return rule{members: members, why: why, treatment: treatLeaders}
}

// refused members must be zero, since equal values would not show equal state.
func refused(members, why string) rule {
	return rule{members: members, why: why, treatment: treatRefused}
}

// derived compares, under a name, something that is worked out from members in their place. The name is the same on
// every kernel, wherever the kernel keeps the fact.
func derived(name, members, why string, derive derivation) rule {
	return rule{name: name, members: members, why: why, treatment: treatDerived, derive: derive}
}

// A derivation looks up the members that it needs, once, and returns the link that reads them.
type derivation func(s scope) link

// A Duty is state that a snapshot does not hold, though it matters.
type Duty struct {
	Structure string
	Members   []string
	Why       string
}

// Carried lists what the maker of a copy must carry, and check by other means.
func Carried() []Duty {
	var duties []Duty
	for _, t := range tables() {
		for _, r := range t.rules {
			if r.treatment == treatCarried {
				duties = append(duties, Duty{Structure: t.name, Members: strings.Fields(r.members), Why: r.why})
			}
		}
	}
	return duties
}

func tables() []*table {
	return []*table{
		&processTable, &parentTable, &taskTable, &threadTable, &nsproxyTable, &mempolicyTable,
		&credTable, &ownerCredTable, &keyringTable, &userNamespaceTable, &landlockTable, &selinuxTable, &apparmorTaskTable, &seccompTable,
		&mmTable, &areaTable, &mappedFileTable, &signalTable, &sighandTable, &sigpendingTable, &hrtimerTable, &posixTimerTable,
		&fsTable, &filesTable, &descriptorTable, &givenTable, &inodeTable, &namelessTable, &ownerTable, &lockTable,
		&pipeTable, &eventfdTable, &signalfdTable, &timerfdTable, &epollTable, &watchTable, &inotifyTable, &inotifyWatchTable,
		&socketTable, &sockTable, &reuseportTable, &inetTable, &ipv6Table, &connectionTable, &tcpTable, &tcp6Table,
		&connectedTable, &connected6Table, &endedTable, &ended6Table,
		&udpTable, &udp6Table, &unixTable, &ringTable, &netlinkTable, &pidfdTable,
	}
}
