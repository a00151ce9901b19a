package operator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/addressbook"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// BackupNoteFile holds the fingerprint of the share database's last backup, and then a line for each leanXMSS key in that.
// Each is followed by lines with the key and the digest of a BLS sharing of its validator.
const BackupNoteFile = "last-backup"

// Backup is a copy of the vault that was written, and has been opened again.
type Backup struct {
	*sharedb.Contents
	// Lacking counts the validators that a pool's log gives us a seat for, and of which the copy has no share.
	// Another backup may have those.
	Lacking int
	// Unnoted is why the folder has no note of this backup, or nil. The status then goes on asking for one.
	Unnoted error
	// Damage says of each pool's definition that is gone or does not load what the copy has in its place.
	Damage []error
	// Kept is where the earlier backup lies now, if that has erased shares.
	Kept string
}

// BackUp copies an operator's vault and settings to a file, opens that copy, and notes what it holds.
// The operator may be running. BackUp replaces only an earlier backup of the same operator.
//
// It replaces no file that has an erased share. Other members may have lost the newest shares, and only older ones can
// then bring the key back.
func BackUp(dir, path string, password vault.Password) (Backup, error) {
	return BackUpBeside(dir, path, password, nobody)
}

// BackUpBeside is BackUp with a running operator's word on which peers have their shares, by local id.
// It also replaces a file with erased shares, if 2f+1 members have the newest of each such key, and keeps a copy of it.
func BackUpBeside(dir, path string, password vault.Password, hasShares func(cluster.OperatorID) bool) (Backup, error) {
	backup, err := backUpTo(dir, path, password, hasShares)
	// The newest shares need their backup most of all while the older ones may be needed.
	for next, failure := path, err; errors.Is(failure, errMayBeNeeded); {
		next += ".new"
		if _, failure = backUpTo(dir, next, password, hasShares); failure == nil {
			return backup, fmt.Errorf("%s was left as it is: %w. THE NEW BACKUP IS %s, so move that off this machine too", path, errMayBeNeeded, next)
		}
	}
	return backup, err
}

var errMayBeNeeded = errors.New("it has erased shares, which may yet be needed. " +
	"Keep it until the running operator, or `splitkey pool status`, shows that enough members have the new ones")

func backUpTo(dir, path string, password vault.Password, hasShares func(cluster.OperatorID) bool) (Backup, error) {
	original := filepath.Join(dir, sharedb.File)
	before, _ := os.ReadFile(original) // OpenShareDB explains a failure
	db, err := OpenShareDB(dir, password)
	if err != nil {
		return Backup{}, err
	}
	logs := storedLogs(dir, db.Contents())
	earlier, err := readReplaced(path, original, password, db.Contents())
	if err == nil {
		err = checkOutdated(earlier, db.Contents(), logs, hasShares)
	}
	if err != nil {
		return Backup{}, fmt.Errorf("%s was left as it is: %w; name another file", path, err)
	}
	enclosed, err := filesToEnclose(dir)
	if err != nil {
		return Backup{}, err
	}
	enclosed, damage := withSoundDefinitions(dir, enclosed, earlier.Enclosed)
	enclosed, taken, lost := withHeldDefinitions(enclosed, earlier.Enclosed, db.Contents())
	if taken > 0 {
		damage = append(damage, errors.New("the definition of a share's pool is gone; the backup keeps its earlier copy"))
	}
	if lost > 0 && len(damage) == 0 {
		damage = append(damage, errors.New("the definition of a share's pool is gone, and the backup lacks it: take it again with `splitkey serve`"))
	}
	sealed, err := db.Copy(enclosed)
	if err != nil {
		return Backup{}, err
	}
	kept, err := keepIfErased(path, earlier, db.Contents())
	if err != nil {
		return Backup{}, err
	}
	if err := disk.Save(path, sealed); err != nil {
		return Backup{}, err
	}
	copied, err := readBackup(path, password)
	if err != nil {
		return Backup{}, fmt.Errorf("the copy cannot be read back: %w", err)
	}
	backup := Backup{Contents: copied, Unnoted: NoteBackup(dir, copied), Damage: damage, Kept: kept}
	// This look comes after the note, since ChangePassword removes the note after its change.
	if hasAnotherPassword(original, before, password) {
		backup.Unnoted = errors.Join(errors.New("the vault has got another password meanwhile"), forgetBackup(dir))
	}
	for _, log := range logs {
		backup.Lacking += copied.Lacking(log.Final)
	}
	return backup, nil
}

