package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"

	"perch.example/perch/addr"
)

// plain escapes whatever a terminal would obey instead of show: control
// characters, bidirectional overrides and bytes that are not UTF-8.
func plain(text string) string {
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(r) && (r != utf8.RuneError || size > 1) {
			out.WriteString(text[:size])
		} else {
			quoted := strconv.Quote(text[:size])
			out.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return out.String()
}

// plainJSON does the same to whole lines of JSON, without changing their meaning.
// encoding/json leaves DEL, the C1 controls and the overrides as they are.
type plainJSON struct{ io.Writer }

func (w plainJSON) Write(line []byte) (int, error) {
	out := make([]byte, 0, len(line))
	for _, r := range string(line) {
		if r == '\n' || strconv.IsGraphic(r) {
			out = utf8.AppendRune(out, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			out = fmt.Appendf(out, `\u%04x`, unit)
		}
	}
	if _, err := w.Writer.Write(out); err != nil {
		return 0, err
	}
	return len(line), nil
}

func (a *app) printJSON(value any) error {
	encoder := json.NewEncoder(plainJSON{a.stdout})
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// say prints one line for people.
func (a *app) say(format string, args ...any) error {
	_, err := fmt.Fprintln(a.stdout, plain(fmt.Sprintf(format, args...)))
	return err
}

// result prints a value for scripts, or a line for people.
func (a *app) result(value any, format string, args ...any) error {
	if a.json {
		return a.printJSON(value)
	}
	return a.say(format, args...)
}

// rowsPerBlock bounds the rows that a table holds in order to align them.
const rowsPerBlock = 10_000

// A table prints aligned columns, or with --json one object for each row.
type table struct {
	app  *app
	text *tabwriter.Writer
	rows int
}

func (a *app) newTable(header ...string) *table {
	t := &table{app: a, text: tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)}
	if !a.json {
		fmt.Fprintln(t.text, strings.Join(header, "\t"))
	}
	return t
}

// A row is a record that can be shown either way.
type row interface{ cells() []any }

func (t *table) add(r row) error {
	if t.app.json {
		return t.app.printJSON(r)
	}
	var line []string
	for _, cell := range r.cells() {
		text := plain(fmt.Sprint(cell))
		if text == "" || cell == addr.Locator(0) {
			text = "-"
		}
		line = append(line, text)
	}
	fmt.Fprintln(t.text, strings.Join(line, "\t"))
	if t.rows++; t.rows%rowsPerBlock == 0 {
		return t.flush()
	}
	return nil
}

func (t *table) flush() error { return t.text.Flush() }

// printRows prints a table of what a listing yields. If the listing fails at once,
// it prints nothing.
func printRows[T any, R row](a *app, header []string, list iter.Seq2[T, error], convert func(T) R) error {
	t := a.newTable(header...)
	for item, err := range list {
		if err == nil {
			err = t.add(convert(item))
		}
		if err != nil {
			if t.rows > 0 {
				_ = t.flush()
			}
			return err
		}
	}
	return t.flush()
}

// listOf makes a listing that cannot fail.
func listOf[T any](items iter.Seq[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		items(func(item T) bool { return yield(item, nil) })
	}
}

func printSlice[R row](a *app, header []string, rows ...R) error {
	return printRows(a, header, listOf(slices.Values(rows)), func(r R) R { return r })
}

// count writes a number with its noun, such as "1 task" or "2 tasks".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

func isTerminal(w io.Writer) bool {
	f, ok := w.(interface{ Fd() uintptr })
	return ok && term.IsTerminal(int(f.Fd())) && os.Getenv("TERM") != "dumb"
}
