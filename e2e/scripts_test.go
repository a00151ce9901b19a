package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// Each of these tests is a script of testdata/scripts, which types what a person would, and says at its top what must hold.
// With CONTROL=1 in the environment, most of them leave their fault out.

func TestScriptRestoredFormerMembersSignNothing(t *testing.T) {
	s := awaitScript(t, "restored-former-members.sh")
	s.run()
}

func TestScriptOneBackupRestoresAnOperator(t *testing.T) {
	s := awaitScript(t, "one-backup-restores.sh")
	s.run()
}

func TestScriptABackupDoesNotReplaceALaterOne(t *testing.T) {
	s := awaitScript(t, "backup-replaces-later-backup.sh")
	s.run()
}

func TestScriptExitsForLidoAndStakeWise(t *testing.T) {
	s := awaitScript(t, "exits-for-other-tools.sh", "python3")
	s.run()
}

func TestScriptAPlantedTemporaryFileIsNotWrittenThrough(t *testing.T) {
	s := awaitScript(t, "planted-temporary-file.sh")
	s.run()
}

func TestScriptALostStoreCatchesUpAfterTheFoundersHaveLeft(t *testing.T) {
	s := awaitScript(t, "store-lost-after-founders-left.sh")
	s.run()
}

func TestScriptADamagedStoreIsNotBelieved(t *testing.T) {
	s := awaitScript(t, "damaged-store-is-believed.sh", "python3")
	s.run()
}

func TestScriptASaveLeavesNoStaleFileBehindALink(t *testing.T) {
	s := awaitScript(t, "saves-replace-links.sh")
	s.run()
}

func TestScriptASecondDraftOfAHotKeyKeepsTheFirstKey(t *testing.T) {
	s := awaitScript(t, "hot-key-draft-loses-its-key.sh")
	s.run()
}

func TestScriptEveryGuardianKeyThatIsPrintedExists(t *testing.T) {
	s := awaitScript(t, "two-guardian-keys-in-one-file.sh")
	s.run()
}

func TestScriptTheGuardianSeesEveryCommitteeThatItSigns(t *testing.T) {
	s := awaitScript(t, "sign-hides-committees.sh", "python3")
	s.run()
}

func TestScriptACommandThatReachesNobodyFails(t *testing.T) {
	s := awaitScript(t, "commands-that-reach-nobody.sh")
	s.run()
}

func TestScriptFormerMembersEraseAfterTwoLaterNewcomers(t *testing.T) {
	s := awaitScript(t, "former-members-never-erase.sh")
	s.run()
}

func TestScriptAPolicyReachesACommitteeThatWasAway(t *testing.T) {
	s := awaitScript(t, "policy-misses-a-committee.sh")
	s.run()
}

func TestScriptAnOperatorWithItsFirstBackupSaysThatItLacksShares(t *testing.T) {
	s := awaitScript(t, "first-backup-says-ready.sh")
	s.run()
}

func TestScriptThePolicyInForceIsShownAndCanBeChanged(t *testing.T) {
	s := awaitScript(t, "policy-in-force-is-hidden.sh")
	s.run()
}

func TestScriptAValidatorWhoseIndexNoMemberKnowsIsNotShownToSign(t *testing.T) {
	s := awaitScript(t, "status-of-unindexed-validators.sh", "python3")
	s.run()
}

func TestScriptARefreshThatTookEffectIsNotCalledAFailure(t *testing.T) {
	s := awaitScript(t, "refresh-fails-though-done.sh")
	s.run()
}

func TestScriptAMendedDefinitionIsServed(t *testing.T) {
	s := awaitScript(t, "mended-definition-stays-refused.sh", "setpriv")
	s.run()
}

func TestScriptAStoreCanBeReadAfterACrashInsideAWrite(t *testing.T) {
	s := awaitScript(t, "store-after-a-crash.sh", "strace")
	s.run()
}

func TestScriptDutiesGoOnIfTheStoreFailsAfterTheHandovers(t *testing.T) {
	s := awaitScript(t, "store-fails-after-handovers.sh", "python3")
	s.run()
}

const (
	scriptPorts    = 16
	scriptPatience = 10 * time.Minute // the longest takes three; this only ends one that hangs
)

type script struct {
	*testing.T
	file   string
	env    []string
	longer time.Duration // than scriptPatience
}

// awaitScript waits for the script's turn on the cores. It skips the test if a program that it needs is absent.
func awaitScript(t *testing.T, name string, needs ...string) script {
	tier.Bursts(t)
	t.Parallel()
	for _, program := range append(needs, "bash") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("skipped: this needs %s", program)
		}
	}
	takeTurn(t, walkThroughWork)
	return script{T: t, file: must(filepath.Abs(filepath.Join("testdata", "scripts", name)))}
}

func (s script) run() {
	ports := must(machine.ReservePorts(scriptPorts))
	defer ports.Close()
	var numbers []string
	for _, address := range ports.Addresses {
		numbers = append(numbers, portOf(address))
	}
	var output bytes.Buffer
	bash := exec.Command("bash", s.file)
	bash.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "PORTS="+strings.Join(numbers, " "))
	bash.Env = append(bash.Env, s.env...)
	bash.Stdout, bash.Stderr = &output, &output
	bash.WaitDelay = time.Second // what it has left running holds the output open, until the group ends
	group := must(machine.NewGroup())
	process := must(group.Start(bash, machine.Nobody))
	select {
	case <-process.Exited():
	case <-time.After(scriptPatience + s.longer):
	}
	group.Close()
	if state := process.State(); !state.Success() {
		s.Fatalf("%s: %v\n%s", filepath.Base(s.file), state, &output)
	}
	s.Log(&output)
}