// keepIfErased copies a backup that is about to be replaced, if it has erased shares. No peer's word is good enough to
// destroy what may be the last threshold of a key, so that is left to a person.
func keepIfErased(path string, earlier, present *sharedb.Contents) (kept string, _ error) {
	if len(present.ErasedFrom(earlier)) == 0 {
		return "", nil
	}
	sealed, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256(sealed) // two backups with one fingerprint can differ in their pending shares
	kept = fmt.Sprintf("%s.old-%x", path, digest[:4])
	return kept, disk.Save(kept, sealed)
}

func nobody(cluster.OperatorID) bool { return false }

func storedLogs(dir string, contents *sharedb.Contents) map[manifest.Digest]sharedb.Log {
	logs := map[manifest.Digest]sharedb.Log{}
	genesis := LatestRecord(dir, contents).ChainSpec().GenesisTime
	for pool, stored := range logkeeper.StoredLogs(filepath.Join(dir, PoolsDir), contents.Record.Identity, genesis) {
		logs[pool] = sharedb.Log{Final: stored.Final, Reach: stored.Reach}
	}
	return logs
}

// enclosedPatterns names what a backup holds beside the vault. The slashing store is left out, since a copy of it is
// out of date by the next duty. The pools' logs and Izar's tables are public, and come back from the chain and the peers.
// But a log that witnesses have kept is on no chain, and no lane of such a pool can be read without it.
var enclosedPatterns = []string{
	ConfigFile, RecordFile, definitionsPattern, stoppedPattern, RelaysDir + "/*.json", addressbook.File,
	PoolsDir + "/*.log", PoolsDir + "/*.dropped",
}

func filesToEnclose(dir string) (files []sharedb.EnclosedFile, _ error) {
	for _, pattern := range enclosedPatterns {
		entries, err := os.ReadDir(filepath.Join(dir, filepath.Dir(pattern))) // a glob would hide this error
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			file := sharedb.EnclosedFile{Path: filepath.Join(filepath.Dir(pattern), entry.Name())}
			if !matches(pattern, file.Path) {
				continue
			}
			if file.Data, err = os.ReadFile(filepath.Join(dir, file.Path)); err != nil {
				return nil, err
			}
			files = append(files, file)
		}
	}
	return files, nil
}

// withSoundDefinitions takes each pool's definition that does not load from an earlier backup, or else leaves it out.
func withSoundDefinitions(dir string, files, earlier []sharedb.EnclosedFile) (sound []sharedb.EnclosedFile, damage []error) {
	for _, file := range files {
		var err error
		if matches(definitionsPattern, file.Path) {
			_, err = manifest.LoadPoolDefinition(filepath.Join(dir, file.Path))
		}
		at := slices.IndexFunc(earlier, func(old sharedb.EnclosedFile) bool { return old.Path == file.Path && !bytes.Equal(old.Data, file.Data) })
		switch {
		case err == nil:
			sound = append(sound, file)
		case at >= 0:
			sound, damage = append(sound, earlier[at]), append(damage, fmt.Errorf("%w; the backup keeps its earlier copy", err))
		default:
			damage = append(damage, fmt.Errorf("%w; the backup lacks it, so a restored folder would not serve that pool", err))
		}
	}
	return sound, damage
}

// withHeldDefinitions gives the pool of each share its definition, without which a restored operator passes no start check.
// It takes a lost one from an earlier backup, and leaves out those of stopped pools that no share needs.
func withHeldDefinitions(files, earlier []sharedb.EnclosedFile, contents *sharedb.Contents) (_ []sharedb.EnclosedFile, taken, lost int) {
	lacking := contents.HeldPools()
	fillsGap := func(file sharedb.EnclosedFile) bool {
		if len(lacking) == 0 || !matches(definitionsPattern, strings.TrimSuffix(file.Path, logkeeper.StoppedSuffix)) {
			return false
		}
		definition, err := manifest.ParsePoolDefinition(typed.Text(file.Data))
		if err != nil || !lacking[definition.ID()] {
			return false
		}
		delete(lacking, definition.ID())
		return true
	}
	files = slices.DeleteFunc(files, func(file sharedb.EnclosedFile) bool { return !fillsGap(file) && matches(stoppedPattern, file.Path) })
	for _, old := range earlier {
		isFree := !slices.ContainsFunc(files, func(file sharedb.EnclosedFile) bool { return file.Path == old.Path })
		if isFree && fillsGap(old) {
			files, taken = append(files, old), taken+1
		}
	}
	return files, taken, len(lacking)
}

const (
	definitionsPattern = PoolsDir + "/*.json"
	stoppedPattern     = definitionsPattern + logkeeper.StoppedSuffix
)

func matches(pattern, path string) bool {
	matched, _ := filepath.Match(pattern, path) // fails only for a bad pattern
	return matched
}

