// Package page holds the look of the project's web pages.
package page

import _ "embed"

// Style is the style sheet that the pages share.
//
//go:embed base.css
var Style string
