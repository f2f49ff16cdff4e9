package state

import (
	"slices"

	"tideline/internal/core/wire"
)

const (
	// countLeapDivisor keeps the counts exact in JSON's numbers through hundreds of rescues.
	countLeapDivisor = 16
	// A group's generation has only 31 bits, so its base goes round in half of them.
	leastGenerationLeap, generationBases = 1 << 24, 1 << 30
)

// breakWithLostHistory applies a wire.Rescued.
func breakWithLostHistory(s *State, cluster wire.ClusterID) {
	leap := leapOf(cluster) / countLeapDivisor
	for _, part := range s.parts() {
		part.Restored(leap)
	}
	s.ErasureNumbers = append(slices.Clip(s.ErasureNumbers), wire.ErasureLeap{After: s.Cleaning.Erasures.Count(), Leap: leap})
	base := &s.Coordinators.BaseGeneration
	*base = (*base + leastGenerationLeap + uint32(leap%leastGenerationLeap)) % generationBases

}
