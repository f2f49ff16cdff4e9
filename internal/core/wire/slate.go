package wire

// Slate decodes the replies that a client gets most of, Results and Entries, into memory that it uses again.
type Slate struct {
	// Messages are those decoded since the last Wipe.
	Messages []Message

	coder   Coder
	results []Result
	entries []Entries
}

// Add decodes a message as Decode does.
func (s *Slate) Add(data []byte) error {
	message, err := s.coder.decode(data, s.fresh)
	if err == nil {
		s.Messages = append(s.Messages, message)
	}
	return err
}

func (s *Slate) fresh(tag uint8) Message {
	switch tag {
	case tagResult:
		s.results = append(s.results, Result{})
		return &s.results[len(s.results)-1]
	case tagEntries:
		s.entries = append(s.entries, Entries{})
		return &s.entries[len(s.entries)-1]
	}
	return freshMessage(tag)
}

// Wipe forgets the messages. Nothing may use their Results or Entries afterwards.
func (s *Slate) Wipe() {
	clear(s.Messages)
	clear(s.entries)
	s.Messages, s.results, s.entries = s.Messages[:0], s.results[:0], s.entries[:0]
}
