package hidden

// Most files of /proc are a seq_file, which keeps the text that it has made and its reader has yet to take.

var (
	textFile, textBuffer   = memberOf("seq_file", "file"), memberOf("seq_file", "buf")
	textTaken, textUntaken = memberOf("seq_file", "from"), memberOf("seq_file", "count")
	textOffset, fileOffset = memberOf("seq_file", "read_pos"), memberOf("file", "f_pos")
)

// RestOfLine returns what the reader would get next, up to and with a newline, or nothing if that is a
// whole line. isKnown is false unless the file is a seq_file that has been read in part, and whose line ends within a page.
func (f File) RestOfLine() (rest []byte, isKnown bool, _ error) {
	const longest = 4096
	text, offset := f.private(), f.read(f.address, fileOffset)
	if f.err != nil || offset == 0 {
		return nil, false, f.err
	}
	guess := walk{Probe: f.Probe} // Another kind of file may keep anything there.
	if guess.read(text, textFile) != f.address || guess.read(text, textOffset) != offset {
		return nil, false, nil
	}
	taken, untaken := f.read(text, textTaken), min(f.read(text, textUntaken), longest)
	next := f.read(text, textBuffer) + taken
	if taken == 0 { // Its reader has been told of the end, as a monitor's has that will rewind, or has only set the offset.
		return nil, false, f.err
	}
	if f.byteAt(next-1) == '\n' {
		return nil, true, f.err
	}
	for at := uint64(0); at < untaken && f.err == nil; at++ {
		rest = append(rest, byte(f.byteAt(next+at)))
		if rest[at] == '\n' {
			return rest, true, f.err
		}
	}
	return nil, false, f.err
}
