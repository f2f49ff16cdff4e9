package host

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// identity is what other goroutines know of which log this is. A replica with an empty disk learns that while it runs.
type identity struct {
	founding            atomic.Uint64
	meshHasPredecessors bool
}

// publishIdentity must come before a turn's replies leave.
func (l *loop) publishIdentity() {
	if founding := uint64(l.replica.Founding()); founding != l.founding.Load() {
		l.founding.Store(founding)
	}
	if !l.meshHasPredecessors && len(l.replica.Forebears()) > 0 {
		l.meshHasPredecessors = true
		l.mesh.Supersede(l.replica.Forebears(), l.replica.Partings())
	}
}

func signsWithArchiveKey(settings config.Config) bool {
	return settings.Security == nil && settings.Archive != config.Archive{} && !settings.ID.IsRelay() && settings.Dir != ""
}

// signerOf is nil if there is no key. An archive that is unsigned is better than none.
func signerOf(keyring *security.Keyring, settings config.Config, log *slog.Logger) store.Signer {
	if keyring != nil {
		return keyring
	}
	if !signsWithArchiveKey(settings) {
		return nil
	}
	signer, err := security.OpenArchiveSigner(settings)
	if err != nil {
		log.Warn("uploads to the archive are not signed, so a restore will need --trust-unsigned", "error", err)
		return nil
	}
	return signer
}

// DrawArchiveKey returns the path of the key that the replica will sign with, or "" if it needs none.
func DrawArchiveKey(settings config.Config) (string, error) {
	if !signsWithArchiveKey(settings) {
		return "", nil
	}
	_, err := security.OpenArchiveSigner(settings)
	return filepath.Join(settings.Dir, security.ArchiveKeyFile), err
}
