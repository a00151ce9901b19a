package poolcli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// questions returns what setup asks, for each flag that it was not given.
// Each answer is checked at once, so that a slip costs no other answer.
func (s *setup) questions(isNew bool) (questions []cli.Question) {
	checkGuardian := checkGuardianExists
	if isNew {
		checkGuardian = s.checkNewGuardian
		questions = []cli.Question{
			{Flag: "name", Text: "What is the pool called? One word, such as tidewell", Check: checkNameAnswer},
			{Flag: "beacon", Text: "What is your beacon node's URL? For example http://localhost:5052",
				Check: s.checkBeaconAnswer},
			{Flag: "withdrawal-address", Text: "Which account (0x...) gets the stake and the rewards? " +
				"It can never be changed.\nName a wallet of your own, and never an exchange's deposit address."},
			{Flag: "fee-recipient", Text: "Which account (0x...) gets the fees of blocks? It may be the same one."},
		}
	}
	checkGuardianAnswer := func(answer string) (string, error) {
		path := expandHome(answer)
		return path, checkGuardian(path)
	}
	return append(questions,
		cli.Question{Flag: "validators", Text: "How many validators of 32 ETH do you want now? More can follow.",
			Check: checkCountAnswer},
		cli.Question{Flag: "guardian", Text: "Which file holds the guardian, the key that signs every change? " +
			"For a new pool, setup makes that file.\nIt is best on another disk, such as /media/usb/guardian.vault",
			Check: checkGuardianAnswer},
		s.desk.question())
}

// question asks for the address of an invitation.
func (d *deskOptions) question() cli.Question {
	return cli.Question{
		Flag: "address",
		Text: "At which host and port can the operators reach this machine? For example " + withDeskPort(ownHost()),
		Check: func(answer string) (string, error) {
			listener, err := d.listenFor(withDeskPort(answer))
			if err != nil {
				return "", err
			}
			return answer, listener.Close()
		},
	}
}

func checkNameAnswer(answer string) (string, error) { return answer, manifest.CheckName(answer) }

func (s *setup) checkBeaconAnswer(answer string) (string, error) {
	_, err := cli.ReadClaims(s.cmd.Context(), s.seams, typed.SplitURLs(answer))
	return answer, err
}

func checkCountAnswer(answer string) (string, error) {
	if _, err := typed.Number(answer, mostPlanned); err != nil {
		return "", fmt.Errorf("type a number from 0 to %d, in digits", mostPlanned)
	}
	return answer, nil
}

// expandHome reads a leading ~/ as a shell does. No shell sees the answer to a question.
func expandHome(path string) string {
	rest, found := strings.CutPrefix(path, "~/")
	home, err := os.UserHomeDir()
	if !found || err != nil {
		return path
	}
	return home + string(filepath.Separator) + rest
}

// ownHost returns the address from which this machine would call others. It sends no packet.
func ownHost() string {
	conn, err := net.Dial("udp", "192.0.2.1:9") // an address for examples, so the default route is taken
	if err != nil {
		return "pool.example.org"
	}
	defer conn.Close() //nolint:errcheck // nothing was sent
	host, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	return host
}
