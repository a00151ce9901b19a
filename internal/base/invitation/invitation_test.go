package invitation

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

var someTerms = Terms{Pool: "tidewell", Seats: 8}

func openDesk(t *testing.T) *Desk {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	desk, err := Open(listener, listener.Addr().String(), someTerms)
	if err != nil {
		t.Fatal(err)
	}
	return desk
}

// apply returns where the desk's answer, or the error, will arrive as text.
func apply(ctx context.Context, link Link) <-chan string {
	outcome := make(chan string, 1)
	go func() {
		definition, err := link.Apply(ctx, []byte("record"))
		if err != nil {
			definition = []byte(err.Error())
		}
		outcome <- string(definition)
	}()
	return outcome
}

func TestAnAnswerIsDeliveredThoughTheDeskClosesAtOnce(t *testing.T) {
	tier.RealTime(t)
	for want, answer := range map[string]func(*Applicant){
		"definition": func(a *Applicant) { a.Accept([]byte("definition")) },
		"no room":    func(a *Applicant) { a.Refuse(errors.New("no room")) },
		"has ended":  func(*Applicant) {},
	} {
		desk := openDesk(t)
		link, err := ParseLink(" " + desk.Link().String() + "\n")
		if err != nil {
			t.Fatal(err)
		}
		terms, err := link.Terms(t.Context())
		if err != nil || terms.Pool != someTerms.Pool || terms.CallerHost != "127.0.0.1" {
			t.Errorf("the terms are %+v, %v", terms, err)
		}
		outcome := apply(t.Context(), link)
		applicant := <-desk.Applicants()
		answer(applicant)
		desk.Close()
		if got := <-outcome; !strings.Contains(got, want) || string(applicant.Record) != "record" {
			t.Errorf("the desk got %q and the applicant %q; want %q", applicant.Record, got, want)
		}
	}
}

func TestOnlyTheWholeLinkOpensOnlyItsDesk(t *testing.T) {
	tier.RealTime(t)
	desk := openDesk(t)
	defer desk.Close()
	otherSecret := desk.Link()
	otherSecret.secret[15]++
	otherPin := desk.Link()
	otherPin.pin[15]++
	for want, link := range map[string]Link{"copy the link again": otherSecret, "did not make this link": otherPin} {
		select {
		case got := <-apply(t.Context(), link):
			if !strings.Contains(got, want) {
				t.Errorf("got %q; want %q", got, want)
			}
		case <-desk.Applicants():
			t.Errorf("an applicant got in, and should have heard %q", want)
		}
	}
}

func TestTheDeskNoticesAnApplicantThatGivesUp(t *testing.T) {
	tier.RealTime(t)
	desk := openDesk(t)
	defer desk.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	apply(ctx, desk.Link())
	applicant := <-desk.Applicants()
	if applicant.HasGone() {
		t.Error("the applicant has gone too early")
	}
	giveUp()
	for !applicant.HasGone() {
		time.Sleep(time.Millisecond)
	}
}

func FuzzParseLink(f *testing.F) {
	whole := Link{address: "[::1]:7536"}.String()
	for _, text := range []string{whole, whole[:len(whole)-4], whole[1:], scheme + "a@b:1/", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		link, err := ParseLink(text)
		if err != nil {
			return
		}
		again, err := ParseLink(link.String())
		if err != nil || again != link || !strings.Contains(text, scheme+link.address+"/") {
			t.Errorf("%q reads as %v, and that as %v, %v", text, link, again, err)
		}
	})
}
