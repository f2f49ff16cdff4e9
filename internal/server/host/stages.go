package host

import "tideline/internal/net/stage"

// The stages that the host runs. Each kind of job is one too.
var (
	turnStage    = stage.Named("turn")
	courierStage = stage.Named("courier")
)
