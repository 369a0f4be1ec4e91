package wire

// An EngineName is a way in which a host's mover carries processes. Zero means that it has not said.
type EngineName uint8

// The numbers are stored and sent. They need cluster version 0.7.
const (
	Standby EngineName = iota + 1
	CRIU
)

// An Engine says what carries a task in a live move.
type Engine struct {
	Name EngineName
	// NotStandby says why that is not the standby, unless the standby is switched off.
	NotStandby string
}
