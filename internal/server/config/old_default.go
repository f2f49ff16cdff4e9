package config

import "regexp"

// oldDefault matches the `strict_recovery = false` that init and dev used to write into every file. Nobody chose that, so it is no
// operator's word. They wrote the bare line among these keys, in this order. Save now puts it after them.
var oldDefault = regexp.MustCompile(
	`(?ms)^data_dir = .*^strict_recovery = false\r?$.*^retain_mb\b.*^delete_old\b.*^direct_io\b.*^create_topics\b`)

// OldDefaultAdvice is the warning for a Config with HasOldDefault.
const OldDefaultAdvice = "this config has 'strict_recovery = false' where an earlier release wrote it unasked, so it is ignored. " +
	"Delete the line. If you do mean that no machine is ever restored from an image, move it to the top of the file"
