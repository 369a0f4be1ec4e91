package criu

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/rlimit"
	"perch.example/perch/mover"
)

// Without CAP_SYS_RESOURCE, CRIU cannot give a process a hard limit above its own, which is the mover's. It ignores that
// failure, and the process then has both of CRIU's limits. This file lowers such a limit or refuses it, as package rlimit says.

// hardLimits has one for each resource, in order.
type hardLimits []uint64

// highestLimits returns the highest that any process of some trees has.
func highestLimits(trees []Tree) (highest hardLimits, _ error) {
	for _, tree := range trees {
		err := tree.eachProcess(func(pid int, _ status) error {
			own, err := readHardLimits(pid)
			for resource, limit := range own {
				if resource == len(highest) {
					highest = append(highest, 0)
				}
				highest[resource] = max(highest[resource], limit)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return highest, nil
}

// readHardLimits goes through /proc, since prlimit shows another user's only with that capability. A process that has
// ended has none.
func readHardLimits(pid int) (all hardLimits, _ error) {
	const nameWidth = 26
	text, err := readProc(procPath(pid, "limits"))
	if gone(err) {
		return nil, nil
	}
	_, rows, _ := strings.Cut(string(text), "\n")
	for row := range strings.Lines(rows) {
		words := strings.Fields(row[min(nameWidth, len(row)):])
		if len(words) < 2 {
			return nil, fmt.Errorf("/proc shows a limit as %q", row)
		}
		limit := uint64(unix.RLIM_INFINITY)
		if words[1] != "unlimited" {
			if limit, err = strconv.ParseUint(words[1], 10, 64); err != nil {
				return nil, err
			}
		}
		all = append(all, limit)
	}
	return all, err
}

// check fails unless this host can give each, or may lower it.
func (all hardLimits) check() error {
	for resource, wanted := range all {
		if _, err := givableLimit(resource, wanted); err != nil {
			return err
		}
	}
	return nil
}

// limitsMark precedes the limits in a dry run's report, where they come last among the hashes of features. A target of 0.7 passes
// over them.
var limitsMark = hashFeature("hard limits")

// asHashes packs each limit as a varint that is one greater, so that an unlimited one takes a byte.
func (all hardLimits) asHashes() []featureHash {
	packed := []byte{byte(len(all))}
	for resource, limit := range all {
		if rlimit.FollowsMemory(resource) { // Any target will do, and tasks whose needs are equal share its answer.
			limit = 0
		}
		packed = binary.AppendUvarint(packed, limit+1)
	}
	hashes := []featureHash{limitsMark}
	for piece := range slices.Chunk(packed, len(limitsMark)) {
		var padded featureHash
		copy(padded[:], piece)
		hashes = append(hashes, padded)
	}
	return hashes
}

// limitsAmong reads what asHashes wrote. A source of 0.7 writes none.
func limitsAmong(hashes []featureHash) (all hardLimits) {
	mark := slices.Index(hashes, limitsMark)
	if mark < 0 || mark == len(hashes)-1 {
		return nil
	}
	var packed []byte
	for _, piece := range hashes[mark+1:] {
		packed = append(packed, piece[:]...)
	}
	for count, rest := int(packed[0]), packed[1:]; len(all) < count; {
		limit, size := binary.Uvarint(rest)
		if size <= 0 {
			break
		}
		all, rest = append(all, limit-1), rest[size:]
	}
	return all
}

// givableLimit returns the hard limit that a restored process gets.
func givableLimit(resource int, wanted uint64) (uint64, error) {
	var own unix.Rlimit
	if err := unix.Getrlimit(resource, &own); err != nil {
		return 0, os.NewSyscallError("getrlimit", err)
	}
	switch {
	case wanted <= own.Max || rlimit.MayRaise():
		return wanted, nil
	case rlimit.FollowsMemory(resource):
		return own.Max, nil
	}
	return 0, mover.Obstacle{
		Reason: fmt.Sprintf("the task's hard limit on resource %d of setrlimit is above the %d that the target can give", resource, own.Max),
		Remedy: "raise that limit of the target's agent, or give the agent CAP_SYS_RESOURCE",
	}
}

// fitLimits puts the limits that this host can give in a dumped process's image.
func fitLimits(images Images, process int) error {
	if rlimit.MayRaise() {
		return nil
	}
	var entry core.CoreEntry
	magic, err := readImage(images.core(process), &entry)
	if err != nil {
		return err
	}
	changed := false
	for resource, limit := range entry.GetTc().GetRlimits().GetRlimits() {
		hard, err := givableLimit(resource, limit.GetMax())
		if err != nil {
			return err
		}
		if hard != limit.GetMax() {
			*limit.Cur, *limit.Max, changed = min(limit.GetCur(), hard), hard, true
		}
	}
	if !changed {
		return nil
	}
	return writeImage(images.core(process), magic, &entry)
}
