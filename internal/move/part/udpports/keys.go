package udpports

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/peek"
)

// Keys are those of the hash by which one network namespace chooses among a group's sockets.
type Keys struct {
	// Four and Six start the hash of a flow of each family. Sender starts that of an IPv6 sender's address, which is part of it.
	Four, Six, Sender uint32
}

// in adds what a namespace mixes into its machine's keys.
func (k Keys) in(mix uint32) Keys { return Keys{k.Four + mix, k.Six + mix, k.Sender} }

// keysOf returns nil if a group chooses by something else, or if this kernel's hash is not the one that this package knows.
func keysOf(group hidden.PortGroup) (*Keys, error) {
	if group.HasOwnProgram {
		return nil, nil
	}
	if group.FlowProgram != 0 {
		has, err := readParameters(group.FlowProgram)
		if err != nil || has.Group == group.Address && has.ID == group.ID { // Otherwise the group has outgrown the program.
			return &has.Keys, err
		}
	}
	machine, err := machineKeys()
	if machine == nil || err != nil {
		return nil, err
	}
	if byProcessor, err := group.ChoosesByProcessor(); byProcessor || err != nil {
		return nil, err
	}
	mix, err := group.Mix()
	return new(machine.in(mix)), err
}

// Prepare finds this kernel's keys ahead of a freeze, which takes tens of milliseconds once. A [Survey] reports a failure.
func Prepare() { _, _ = machineKeys() }

var machineKeys = sync.OnceValues(findKeys)

// findKeys tries the variables that the kernel's two hash functions read, since few kernels have symbols for the keys themselves. It
// believes only keys with which the program repeats the kernel's own choices.
func findKeys() (found *Keys, _ error) {
	probe, err := hidden.NewProbe(0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = probe.Close() }()
	threads, err := probe.Threads()
	if err != nil {
		return nil, err
	}
	err = withTrial(threads[os.Getpid()], func(t *trial) error { // Its first datagrams have the kernel draw its keys, if none had before.
		four, err := variablesOf(probe, "udp_ehashfn")
		if err != nil {
			return err
		}
		six, err := variablesOf(probe, "udp6_ehashfn")
		if err != nil {
			return err
		}
		found, err = t.choose(four, six)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("learn how this kernel chooses among the sockets of a UDP port: %w", err)
	}
	return found, nil
}

// variablesOf returns the values of the 32-bit variables that the start of a function loads or adds, in the code of x86-64. It may
// return some more, and returns none for a function that the kernel does not name.
func variablesOf(probe *hidden.Probe, function string) (values []uint32, _ error) {
	const (
		searched             = 512
		load, add            = 0x8b, 0x03
		operandBits, nearRIP = 0xc7, 0x05
		instructionSize      = 6
	)
	symbols, err := peek.Symbols(function)
	if err != nil { // The kernel is older than any whose hash is known here.
		return nil, nil
	}
	for start := range symbols {
		code, err := probe.Bytes(start, searched)
		if err != nil {
			return nil, err
		}
		for at := 0; at+instructionSize <= len(code); at++ {
			if code[at] != load && code[at] != add || code[at+1]&operandBits != nearRIP {
				continue
			}
			distance := int32(binary.LittleEndian.Uint32(code[at+2:]))
			value, err := probe.Bytes(start+uint64(at+instructionSize)+uint64(distance), 4)
			if err == nil { // Otherwise those bytes only looked like such an instruction.
				values = append(values, binary.LittleEndian.Uint32(value))
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values), nil
}

var errNoSteering = errors.New("the program that repeats its choices has no effect")

// choose returns nil unless some of the candidates are the keys of both families.
func (t *trial) choose(four, six []uint32) (*Keys, error) {
	var fours, sixes []Keys
	for _, key := range four {
		fours = append(fours, Keys{Four: key})
	}
	for _, key := range six {
		for _, sender := range six {
			sixes = append(sixes, Keys{Six: key, Sender: sender})
		}
	}
	forFour, err := t.firstThatRepeats(&t.four, fours)
	if forFour == nil {
		return nil, err
	}
	forSix, err := t.firstThatRepeats(&t.six, sixes)
	if forSix == nil {
		return nil, err
	}
	return &Keys{forFour.Four, forSix.Six, forSix.Sender}, nil
}

func (t *trial) firstThatRepeats(f *flows, candidates []Keys) (*Keys, error) {
	for _, keys := range candidates {
		repeats, err := t.repeats(f, keys)
		if err != nil {
			return nil, err
		}
		if !repeats {
			continue
		}
		// A program that left every choice to the kernel would pass too.
		if repeats, err := t.repeats(f, keys.in(1)); repeats || err != nil {
			return nil, errors.Join(err, errNoSteering)
		}
		return &keys, nil
	}
	return nil, nil
}
