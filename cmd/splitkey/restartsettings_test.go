package main

import "testing"

// A worker of an earlier release takes settings that the next one refuses, so the command does not leave them to a worker.
func TestARestartReadsTheSettingsBeforeItAsksAWorker(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.write("a/config.yaml", s.read("a/config.yaml")+"\n---\nlisten: 127.0.0.1:1\n")
	s.fails("restart --dir a", "begins a second document")
}
