package web

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"tideline/internal/core/wire"
)

// typeCBOR is an append with the fields of JSON's, whose keys and values may be byte strings. Nothing scans those, so it is many times
// cheaper to decode. See journal/decisions/clients/three-clients-over-http.md.
const typeCBOR = "application/cbor"

// An entry is decoded by itself, so that its headers can be charged for before the next entry's are built.
var appendDecoder, entryDecoder = strictCBOR(maxItems), strictCBOR(wire.MaxHeaders)

// strictCBOR refuses what decodeJSON does.
func strictCBOR(longestArray int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		DupMapKey: cbor.DupMapKeyEnforcedAPF, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, TagsMd: cbor.TagsForbidden,
		MaxArrayElements: longestArray,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// encodedEntry is a part of the body, which outlives it.
type encodedEntry []byte

func (e *encodedEntry) UnmarshalCBOR(data []byte) error {
	*e = data
	return nil
}

// UnmarshalCBOR takes a string of text or of bytes.
func (t *jsonText) UnmarshalCBOR(data []byte) error {
	const typeShift, byteString = 5, 2
	if data[0]>>typeShift == byteString {
		return entryDecoder.Unmarshal(data, (*cbor.ByteString)(t))
	}
	return entryDecoder.Unmarshal(data, (*string)(t))
}

func (v *visit) appendCBOR() error {
	if err := v.understood(); err != nil {
		return err
	}
	body, err := v.body()
	if err != nil {
		return err
	}
	var request struct {
		appendRequest
		Entries []encodedEntry `json:"entries"`
	}
	err = v.work(func() error {
		if err := appendDecoder.Unmarshal(body, &request); err != nil {
			return err
		}
		items := len(request.Entries) + len(request.If) + len(request.Moves)
		if err := v.holdItems(items); err != nil {
			return err
		}
		entries := make([]record, len(request.Entries))
		for i, encoded := range request.Entries {
			if err := entryDecoder.Unmarshal(encoded, &entries[i]); err != nil {
				return fmt.Errorf("entry %d: %w", i, err)
			}
			if items += len(entries[i].Headers); items > maxItems {
				return errTooManyItems
			}
			if err := v.holdItems(len(entries[i].Headers)); err != nil {
				return err
			}
		}
		request.appendRequest.Entries = entries
		return nil
	})
	if tooMany, found := errors.AsType[*cbor.MaxArrayElementsError](err); found {
		return refuse(wire.TooLarge, "an append has at most %d entries, and an entry %d headers: %v", maxItems, wire.MaxHeaders, tooMany)
	} else if err != nil {
		return asInvalid(err, "the body is not the CBOR that /v1/openapi.yaml describes")
	}
	return v.save(&request.appendRequest)
}
