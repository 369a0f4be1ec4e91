package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"strings"

	"perch.example/perch/addr"
)

// nameOf turns a protobuf enum into this package's string for it, such as
// TASK_STATE_LOST into "lost". The unspecified value is "".
func nameOf[Name ~string](value fmt.Stringer, prefix string) Name {
	name := strings.ToLower(strings.TrimPrefix(value.String(), prefix))
	if name == "unspecified" {
		return ""
	}
	return Name(name)
}

// enumOf is the reverse of nameOf.
func enumOf[Enum ~int32, Name ~string](name Name, prefix string, values map[string]int32) (Enum, error) {
	value := values[prefix+strings.ToUpper(string(name))]
	if value == 0 && name != "" {
		return 0, invalid(fmt.Sprintf("there is no state %q", name))
	}
	return Enum(value), nil
}

// idFrom and locatorFrom read what the store wrote. An empty field is zero.
func idFrom(text string) addr.ID {
	id, _ := addr.ParseID(text)
	return id
}

func locatorFrom(text string) addr.Locator {
	locator, _ := addr.ParseLocator(text)
	return locator
}

func count32(name string, n int) (uint32, error) {
	if n < 0 || uint64(n) > math.MaxUint32 {
		return 0, invalid(fmt.Sprintf("%s is out of range: %d", name, n))
	}
	return uint32(n), nil
}

func each[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i, v := range from {
		to[i] = convert(v)
	}
	return to
}

// A page function fetches one page of a list, and the token of the next.
type page[T any] func(ctx context.Context, token string) (items []T, next string, err error)

// paged yields the items of every page. An error is the last thing yielded.
func paged[T any](ctx context.Context, fetch page[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for token := ""; ; {
			items, next, err := fetch(ctx, token)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if token = next; token == "" {
				return
			}
		}
	}
}
