// Package notice lets pure code say what happened. The host turns notices into log lines. The simulator counts them,
// and fails a sweep in which one never occurs, because that means a state of the protocol went untested.
package notice

import "fmt"

// Level is how much an operator should care.
type Level uint8

// The levels. A Trace notice has no text and costs almost nothing.
const (
	Trace Level = iota
	Info
	Warning
)

// Name identifies a kind of notice.
type Name string

// Notice is one thing that happened.
type Notice struct {
	Name  Name
	Level Level
	Text  string
}

// Board collects notices until the replica's driver takes them.
type Board struct{ posted []Notice }

// Trace notes that a rare state was reached.
func (b *Board) Trace(name Name) { b.posted = append(b.posted, Notice{Name: name}) }

// Info explains a normal change in one line.
func (b *Board) Info(name Name, format string, args ...any) {
	b.posted = append(b.posted, Notice{Name: name, Level: Info, Text: fmt.Sprintf(format, args...)})
}

// Warn explains trouble in one line.
func (b *Board) Warn(name Name, format string, args ...any) {
	b.posted = append(b.posted, Notice{Name: name, Level: Warning, Text: fmt.Sprintf(format, args...)})
}

// Take returns what has been posted since the last call.
func (b *Board) Take() []Notice {
	posted := b.posted
	b.posted = nil
	return posted
}
