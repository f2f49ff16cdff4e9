package security

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/server/config"
)

// A replica without [security] has no certificate, and signs its uploads with a key that is drawn for that. The key is kept beside
// the config, which is what an operator still has when every disk is lost. Configs in one directory share it.
const (
	ArchiveKeyFile = "archive-signing.key"
	// ArchiveKeyFiles matches all that a rescue trusts, so that the keys of several machines can be brought together.
	ArchiveKeyFiles = "archive-signing*.key"

	leastKeyLength = 26 // That of rand.Text.
)

type archiveKey string

func (k archiveKey) sign(statement []byte) []byte {
	mac := hmac.New(sha256.New, []byte(k))
	mac.Write(statement)
	return fmt.Appendf(nil, "HMAC-SHA-256 %x\n", mac.Sum(nil))
}

func readArchiveKey(path string) (archiveKey, error) {
	text, err := input.ReadFile(path)
	key := strings.TrimSpace(string(text))
	if err == nil && len(key) < leastKeyLength {
		err = fmt.Errorf("%s is too short to be a key", path)
	}
	return archiveKey(key), err
}

// ArchiveSigner is the store.Signer of a replica without security.
type ArchiveSigner struct {
	self Identity
	key  archiveKey
}

// OpenArchiveSigner draws the key if there is none yet.
func OpenArchiveSigner(settings config.Config) (ArchiveSigner, error) {
	path := filepath.Join(settings.Dir, ArchiveKeyFile)
	key, err := readArchiveKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = drawArchiveKey(path); err == nil {
			key, err = readArchiveKey(path)
		}
	}
	return ArchiveSigner{Identity{settings.Cluster, settings.ID}, key}, err
}

// drawArchiveKey never replaces a key, since founders that share the directory may run at once.
func drawArchiveKey(path string) error {
	draft := path + "." + rand.Text()
	defer os.Remove(draft)
	if err := WriteSecret(draft, []byte(rand.Text()+"\n")); err != nil {
		return err
	}
	if err := os.Link(draft, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SignerName is the replica's cluster and ID.
func (s ArchiveSigner) SignerName() string { return s.self.signerName() }

// Sign implements store.Signer.
func (s ArchiveSigner) Sign(statement []byte) ([]byte, error) { return s.key.sign(statement), nil }

// ArchiveKeys is what a rescue without security trusts.
type ArchiveKeys []archiveKey

// ReadArchiveKeys reads all the ArchiveKeyFiles in a directory. There may be none.
func ReadArchiveKeys(dir string) (keys ArchiveKeys, err error) {
	names, err := fs.Glob(os.DirFS(dir), ArchiveKeyFiles)
	for _, name := range names {
		key, err := readArchiveKey(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, err
}

// Verify says why a signature was made with none of the keys, if it was. A key passes from a cluster to its successors.
func (keys ArchiveKeys) Verify(statement, signature []byte, _ []wire.ClusterID) error {
	for _, key := range keys {
		if hmac.Equal(signature, key.sign(statement)) {
			return nil
		}
	}
	return fmt.Errorf("no %s beside the config signed it", ArchiveKeyFiles)
}
