package main

import (
	"fmt"
	"maps"
	"slices"

	"tideline/client"
)

// placementWarning says what is wrong with the voters' zones, if they have any and anything is.
func placementWarning(zones []string) string {
	voters := map[string]int{}
	for _, zone := range zones {
		voters[zone]++
	}
	switch unplaced := voters[""]; unplaced {
	case 0:
	case len(zones):
		return ""
	default:
		return fmt.Sprintf("%d of the %d voters have no zone. Give every node one, or bytes will cross zones needlessly.", unplaced, len(zones))
	}
	for _, zone := range slices.Sorted(maps.Keys(voters)) {
		if left := len(zones) - voters[zone]; left <= len(zones)/2 {
			return fmt.Sprintf("Zone %s has %d of the %d voters, so its loss would stop the log, and could lose acknowledged entries. "+
				"Spread them over three zones or more.", zone, voters[zone], len(zones))
		}
	}
	return ""
}

// placementOf judges nothing while a voter does not answer, since only a node itself says where it is.
func placementOf(status client.Status) string {
	var zones []string
	for _, node := range status.Nodes {
		if node.Learner || isRelay(node) {
			continue
		}
		if node.Status == nil {
			return ""
		}
		zones = append(zones, node.Status.Zone)
	}
	return placementWarning(zones)
}
