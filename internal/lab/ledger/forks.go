package ledger

import "errors"

var errNoForks = errors.New("the method eth_config does not exist")

// forkConfig has only the times of EIP-7910's answer. A chain with no fork in its calendar is older than that method.
func forkConfig(r *request) (any, error) {
	forks := r.ledger.calendar.Forks
	if len(forks) == 0 {
		return nil, errNoForks
	}
	config := object{"current": object{"activationTime": 0}, "next": nil, "last": nil}
	for _, slot := range forks {
		at := r.ledger.clock.BlockTime(slot)
		if fork := (object{"activationTime": at}); at <= r.view.head.time {
			config["current"] = fork
		} else if config["last"] = fork; config["next"] == nil {
			config["next"] = fork
		}
	}
	return config, nil
}
