// Package planted says which bug is switched on, in a program that was built with many. Only overlays import it.
package planted

import "os"

// Variable is the environment variable that names the bug.
const Variable = "TIDELINE_PLANTED"

// Name is empty if the program is to run as it was written.
var Name = os.Getenv(Variable)
