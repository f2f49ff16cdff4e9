package wire

// A place is the number by which a reader goes on. It is an index, unless the read is from a time that none of its entries has reached.
// No index will do then, since the next entry may or may not be late enough. Such places lie above every index, and below 2^53, so
// JSON keeps them exact. They span 71,000 years on each side of 1970.
const (
	firstDatedPlace = 1 << 52
	placeOf1970     = 3 << 51
	datedPlacesEnd  = 1 << 53
)

// PlaceOfTime takes milliseconds since 1970.
func PlaceOfTime(time int64) uint64 {
	return uint64(placeOf1970 + min(max(time, firstDatedPlace-placeOf1970), datedPlacesEnd-placeOf1970-1))
}

// StartAtPlace is the Origin and From of a read that goes on from a place.
func StartAtPlace(place uint64) (Origin, uint64) {
	if firstDatedPlace <= place && place < datedPlacesEnd {
		return FromTime, place - placeOf1970
	}
	return FromIndex, place
}
