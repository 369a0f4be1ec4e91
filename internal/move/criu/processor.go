package criu

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/cpu"

	"perch.example/perch/mover"
)

// features says which this machine's processors have. A program picks its instructions by these as it starts, and would
// crash on a target that lacks one. CRIU compares only the registers.
func features() map[string]bool {
	all := map[string]bool{"amd64": false, "arm64": false}
	all[runtime.GOARCH] = true
	for _, family := range []any{cpu.X86, cpu.ARM64} {
		for field, value := range reflect.ValueOf(family).Fields() {
			if name, is := strings.CutPrefix(field.Name, "Has"); is {
				all[name] = all[name] || value.Bool()
			}
		}
	}
	delete(all, "ERMS") // which says only that a copy is fast
	maps.Copy(all, availableBarriers())
	return all
}

// neededFeatures are this machine's, less the barriers to speculation that no thread of some trees has raised, and then
// the trees' likenesses.
func neededFeatures(trees []Tree, isDryRun bool) ([]byte, error) {
	raised, err := raisedBarriers(trees)
	if err != nil {
		return nil, err
	}
	all := features()
	for _, b := range barriers {
		all[b.name] = raised[b.name]
	}
	alike, err := neededLikenesses(trees, isDryRun)
	if err != nil {
		return nil, err
	}
	if isDryRun { // A move sends them after the features, where 0.7 reads them.
		limits, err := highestLimits(trees)
		if err != nil {
			return nil, err
		}
		alike = append(alike, limits.asHashes()...)
	}
	if len(all)+len(alike) > math.MaxUint8 {
		return nil, errors.New("the task has too many AppArmor profiles to list")
	}
	return encodeFeatures(all, alike...), nil
}

// A feature travels as a short hash of its name, since a report has little room.
type featureHash [3]byte

func hashFeature(name string) featureHash {
	sum := sha256.Sum256([]byte(name))
	return featureHash(sum[:])
}

// encodeFeatures returns a count, a hash of each that a machine has, and some more hashes.
func encodeFeatures(all map[string]bool, more ...featureHash) []byte {
	var hashes []featureHash
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if all[name] {
			hashes = append(hashes, hashFeature(name))
		}
	}
	encoded := []byte{byte(len(hashes) + len(more))}
	for _, hash := range append(hashes, more...) {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

// CheckProcessor reads the features with which a report's needs begin, and returns the rest. If this machine lacks one,
// the error is a [mover.Obstacle].
func CheckProcessor(needs []byte) (rest []byte, err error) {
	const size = len(featureHash{})
	if len(needs) == 0 || len(needs) <= int(needs[0])*size {
		return nil, errors.New("the source's list of its processors' features is cut short")
	}
	end, ours, names := 1+int(needs[0])*size, features(), map[featureHash]string{}
	for name := range ours {
		names[hashFeature(name)] = name
	}
	var lacking []string
	var hashes []featureHash
	for hash := range slices.Chunk(needs[1:end], size) {
		hashes = append(hashes, featureHash(hash))
		if name, known := names[featureHash(hash)]; known && !ours[name] { // a later build may know more
			lacking = append(lacking, name)
		}
	}
	if len(lacking) > 0 {
		return needs[end:], mover.Obstacle{
			Reason: fmt.Sprintf("the target's processors lack %.200s, which the task may be using", strings.Join(lacking, ", ")),
			Remedy: "choose another target, or stop it and start it there",
		}
	}
	if err := checkLikenesses(hashes); err != nil {
		return needs[end:], err
	}
	return needs[end:], limitsAmong(hashes).check()
}

// processor is the carrier that refuses such a target before the freeze, and one that cannot give the task its limits on
// resources. Those follow the features in its stream, where release 0.6 passes over them.
type processor struct{}

func (processor) Name() string { return "processor" }

func (processor) Assess(_ context.Context, trees []Tree, report *mover.Report) (err error) {
	report.Needs, err = neededFeatures(trees, true)
	return err
}

func (processor) SendAhead(_ context.Context, trees []Tree, to io.Writer) error {
	needed, err := neededFeatures(trees, false)
	if err != nil {
		return err
	}
	limits, err := highestLimits(trees)
	if err != nil {
		return err
	}
	for _, limit := range limits {
		needed = binary.LittleEndian.AppendUint64(needed, limit)
	}
	_, err = to.Write(needed)
	return err
}

func (processor) ReceiveAhead(_ context.Context, _ []Tree, from io.Reader) error {
	theirs, err := io.ReadAll(io.LimitReader(from, pieceSize))
	if err != nil {
		return err
	}
	rest, err := CheckProcessor(theirs)
	if err != nil {
		return err
	}
	limits := make(hardLimits, len(rest)/8)
	for resource := range limits {
		limits[resource] = binary.LittleEndian.Uint64(rest[8*resource:])
	}
	return limits.check()
}

func (processor) Send(context.Context, []Tree, io.Writer) error    { return nil }
func (processor) Receive(context.Context, []Tree, io.Reader) error { return nil }
func (processor) Keep() error                                      { return nil }
func (processor) Discard(mover.Fate) error                         { return nil }
