package web

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"net/http"
	"strings"

	"tideline/internal/core/wire"
)

// digestFields all cover the body as it was sent, with its Content-Encoding: see RFC 9530, RFC 3230 and RFC 1864.
var digestFields = []string{"Content-Digest", "Repr-Digest", "Digest", "Content-Md5"}

var digestAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New, "sha": sha1.New, "md5": md5.New}

// checkDigests holds the body to each digest among some headers or trailers. A field may offer algorithms that are not
// known here, but not only those.
func (v *visit) checkDigests(fields http.Header, body []byte) error {
	sums := map[string]string{} // So that a long list costs no more hashing than a short one.
	for _, field := range digestFields {
		checked := len(fields[field]) == 0
		for _, item := range listIn(fields, field) {
			algorithm, claimed, _ := strings.Cut(item, "=")
			if algorithm = strings.ToLower(algorithm); field == "Content-Md5" {
				algorithm, claimed = "md5", item
			}
			if digestAlgorithms[algorithm] == nil {
				continue
			}
			if sums[algorithm] == "" {
				sum := digestAlgorithms[algorithm]()
				v.work(func() error {
					sum.Write(body)
					return nil
				})
				sums[algorithm] = base64.StdEncoding.EncodeToString(sum.Sum(nil))
			}
			if strings.Trim(claimed, ":") != sums[algorithm] {
				return refuse(wire.Invalid, "the body does not match its %s: its %s is %s in base64", field, algorithm, sums[algorithm])
			}
			checked = true
		}
		if !checked {
			return refuse(wire.Invalid, "the %s cannot be checked: use sha-256 or sha-512", field)
		}
	}
	return nil
}
