package coordinator

// Hearing lets a test forge one.
type Hearing = hearing

// HearingFormat is that of a Hearing.
var HearingFormat = hearingFormat
