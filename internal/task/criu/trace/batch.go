package trace

// A Small is a system call with small arguments. Its fourth is the address of Data.
type Small struct {
	Number uint32
	Args   [3]uint32
	Data   [16]byte
}
