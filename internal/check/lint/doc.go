// Package lint holds the repository's own rules, as tests: the core is pure, imports point one way, files and
// functions are short, and the known issues in docs/ are the tests that are expected to fail. Each rule is also run on
// code that breaks it, to show that it can fail.
package lint
