package clearing

import "testing"

func TestRoom(t *testing.T) {
	a, ab := setOf("A"), setOf("AB")
	for _, c := range []struct {
		name   string
		model  room
		wanted string
	}{
		{"a watermark", room{faulty: a}, holds},
		{"a takeover", room{faulty: a, takeover: true}, holds},
		{"two are faulty, and all answer", room{faulty: ab, allAnswer: true}, holds},

		{"fullAnswers", room{faulty: a, takeover: true, fullAnswers: true, fullVotes: true}, showsAll},
		{"fullAsks", room{faulty: setOf("ABC"), allAnswer: true, fullAsks: true}, showsAll},
		{"fullVotes", room{fullVotes: true}, votersShow},
		{"three are faulty, and all answer", room{faulty: setOf("ABC"), allAnswer: true}, holds},
		{"the first rules, with nobody faulty", room{takeover: true, fullAnswers: true, fullAsks: true, fullVotes: true}, showsAll},
	} {
		expect(t, c.name, c.model, c.wanted)
	}
}
