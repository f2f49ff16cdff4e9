package store

// ForgetGenerationFile rewrites the manifest so that it names no generation file.
func ForgetGenerationFile(disk Disk) error {
	m, err := readManifest(disk)
	if err != nil {
		return err
	}
	m.GenerationFile = 0
	return m.write(disk)
}
