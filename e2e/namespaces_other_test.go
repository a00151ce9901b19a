//go:build !linux

package e2e

import "testing"

func needNamespaces(t *testing.T) { t.Skip("network namespaces need Linux") }