// hasAnotherPassword reports whether a vault no longer opens with the password. before is what it held before it did.
func hasAnotherPassword(path string, before []byte, password vault.Password) bool {
	if present, _ := os.ReadFile(path); bytes.Equal(present, before) {
		return false
	}
	_, err := readBackup(path, password)
	return errors.Is(err, vault.ErrPassword)
}

// readReplaced returns the earlier backup at a path, which is empty if there is no file. It fails for any other file.
func readReplaced(path, original string, password vault.Password, present *sharedb.Contents) (*sharedb.Contents, error) {
	if err := disk.CheckReplaceable(path); err != nil {
		return nil, err
	}
	target, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(sharedb.Contents), nil
	}
	if err != nil {
		return nil, err
	}
	inUse, err := os.Stat(original)
	if err != nil || os.SameFile(target, inUse) {
		return nil, errors.Join(err, errors.New("it is the vault itself"))
	}
	other, err := readBackup(path, password)
	if errors.Is(err, vault.ErrPassword) {
		return nil, errors.New("it has another password")
	}
	if err != nil || other.Record.Identity != present.Record.Identity {
		return nil, errors.New("it is no backup of this operator")
	}
	return other, nil
}

func checkOutdated(other, present *sharedb.Contents, logs map[manifest.Digest]sharedb.Log, hasShares func(cluster.OperatorID) bool) error {
	if !present.Outdates(other, logs) {
		return fmt.Errorf("it has shares, signing limits or a refused import that %s lacks, so it may be the later of the two. "+
			"Keep it, and restore it if this operator is back from an old disk", sharedb.File)
	}
	if present.MayNeedErased(other, hasShares) {
		return errMayBeNeeded
	}
	return nil
}

func readBackup(path string, password vault.Password) (*sharedb.Contents, error) {
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return sharedb.Read(folder, filepath.Base(path), password)
}

// NoteBackup notes that a backup holds these contents.
func NoteBackup(dir string, contents *sharedb.Contents) error {
	note := noteOf(contents.Fingerprint())
	for _, h := range contents.IzarKeys() {
		key := h.Certificate.Key
		note = fmt.Appendf(note, "%x\n", key[:])
		for _, sharing := range contents.SharingsBeside(key) {
			note = fmt.Appendf(note, "%x %x\n", key[:], sharing[:])
		}
	}
	return cmp.Or(disk.Save(filepath.Join(dir, BackupNoteFile), note), dateBackup(dir, time.Now()))
}

// dateBackup notes when the last backup was made. That is the time of the note's file, as for every earlier release.
func dateBackup(dir string, made time.Time) error {
	return os.Chtimes(filepath.Join(dir, BackupNoteFile), made, made)
}

// describeBackup returns what a pool learns of the last backup.
func describeBackup(dir string, isNeeded bool) (_ keyapi.BackupState, minutes uint32) {
	note, err := os.Stat(filepath.Join(dir, BackupNoteFile))
	switch {
	case err != nil && isNeeded:
		return keyapi.BackupMissing, 0
	case err != nil:
		return keyapi.BackupNeedless, 0
	}
	minutes = uint32(max(0, time.Since(note.ModTime())/time.Minute))
	if isNeeded {
		return keyapi.BackupOutdated, minutes
	}
	return keyapi.BackupCurrent, minutes
}

func forgetBackup(dir string) error { return os.RemoveAll(filepath.Join(dir, BackupNoteFile)) }

// needsBackup reports whether the shares or the limits have changed since the last backup.
func needsBackup(dir string, db *sharedb.DB) bool {
	noted, _ := os.ReadFile(filepath.Join(dir, BackupNoteFile)) // with no note, there is no backup that we know of
	return db.Contents().NeedsAnyBackup() && (noted == nil || !bytes.HasPrefix(noted, noteOf(db.Fingerprint())))
}

// hasBackupOf reports whether the last backup has our part of a leanXMSS key, and today's BLS shares of its validator,
// without which we would not sign. Whatever else has changed since does not matter, unless an earlier release wrote the note.
func (o *operator) hasBackupOf(key xmss.PublicKey) bool {
	noted, _ := os.ReadFile(filepath.Join(o.dir, BackupNoteFile)) // as in needsBackup
	isLacking := func(sharing manifest.Digest) bool {
		return !bytes.Contains(noted, fmt.Appendf(nil, "\n%x %x\n", key[:], sharing[:]))
	}
	sharings := o.shareDB.Contents().SharingsBeside(key)
	return len(sharings) > 0 && (!slices.ContainsFunc(sharings, isLacking) || bytes.HasPrefix(noted, noteOf(o.shareDB.Fingerprint())))
}

func noteOf(fingerprint manifest.Digest) []byte { return fmt.Appendf(nil, "%x\n", fingerprint[:]) }
