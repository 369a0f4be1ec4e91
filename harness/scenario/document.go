package scenario

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"sort"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// document returns the root of the one YAML document in data.
func document(data []byte) (*yaml.Node, error) {
	roots, err := decode(data)
	switch {
	case err != nil:
		return nil, syntaxError(data, err)
	case len(roots) == 0:
		return nil, &Error{1, "the file holds no scenario"}
	case len(roots) > 1:
		return nil, &Error{roots[1].Line, "a file holds one scenario, and a second starts here"}
	}
	return roots[0].Content[0], nil
}

// decode returns the documents that are not empty.
func decode(data []byte) (docs []*yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		doc := new(yaml.Node)
		if err := decoder.Decode(doc); errors.Is(err, io.EOF) {
			return docs, nil
		} else if err != nil {
			return nil, err
		}
		if doc.Content[0].ShortTag() != "!!null" {
			docs = append(docs, doc)
		}
	}
}

var libraryPrefix = regexp.MustCompile(`^yaml: (line \d+: )?`)

// syntaxError finds the line of err as the shortest start of the file that fails in the same way. The library names
// no line for some mistakes, and for others the line before, or the start of the enclosing block.
func syntaxError(data []byte, err error) *Error {
	var ends []int
	end := 0
	for line := range bytes.Lines(data) {
		end += len(line)
		ends = append(ends, end)
	}
	line := sort.Search(len(ends)-1, func(i int) bool {
		end := ends[i]
		if strings.Contains(err.Error(), "UTF-8") { // the library reads past the line to find such a mistake
			return !utf8.Valid(data[:end])
		}
		if data[end] == 0 { // the other half of a newline in UTF-16
			end++
		}
		_, shorter := decode(data[:end])
		return shorter != nil && shorter.Error() == err.Error()
	})
	message := "not valid YAML: " + libraryPrefix.ReplaceAllString(err.Error(), "")
	switch start := data[:ends[line]]; {
	case bytes.Contains(start, []byte("\u00a0")):
		message += "; the file has a no-break space, where YAML needs a plain one"
	case bytes.Contains(start, []byte("\n\t")):
		message += "; indent with spaces, not tabs"
	case bytes.HasPrefix(start, []byte("```")):
		message += "; remove the Markdown fence"
	}
	return &Error{line + 1, message}
}
