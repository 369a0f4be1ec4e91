package rpc

import (
	"strconv"
	"strings"
	"time"
)

// A request id may end in a date: a reading of the store's own clock from before the request was first sent. It is
// part of the id so that it goes wherever a caller keeps or repeats that.
const dateMark = "@since-"

// Date returns the text that dates a request id. A restore sets the clock back, so the date also names the store's last census.
func Date(clock time.Duration, census uint32) string {
	text := dateMark + strconv.FormatInt(clock.Milliseconds(), 10)
	if census != 0 {
		text += "-" + strconv.FormatUint(uint64(census), 10)
	}
	return text
}

// Belated marks a date as added to an id that may have been sent before without one. The mark is a leading zero, which
// earlier releases pass over.
func Belated(date string) string { return strings.Replace(date, dateMark, dateMark+"0", 1) }

// A Since is what Date was given.
type Since struct {
	Clock   time.Duration
	Census  uint32
	Belated bool
}

// CutDate splits a request id from its date, if it has one.
func CutDate(requestID string) (id string, since Since, dated bool) {
	i := strings.LastIndex(requestID, dateMark)
	if i < 0 {
		return requestID, since, false
	}
	const bits = 43 // of milliseconds that fit a Duration
	clock, rest, restored := strings.Cut(requestID[i+len(dateMark):], "-")
	ms, err := strconv.ParseUint(clock, 10, bits)
	var census uint64
	if err == nil && restored {
		census, err = strconv.ParseUint(rest, 10, 32)
	}
	if err != nil {
		return requestID, since, false
	}
	return requestID[:i], Since{time.Duration(ms) * time.Millisecond, uint32(census), len(clock) > 1 && clock[0] == '0'}, true
}
