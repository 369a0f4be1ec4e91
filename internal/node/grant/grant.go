// Package grant derives the generations of the datagram key, which the store replaces after each revocation.
//
// Replicas share a seed, from which each generation's secret follows. A node is granted the secrets that it needs, and
// mixes them with the keys in its files. So the log and backups hold no secret, a restored store can speak to a fleet that
// is ahead of it, and replacing the files' keys still shuts out whoever has stolen a seed.
package grant

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"perch.example/perch/internal/wire"
)

// keptGenerations is how many revocations a host can miss, and still be fenced at once. Only a seed gives the keys before those.
const keptGenerations = 8

// A Grant is what a node needs at one step. The zero Grant is that of a cluster which has revoked nobody.
type Grant struct {
	Step wire.KeyStep `json:"step"`
	// Secrets start with that of Step.Newest, and go back. Generation 0 has none.
	Secrets [][]byte `json:"secrets"`
	// Receipt lets the node prove to a store that has lost history what it had decided.
	Receipt []byte `json:"receipt"`
}

// earliest is the first generation whose secret a step's grant has.
func earliest(s wire.KeyStep) uint32 { return max(s.Oldest(), keptGenerations+1) - keptGenerations }

// Check returns an error if the grant lacks a secret.
func (g Grant) Check() error {
	short := func(secret []byte) bool { return len(secret) != sha256.Size }
	if g.Step.Newest() < g.Step.Oldest() || len(g.Secrets) != int(g.Step.Newest()+1-earliest(g.Step)) || slices.ContainsFunc(g.Secrets, short) {
		return errors.New("the store's keys are incomplete")
	}
	return nil
}

// Keys returns what a node accepts, given the keys in its files. It seals with the first.
func (g Grant) Keys(files []wire.Key) []wire.Key {
	keys := g.derive(g.Step.InUse(), files)
	for generation := g.Step.Oldest(); generation <= g.Step.Newest(); generation++ {
		if generation != g.Step.InUse() {
			keys = append(keys, g.derive(generation, files)...)
		}
	}
	return keys
}

// Retired returns the keys that a host which was away may still have, given the present and retired ones in the files.
func (g Grant) Retired(files, retired []wire.Key) []wire.Key {
	keys := g.derive(g.Step.Oldest(), retired)
	for generation := g.Step.Oldest(); generation > 0 && g.Step.Oldest()-generation < keptGenerations; generation-- {
		keys = append(keys, g.derive(generation-1, slices.Concat(files, retired))...)
	}
	return keys
}

// idStride keeps generations' key ids apart, since those of the files' keys count up by one.
const idStride = 28

func (g Grant) derive(generation uint32, files []wire.Key) []wire.Key {
	keys := slices.Clone(files)
	for i, k := range keys {
		if generation > 0 {
			keys[i] = mix(generation, g.Secrets[g.Step.Newest()-generation], k)
		}
	}
	return keys
}

func mix(generation uint32, secret []byte, file wire.Key) wire.Key {
	id := uint8((uint64(file.ID)-1+idStride*uint64(generation))%255 + 1)
	return wire.Key{ID: id, Secret: [sha256.Size]byte(mac(secret, "key", file.Secret[:]))}
}

func mac(key []byte, purpose string, data []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte("perch " + purpose + "\x00"))
	h.Write(data)
	return h.Sum(nil)
}

// A Seed is the secret that only replicas have.
type Seed [32]byte

// Sum tells seeds apart, and gives nothing of one away. It is never zero.
func (s Seed) Sum() uint64 { return binary.BigEndian.Uint64(mac(s[:], "sum", nil))>>1 | 1 }

// Grant returns the grant of a step. Its receipt carries the note, which is not kept secret.
func (s Seed) Grant(step wire.KeyStep, note []byte) Grant {
	signed := append(binary.BigEndian.AppendUint32(nil, uint32(step)), note...)
	g := Grant{Step: step, Receipt: append(mac(s[:], "receipt", signed), signed...)}
	for generation := step.Newest(); generation >= earliest(step); generation-- {
		g.Secrets = append(g.Secrets, s.secret(generation))
	}
	return g
}

func (s Seed) secret(generation uint32) []byte {
	return mac(s[:], "generation", binary.BigEndian.AppendUint32(nil, generation))
}

// Draw returns at random a key that a host may have had by a step, given every key of the files, newest first. It fails
// if it draws one that Retired gives for the first recent of those, or one that needs a seed and has none.
func Draw(seed *Seed, step wire.KeyStep, files []wire.Key, recent int) (key wire.Key, ok bool) {
	age, file := drawAge(int(step.Oldest())+1), drawAge(len(files))
	switch generation := step.Oldest() - uint32(age); {
	case age <= keptGenerations && file < recent, generation > 0 && seed == nil:
		return key, false
	case generation == 0:
		return files[file], true
	default:
		return mix(generation, seed.secret(generation), files[file]), true
	}
}

// drawAge returns a number below n. Each doubling of it is equally likely, so a long history hardly delays a recent key.
func drawAge(n int) int { return min(int(math.Pow(float64(n+1), rand.Float64())), n) - 1 }

// Open returns what Grant was given, if this seed made the receipt.
func (s Seed) Open(receipt []byte) (step wire.KeyStep, note []byte, ok bool) {
	if len(receipt) < sha256.Size+4 || !hmac.Equal(receipt[:sha256.Size], mac(s[:], "receipt", receipt[sha256.Size:])) {
		return 0, nil, false
	}
	return wire.KeyStep(binary.BigEndian.Uint32(receipt[sha256.Size:])), receipt[sha256.Size+4:], true
}
