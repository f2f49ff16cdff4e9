// Package languages tests the clients in Python, TypeScript and Java against real clusters. A small driver in each language makes the
// calls that a test asks for, so that every scenario and its judge are written once. Those tests need the tag clients.
package languages
