// Package buildinfo identifies the build of a program.
package buildinfo

// Version is set by the Makefile.
var Version = "development"
