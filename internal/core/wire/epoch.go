package wire

// LeaderEpoch is what Kafka's clients are shown for a term. It has 31 bits, and must never fall.
type LeaderEpoch int32

// Epoch is the term itself while that is small, as it is until an election leaps. From there it rises by one for every 2^32
// terms, so that leaps cannot use it up. Clients accept a new leader in the same epoch.
func (t Term) Epoch() LeaderEpoch {
	const slowEpochs = 1 << 28
	return LeaderEpoch(min(t, 1<<31-slowEpochs) + min(t>>32, slowEpochs-1))
}
