package store

import "tideline/internal/core/wire"

// ForgetGenerationFile rewrites the manifest so that it names no generation file.
func ForgetGenerationFile(disk Disk) error {
	m, err := readManifest(disk)
	if err != nil {
		return err
	}
	m.GenerationFile = 0
	return m.write(disk)
}

// AcknowledgeUnsealed returns what 59dc9c7f would have acknowledged, and makes the manifests say so, as its did.
func (s *Store) AcknowledgeUnsealed() wire.Position {
	s.manifest.AcknowledgedUnsealed, s.latest.AcknowledgedUnsealed = true, true
	if !s.saved.AcknowledgedUnsealed {
		return s.Durable()
	}
	return min(s.written.mark.End, s.ceiling)
}
