// Package helm_test has Helm check the chart, and then runs what the chart's pods would, with no cluster.
// It needs the programs of `make build`: run `make helm`.
package helm_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

const (
	chart          = "splitkey"
	leastOperator  = "operator.passwordSecret=password,operator.address=a.example:7535,operator.config.beacon={http://node}"
	leastPool      = "pool.enabled=true,pool.tokenSecret=token,pool.definition=text,pool.beacon={http://node}"
	operatorPrefix = "alice-operator"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func helm(t *testing.T, args ...string) (string, error) {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("skipped: install helm to run this test")
	}
	output, err := exec.CommandContext(t.Context(), "helm", args...).CombinedOutput()
	return string(output), err
}

// object has what these tests read of any kind of Kubernetes object.
type object struct {
	Kind     string
	Metadata struct {
		Name        string
		Annotations map[string]string
	}
	Data map[string]string
	Spec struct {
		Replicas    int
		Claims      []any    `yaml:"volumeClaimTemplates"`
		AccessModes []string `yaml:"accessModes"`
		NotReadyToo bool     `yaml:"publishNotReadyAddresses"`
		Ports       []struct {
			Protocol string
			Target   string `yaml:"targetPort"`
		}
		Template struct{ Spec podSpec }
	}
}

// render returns the objects of a release called alice, by KIND/NAME.
func render(t *testing.T, flags ...string) map[string]object {
	t.Helper()
	text, err := helm(t, append([]string{"template", "alice", chart}, flags...)...)
	objects := map[string]object{}
	for documents := yaml.NewDecoder(strings.NewReader(text)); err == nil; {
		var o object
		err = documents.Decode(&o)
		objects[o.Kind+"/"+o.Metadata.Name] = o
	}
	if !errors.Is(err, io.EOF) {
		t.Fatalf("%v\n%s", err, text)
	}
	return objects
}

func TestHelmFindsNoFault(t *testing.T) {
	for _, values := range []string{leastOperator, leastOperator + ",operator.service.type=NodePort," + leastPool} {
		if output, err := helm(t, "lint", "--strict", chart, "--set", values); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
	}
}

func TestTheChartNamesTheChangelogsRelease(t *testing.T) {
	release := regexp.MustCompile(`(?m)^## (v\S+)`).FindSubmatch(must(os.ReadFile("../../CHANGELOG.md")))[1]
	if !bytes.Contains(must(os.ReadFile(filepath.Join(chart, "Chart.yaml"))), []byte("appVersion: "+string(release)+"\n")) {
		t.Errorf("its appVersion is not %s", release)
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	for value, want := range map[string]string{
		"operator.replicas=2":                      "replicas",
		"operator.volume.accessMode=ReadWriteMany": "accessMode",
		"operator.config.listen=:1":                "listen",
		"operator.address=":                        "set operator.address",
		"operator.passwordSecret=":                 "set operator.passwordSecret",
		"operator.config.beacon=null":              "set operator.config.beacon",
		"pool.enabled=true":                        "set pool.beacon",
	} {
		if output, err := helm(t, "template", chart, "--set", leastOperator, "--set", value); err == nil || !strings.Contains(output, want) {
			t.Errorf("with %s: %v\n%.300s", value, err, output)
		}
	}
}

func TestOnePodHasTheVolumeAndPeersReachIt(t *testing.T) {
	objects := render(t, "--set", leastOperator)
	set, claim := objects["StatefulSet/"+operatorPrefix].Spec, objects["PersistentVolumeClaim/"+operatorPrefix]
	if set.Replicas != 1 || len(set.Claims) > 0 || strings.Join(claim.Spec.AccessModes, "") != "ReadWriteOncePod" {
		t.Error("a second pod could run")
	}
	if claim.Metadata.Annotations["helm.sh/resource-policy"] != "keep" {
		t.Error("helm uninstall would delete the keys")
	}
	pod := set.Template.Spec
	if !pod.Security.NonRoot || pod.Grace < 4*12 {
		t.Errorf("the pod may run as root, or has only %d s to stop", pod.Grace)
	}
	service, reached := objects["Service/"+operatorPrefix].Spec, ""
	for _, exposed := range service.Ports {
		if target := pod.Containers[0].port(exposed.Target); target.Protocol == exposed.Protocol {
			reached += target.Number + "/" + target.Protocol + " "
		}
	}
	if reached != "7535/TCP 7535/UDP " || !service.NotReadyToo {
		t.Errorf("the service leads to %q; before the pod is ready: %v", reached, service.NotReadyToo)
	}
}
