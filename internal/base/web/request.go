package web

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// SameToken compares digests, so that its time shows neither the token nor its length. Nothing matches an empty token.
func SameToken(given, token string) bool {
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1 && token != ""
}

// CheckParameters refuses a parameter that a route would not read. To ignore it would answer another question.
func CheckParameters(r *http.Request, known ...string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("the parameters cannot be read: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch {
		case len(known) == 0:
			return fmt.Errorf("there is no parameter %.40q: this route takes none", name)
		case !slices.Contains(known, name):
			return fmt.Errorf("there is no parameter %.40q: this route takes %s", name, strings.Join(known, ", "))
		case len(query[name]) > 1:
			return fmt.Errorf("give %s only once", name)
		}
	}
	return nil
}

// Takes puts CheckParameters before a route.
func Takes(route http.HandlerFunc, known ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := CheckParameters(r, known...); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		route(w, r)
	}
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
