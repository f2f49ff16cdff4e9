package segments

import (
	"slices"

	"tideline/internal/core/wire"
)

// Consents lists the members whose settings allow old entries to be deleted. It is never changed in place.
type Consents []wire.Consent

// Of is how many bytes of the newest log a replica wants kept, or 0 if it wants all of them or has not said.
func (cs Consents) Of(node wire.NodeID) uint64 {
	for _, consent := range cs {
		if consent.Node == node {
			return consent.Beyond
		}
	}
	return 0
}

// With replaces one replica's consent.
func (cs Consents) With(latest wire.Consent) Consents {
	cs = slices.DeleteFunc(slices.Clone(cs), func(earlier wire.Consent) bool { return earlier.Node == latest.Node })
	if latest.Beyond > 0 {
		cs = append(cs, latest)
	}
	return cs
}

func (cs Consents) Without(removed []wire.NodeID) Consents {
	return slices.DeleteFunc(slices.Clone(cs), func(consent wire.Consent) bool { return slices.Contains(removed, consent.Node) })
}
