package engine

import "os"

var noE, noL = os.Getenv("KE") != "", os.Getenv("KL") != ""
