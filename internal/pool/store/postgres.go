package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	connectTimeout = 15 * time.Second
	// requestTimeout ends the wait for a server that has vanished without a word.
	requestTimeout = 2 * time.Minute
)

// sessionSettings make each commit durable. They also let the server notice within a minute that a command's machine
// has died, and give that command's lock to the next.
const sessionSettings = `
SET synchronous_commit = on;
SET tcp_keepalives_idle = 30;
SET tcp_keepalives_interval = 10;
SET tcp_keepalives_count = 3;
`

// postgres is one session with a PostgreSQL server. Each pool has a schema of its own there.
//
// A command that writes holds an advisory lock, which ends with the session. A broken session is never opened again.
// So a command that has lost the lock cannot write.
type postgres struct {
	conn   *pgx.Conn
	pool   manifest.Digest
	schema string
}

// IsURL reports whether a store's location is a PostgreSQL server, and not a file.
func IsURL(location string) bool {
	return strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://")
}

// lateAt finds an @ after the host that is in no option's value. A password has then been taken for the port and the database.
var lateAt = regexp.MustCompile(`://[^/?#]*([/#][^?]*|[^?]*\?[^=]*)@`)

// connect also returns a name for the store, which has no password in it.
func connect(ctx context.Context, url string, pool manifest.Digest) (_ *postgres, name string, _ error) {
	config, err := pgx.ParseConfig(url)
	if err != nil || lateAt.MatchString(url) { // the error may quote the password
		return nil, "", errors.New("the store's URL is malformed; write it as postgres://USER@HOST:5432/DATABASE, " +
			"with any /, ?, # or @ within a part as %2F, %3F, %23 or %40")
	}
	schema := fmt.Sprintf("splitkey_%x", pool[:8])
	name = fmt.Sprintf("the store in schema %s of database %q at %s:%d",
		schema, config.Database, config.Host, config.Port)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, "", fmt.Errorf("cannot reach %s, so nothing was changed: %w", name, unavailableError{err})
	}
	db := &postgres{conn: conn, pool: pool, schema: schema}
	if err := db.enter(ctx); err != nil {
		return nil, "", errors.Join(fmt.Errorf("cannot open %s, so nothing was changed: %w", name, unavailableError{err}), conn.Close(ctx))
	}
	return db, name, nil
}

// enter sets the session up. It checks the right to use the schema, since without that the tables only seem to be missing.
func (p *postgres) enter(ctx context.Context) error {
	if _, err := p.conn.Exec(ctx, sessionSettings+"SET search_path = "+p.schema); err != nil {
		return err
	}
	var isBarred bool
	const query = `SELECT count(*) > 0 FROM pg_namespace WHERE nspname = $1 AND NOT has_schema_privilege(oid, 'USAGE')`
	if err := p.conn.QueryRow(ctx, query, p.schema).Scan(&isBarred); err != nil || !isBarred {
		return err
	}
	return fmt.Errorf("the role %q lacks the right USAGE: grant it ALL on that schema, and on its tables", p.conn.Config().User)
}

// lock waits until no other command writes to the pool's store. If it has to wait, it first calls waiting, which may
// refuse that.
func (p *postgres) lock(ctx context.Context, waiting func() error) error {
	key := int64(binary.BigEndian.Uint64(p.pool[:]))
	var locked bool
	if err := p.conn.QueryRow(ctx, `SELECT pg_try_advisory_lock($1)`, key).Scan(&locked); err != nil {
		return err
	}
	if !locked {
		if err := waiting(); err != nil {
			return err
		}
		if _, err := p.conn.Exec(ctx, `SELECT pg_advisory_lock($1)`, key); err != nil {
			return err
		}
	}
	// Only the first command needs the right to create a schema.
	made, err := p.hasTable("owner")
	if err != nil || made {
		return err
	}
	return p.commit([]statement{do(`CREATE SCHEMA IF NOT EXISTS ` + p.schema)})
}

// commit sends all statements in one round trip. The server runs them as one transaction.
func (p *postgres) commit(statements []statement) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	var batch pgx.Batch
	for _, one := range statements {
		batch.Queue(one.text, one.arguments...)
	}
	return p.markIfUnavailable(p.conn.SendBatch(ctx, &batch).Close())
}

func (p *postgres) eachRow(query statement, columns []any, take func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	rows, err := p.conn.Query(ctx, query.text, query.arguments...)
	if err == nil {
		err = scanAll(rows, columns, take)
		rows.Close()
	}
	return p.markIfUnavailable(err)
}

func (p *postgres) markIfUnavailable(err error) error {
	if err != nil && p.conn.IsClosed() {
		return unavailableError{fmt.Errorf("%w: %w", ErrDisconnected, err)}
	}
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && !showsDamage(refusal.Code) {
		return unavailableError{err}
	}
	return err
}

func (p *postgres) freeze() error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	_, err := p.conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`)
	return p.markIfUnavailable(err)
}

func (p *postgres) hasTable(name string) (found bool, _ error) {
	query := do(`SELECT count(*) > 0 FROM pg_tables WHERE schemaname = $1 AND tablename = $2`, p.schema, name)
	err := p.eachRow(query, []any{&found}, func() error { return nil })
	return found, err
}

func (p *postgres) close() error {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	_ = p.conn.Close(ctx) // the server drops a session that cannot say goodbye
	return nil
}
