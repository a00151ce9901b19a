package web

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"slices"
	"strconv"
)

// SameToken compares digests, so that its time shows neither the token nor its length. Nothing matches an empty token.
func SameToken(given, token string) bool {
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1 && token != ""
}

// OneOf reads a parameter, and refuses a word that is not known. An empty list in its place would read as good news.
func OneOf[T ~string](r *http.Request, name string, known []T) (T, error) {
	word := T(r.URL.Query().Get(name))
	if word != "" && !slices.Contains(known, word) {
		return "", fmt.Errorf("%s must be one of %v", name, known)
	}
	return word, nil
}

// Number reads a parameter that is a whole number.
func Number(r *http.Request, name string, usual, most int) (int, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return usual, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 || n > most {
		return 0, fmt.Errorf("%s must be a whole number from 0 to %d", name, most)
	}
	return n, nil
}
