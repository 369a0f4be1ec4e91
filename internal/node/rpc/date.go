package rpc

import (
	"strconv"
	"strings"
	"time"
)

// A request id may end in a date: a reading of the store's own clock from before the request was first sent. It is
// part of the id so that it goes wherever a caller keeps or repeats that.
const dateMark = "@since-"

// Date returns the text that dates a request id.
func Date(clock time.Duration) string { return dateMark + strconv.FormatInt(clock.Milliseconds(), 10) }

// CutDate splits a request id from its date, if it has one.
func CutDate(requestID string) (id string, clock time.Duration, dated bool) {
	i := strings.LastIndex(requestID, dateMark)
	if i < 0 {
		return requestID, 0, false
	}
	const bits = 43 // of milliseconds that fit a Duration
	ms, err := strconv.ParseUint(requestID[i+len(dateMark):], 10, bits)
	if err != nil {
		return requestID, 0, false
	}
	return requestID[:i], time.Duration(ms) * time.Millisecond, true
}
