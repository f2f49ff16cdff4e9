package wire

// RemovalStatus is how the freeing of the log is getting on. Only a leader knows.
type RemovalStatus struct {
	Collection CollectionStatus
	// IsBlanking says that Collection describes a round of blanking instead. Status codes it.
	IsBlanking bool
	// ErasureSeconds is at least the age of the oldest erasure that has not ended.
	ErasureSeconds uint64
	// OverdueBytes is what the archive's rule would have deleted, but for the topics that outlive it.
	OverdueBytes  uint64
	RetentionWait string // Why the operator's rule is held back, if it is.
}

// CollectionStatus is the cleaner's account of its pass over the whole log. It is zero if there is none, and nothing is in the way of one.
type CollectionStatus struct {
	PassedBytes, LeftBytes uint64
	LeftSeconds            uint64 // At its pace so far.
	Wait                   string // What it is waiting for, unless it is copying.
}

func (s *RemovalStatus) Fields(c *Codec) {
	s.Collection.Fields(c)
	Uint(c, &s.ErasureSeconds)
	Uint(c, &s.OverdueBytes)
	c.Text(&s.RetentionWait)
}

func (s *CollectionStatus) Fields(c *Codec) {
	Uint(c, &s.PassedBytes)
	Uint(c, &s.LeftBytes)
	Uint(c, &s.LeftSeconds)
	c.Text(&s.Wait)
}
