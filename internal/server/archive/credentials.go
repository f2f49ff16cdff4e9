package archive

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialChain takes the keys of the first provider that has any. Unlike minio's own chain it says why each one failed,
// and does not go on anonymously, which would show only as "Access Denied".
type credentialChain struct {
	providers []credentials.Provider
	current   credentials.Provider
}

func (c *credentialChain) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	c.current = nil
	var reasons []string
	for _, provider := range c.providers {
		keys, err := provider.RetrieveWithCredContext(context)
		if err == nil && keys.AccessKeyID != "" && keys.SecretAccessKey != "" {
			c.current = provider
			return keys, nil
		}
		reasons = append(reasons, fmt.Sprintf("%T: %v", provider, cmp.Or(err, errors.New("no pair of keys"))))
	}
	return credentials.Value{}, fmt.Errorf("archive.s3 has no access_key, and no other credentials were found: %s", strings.Join(reasons, "; "))
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }
