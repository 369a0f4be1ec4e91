package trace

import "encoding/binary"

// epoll_wait takes its timeout in r10, which the kernel keeps through a call. So that may be shortened only if the program has no
// further use for it. A library's wrapper returns without another look, and by the ABI its caller expects nothing there. But a call
// that is inlined in a loop may leave r10 set for the next turn. This file reads the code to tell which it is.

// returnsWithoutR10 reports whether every path from an address reaches a return, and names r10 nowhere. It knows only the
// instructions that wrappers have, and is false at any other, such as a further system call.
func returnsWithoutR10(read func(at uint64, into []byte) error, from uint64) bool {
	const mostInstructions = 100
	seen := map[uint64]bool{}
	for open := []uint64{from}; len(open) > 0; {
		at := open[len(open)-1]
		open = open[:len(open)-1]
		if seen[at] {
			continue
		}
		seen[at] = true
		var text [32]byte
		if len(seen) > mostInstructions || read(at, text[:longestInstruction]) != nil {
			return false
		}
		next, isHarmless := successors(text[:], at)
		if !isHarmless {
			return false
		}
		open = append(open, next...)
	}
	return true
}

const longestInstruction = 15

// These are the bits of a REX prefix: a wide operand, and the high bits of the fields that name registers.
const rexWide, rexRegister, rexIndex, rexBase = 8, 4, 2, 1

// successors returns where an instruction may lead within its function. A call leads on, since a compiler that knows the callee may
// keep r10 across it. text has room beyond the instruction.
func successors(text []byte, at uint64) (_ []uint64, isHarmless bool) {
	const segment, repeat, mostPrefixes = 0x64, 0xf3, 2
	size := 0
	for size < mostPrefixes && (text[size] == segment || text[size] == repeat) {
		size++
	}
	var rex byte
	if text[size]&0xf0 == 0x40 {
		rex = text[size]
		size++
	}
	code := int(text[size])
	size++
	if code == 0x0f {
		code = 0x0f00 | int(text[size])
		size++
	}
	rest, end := text[size:], at+uint64(size)
	near, far := end+1+uint64(int8(rest[0])), end+4+uint64(int32(binary.LittleEndian.Uint32(rest)))
	switch {
	case code == 0xc3: // ret
		return nil, true
	case code == 0xeb: // jmp
		return []uint64{near}, true
	case code == 0xe9:
		return []uint64{far}, true
	case code&^0xf == 0x70: // a conditional jump
		return []uint64{end + 1, near}, true
	case code&^0xf == 0x0f80:
		return []uint64{end + 4, far}, true
	}
	operands, isHarmless := operandsSize(code, rex, rest)
	return []uint64{end + uint64(operands)}, isHarmless
}

// operandsSize takes an instruction that leads on to the next, and the bytes after its code.
func operandsSize(code int, rex byte, rest []byte) (_ int, isHarmless bool) {
	isArithmetic, variant := code < 0x40, rest[0]>>3&7
	immediate := 0
	switch {
	case code == 0x90, code == 0x98, code == 0x99, code == 0xc9: // nop, cltq, cltd and leave
		return 0, true
	case code&^0xf == 0x50: // push and pop
		return 0, !isR10(byte(code), rex&rexBase)
	case code&^7 == 0xb8 && rex&rexWide == 0: // mov of a constant
		return 4, !isR10(byte(code), rex&rexBase)
	case isArithmetic && code&7 == 4:
		return 1, true
	case isArithmetic && code&7 == 5, code == 0xe8: // The last is call.
		return 4, true
	case code == 0x80, code == 0x83, code == 0xc1, code == 0xc6 && variant == 0: // arithmetic, shifts and mov with a constant
		immediate = 1
	case code == 0x81, code == 0xc7 && variant == 0:
		immediate = 4
	case isArithmetic && code&7 < 4, code == 0x63, code >= 0x84 && code <= 0x8b, code == 0x8d: // movslq, test, xchg, mov and lea
	case code == 0xf7 && (variant == 2 || variant == 3), code == 0xff && variant == 2: // not, neg, and call through a pointer
	case code&^0xf == 0x0f40, code == 0x0f1e, code == 0x0f1f: // cmov, endbr64 and nop
	default:
		return 0, false
	}
	size, isHarmless := addressSize(rex, rest)
	return size + immediate, isHarmless
}

// addressSize takes a ModRM byte and what follows it.
func addressSize(rex byte, rest []byte) (size int, isHarmless bool) {
	const direct, indexed, absolute = 3, 4, 5
	mode, base := rest[0]>>6, rest[0]&7
	size, isHarmless = 1, !isR10(rest[0]>>3, rex&rexRegister)
	if mode != direct && base == indexed {
		size, base, isHarmless = 2, rest[1]&7, isHarmless && !isR10(rest[1]>>3, rex&rexIndex)
	}
	switch {
	case mode == 1:
		size++
	case mode == 2, mode == 0 && base == absolute:
		size += 4
	}
	return size, isHarmless && !isR10(base, rex&rexBase)
}

// isR10 takes a field that names a register in its low three bits, and that field's bit of the prefix.
func isR10(field, high byte) bool { return high != 0 && field&7 == r10&7 }
