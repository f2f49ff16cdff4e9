package streams

// Obstacle is why a write cannot be decided yet. Of several, the highest counts.
type Obstacle uint8

// The obstacles.
const (
	NoObstacle Obstacle = iota
	// Unapplied ends once more of the log has been applied.
	Unapplied
	// Unloaded ends once Loads has been called often enough.
	Unloaded
	// Unfetched ends once the files have been searched.
	Unfetched
	// Crowded ends with the generation: memory is full, and the rows in it cannot be written out.
	Crowded
)
