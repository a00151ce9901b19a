package placement

import (
	"slices"
	"strings"
	"testing"
)

// withClients gives the operators the clients in turn.
func withClients(ops []Operator, clients string) []Operator {
	names := strings.Fields(clients)
	for o := range ops {
		ops[o].Client = strings.TrimPrefix(names[o%len(names)], "-")
	}
	return ops
}

func outages(ops []Operator, committees []ids) map[string]Failure {
	byClient := map[string]Failure{}
	for _, outage := range Assess(ops, committees).Clients {
		byClient[strings.TrimPrefix(outage.Causes[0], "beacon client=")] = outage
	}
	return byClient
}

func TestNoClientsOutageStopsAPoolWithEnoughClients(t *testing.T) {
	p := newPool(t, 1, 100, 400, 12)
	withClients(p.ops, "prysm teku nimbus lighthouse grandine")
	p.plan(mixed(2000))
	p.replace(1)
	p.expectColours("with clients")
	all := outages(p.ops, p.committees)
	for client, outage := range all {
		if outage.Stopped > 0 || len(all) != 5 {
			t.Errorf("%s, of %d clients: %v", client, len(all), outage)
		}
	}
}

func TestWithThreeClientsNoThresholdFollowsOne(t *testing.T) {
	p := newPool(t, 1, 100, 400)
	withClients(p.ops, "prysm prysm teku teku nimbus")
	p.plan(mixed(2000))
	if prysm := outages(p.ops, p.committees)["prysm"]; prysm.Exposed > 0 || prysm.Stopped == 0 {
		t.Error(prysm)
	}
}

func TestARareClientDrawsNoCrowdOfSeats(t *testing.T) {
	p := newPool(t, 1, 15, 10_000)
	withClients(p.ops, "prysm teku nimbus")[0].Client = "rare"
	p.plan(slices.Repeat([]int{4}, 300))
	for range 300 {
		p.plan([]int{4})
	}
	for leaver := range 3 {
		p.replace(p.ops[3+leaver].ID)
	}
	p.rebalance(false)
	if seats := p.committees; len(slices.DeleteFunc(slices.Clone(seats), func(members ids) bool { return members[0] != 1 })) > 2*2400/12+1 {
		t.Errorf("the only operator with its client has over twice the mean load: %v", Assess(p.ops, p.committees))
	}
}

// Keeping the clients apart would put three members in one region.
func TestAClientGivesWayToTheLabels(t *testing.T) {
	ops := withClients(market(seeded(1), 5, 9), "prysm teku nimbus lighthouse prysm")
	for o, region := range []string{"eu", "eu", "us", "eu", "us"} {
		ops[o].Soft = map[string]string{"region": region}
	}
	for seed := range 10 {
		if got, err := Refit(slices.Clone(ops), ids{1, 2, 3}, 4, nil, seeded(seed)); err != nil || got[3] != 5 {
			t.Fatal("a replacement: ", got, err)
		}
	}
	ops = withClients(market(seeded(1), 8, 99), "prysm prysm teku teku nimbus nimbus lighthouse lighthouse")
	for o, region := range strings.Fields("eu eu eu eu eu eu us us") {
		ops[o].Soft = map[string]string{"region": region}
	}
	committees, err := ChooseCommittees(ops, slices.Repeat([]int{4}, 10), seeded(1))
	if exposing := exposingCauses(ops, committees); err != nil || len(exposing) > 0 {
		t.Error("a plan: ", exposing, err)
	}
}

func TestAnAssessmentSaysWhatEachClientsOutageWouldStop(t *testing.T) {
	report := Assess(withClients(operators(9, "a b c d e f"), "prysm prysm prysm teku teku -"), []ids{{1, 2, 3, 4}, {1, 2, 4, 5}, {1, 4, 5, 6}})
	for _, line := range []string{
		"an outage of prysm would stop 2, and in 1 a threshold follows that client\n  an outage of teku would stop 2, and in 0",
		"the worst single failure is provider=a:", "1 operators have nodes of several clients, or have named none",
	} {
		if !strings.Contains(report.String(), line) {
			t.Errorf("no %q in\n%v", line, report)
		}
	}
}
