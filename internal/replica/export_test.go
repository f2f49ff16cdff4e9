package replica

// LoosePointers is how much of a stream's index is in memory.
func (r *Replica) LoosePointers(stream string) int {
	tree := r.state.Stream(stream)
	return tree.Loose()
}
