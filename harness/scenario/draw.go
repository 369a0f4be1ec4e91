package scenario

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Hash mixes values into 64 random-looking bits (the SplitMix64 finaliser, chained). Draws made from it need no
// generator state, so any process can repeat any one of them.
func Hash(values ...uint64) uint64 {
	var h uint64
	for _, v := range values {
		h += v + 0x9e3779b97f4a7c15
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}

// unit maps 64 random bits into the open interval (0, 1).
func unit(random uint64) float64 { return (float64(random>>12) + 0.5) / (1 << 52) }

// shuffle is a seeded permutation of [0, n) that takes no memory: a Feistel network, walked until it lands in range.
// A table would cost each process of a large run 16 MB.
type shuffle struct {
	n    int
	half int // bits in each half of a block
	key  uint64
}

const shuffleRounds = 6

func newShuffle(n int, key uint64) shuffle { return shuffle{n, bits.Len(uint(n))/2 + 1, key} }

func (s shuffle) forward(i int) int  { return s.walk(i, 0, 1) }
func (s shuffle) backward(i int) int { return s.walk(i, shuffleRounds-1, -1) }

func (s shuffle) walk(i, firstRound, step int) int {
	mask := uint64(1)<<s.half - 1
	for {
		left, right := uint64(i)>>s.half, uint64(i)&mask
		for r := range shuffleRounds {
			left, right = right, left^Hash(s.key+uint64(firstRound+r*step)<<32+right)&mask
		}
		if i = int(right<<s.half | left); i < s.n {
			return i
		}
	}
}

// zipf gives rank k, counted from 0, the weight (k+1)^-s. The standard library's generator needs s > 1.
type zipf struct {
	n int
	s float64
}

func (z zipf) weight(rank int) float64 { return math.Exp(-z.s * math.Log(float64(rank+1))) }

// area is the integral of x^-s from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s)
}

func (z zipf) inverseArea(a float64) float64 {
	if z.s == 1 {
		return math.Exp(a)
	}
	return math.Exp(math.Log1p(a*(1-z.s)) / (1 - z.s))
}

// draw returns a rank by rejection-inversion: the area under the convex curve around each whole number is at least
// that number's weight, and the excess is rejected.
func (z zipf) draw(key uint64) int {
	lo, hi := z.area(1.5)-1, z.area(float64(z.n)+0.5)
	for try := uint64(0); ; try++ {
		a := lo + unit(Hash(key, try))*(hi-lo)
		k := min(max(math.Round(z.inverseArea(a)), 1), float64(z.n))
		if a >= z.area(k+0.5)-z.weight(int(k)-1) {
			return int(k) - 1
		}
	}
}

// horizon returns a time by which comfortably more than k ranks have arrived, if each arrives after an exponential
// wait whose rate is its weight.
func (z zipf) horizon(k int) float64 {
	want := float64(k) + 4*math.Sqrt(float64(k)) + 8
	if want >= float64(z.n)/2 {
		return math.Inf(1)
	}
	for t := want / (z.area(float64(z.n)) + 1); ; t *= 1.05 {
		expected := 0.0
		for rank := 0; rank < z.n; {
			width := min(rank/16+1, z.n-rank)
			rank += width
			expected += float64(width) * -math.Expm1(-t*z.weight(rank-1))
		}
		if expected >= want {
			return t
		}
	}
}

// distinct draws k ranks without replacement, as the first k to arrive. It skips over the ranks that arrive after
// the horizon, so it costs O(k log k) however large n and however steep the weights.
func (z zipf) distinct(k int, horizon float64, rng *rand.Rand) []int {
	type arrival struct {
		at   float64
		rank int
	}
	arrivals := make([]arrival, 0, k+k/4)
	for len(arrivals) < k {
		arrivals = arrivals[:0]
		bound := math.Inf(1) // at least the rate of every rank still to come, times the horizon
		for rank := 0; ; rank++ {
			skip := rng.ExpFloat64() / bound
			if skip >= float64(z.n-rank) {
				break
			}
			rank += int(skip)
			w := z.weight(rank)
			if at := -math.Log1p(unit(rng.Uint64())*math.Expm1(-bound)) / w; at < horizon {
				arrivals = append(arrivals, arrival{at, rank})
			}
			bound = w * horizon
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	ranks := make([]int, k)
	for i := range ranks {
		ranks[i] = arrivals[i].rank
	}
	return ranks
}
