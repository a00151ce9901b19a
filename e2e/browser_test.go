package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// browser is one tab of a headless Chromium, driven through the DevTools protocol on a pipe.
type browser struct {
	*testing.T
	in, out *os.File
	replies *bufio.Reader
	session string
	calls   int
	home    string   // all that the page loads must begin so
	faults  []string // exceptions, breaches of the policy, and loads from elsewhere
}

// browserTimeout is far more than a busy machine takes.
const browserTimeout = 90 * time.Second

func newBrowser(t *testing.T) *browser {
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	found := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if found < 0 {
		t.Skipf("the pages are not tested: none of %v is on PATH", names)
	}
	takeTurn(t, browserWork)
	// It gives way to the operators of the other tests, which keep real time.
	cmd := exec.Command("nice", names[found], "--headless", "--remote-debugging-pipe", "--user-data-dir="+t.TempDir(), "--disable-gpu", "--disable-quic",
		"--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-extensions")
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // or it refuses to start
	}
	b := &browser{T: t}
	theirIn, out, err := os.Pipe()
	b.must(err)
	in, theirOut, err := os.Pipe()
	b.must(err)
	b.in, b.out, b.replies = in, out, bufio.NewReader(in)
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{theirIn, theirOut}, &syscall.SysProcAttr{Setpgid: true}
	b.must(cmd.Start())
	_, _ = theirIn.Close(), theirOut.Close()
	t.Cleanup(func() {
		_, _ = in.Close(), out.Close() // at which it tidies up and exits
		defer time.AfterFunc(browserTimeout, func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }).Stop()
		_ = cmd.Wait()
	})

	var tab struct{ TargetID, SessionID string }
	b.call("Target.createTarget", `{"url":"about:blank"}`, &tab)
	b.call("Target.attachToTarget", fmt.Sprintf(`{"targetId":%q,"flatten":true}`, tab.TargetID), &tab)
	b.session = tab.SessionID
	for _, domain := range []string{"Runtime", "Log", "Network"} {
		b.call(domain+".enable", "{}", nil)
	}
	return b
}

func (b *browser) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *browser) call(method, params string, result any) {
	b.Helper()
	b.calls++
	_, err := fmt.Fprintf(b.out, `{"id":%d,"sessionId":%q,"method":%q,"params":%s}`+"\x00", b.calls, b.session, method, params)
	b.must(err)
	b.must(b.in.SetReadDeadline(time.Now().Add(browserTimeout)))
	for {
		text, err := b.replies.ReadString(0)
		b.must(err)
		text = strings.TrimSuffix(text, "\x00")
		var m struct {
			ID            int
			Method        string
			Result, Error json.RawMessage
			Params        struct {
				Request struct{ URL string }
				Entry   struct{ Source string }
			}
		}
		b.must(json.Unmarshal([]byte(text), &m))
		switch {
		case m.Method == "Runtime.exceptionThrown", m.Method == "Log.entryAdded" && m.Params.Entry.Source != "network",
			m.Method == "Network.requestWillBeSent" && !strings.HasPrefix(m.Params.Request.URL, b.home):
			b.faults = append(b.faults, text)
		case m.Error != nil:
			b.Fatalf("%s: %s", method, m.Error)
		case m.ID == b.calls:
			if result != nil {
				b.must(json.Unmarshal(m.Result, result))
			}
			return
		}
	}
}

func (b *browser) open(url string) {
	if b.home != "" {
		// The last page polls until it is gone, and its requests are judged by its own address.
		b.call("Page.navigate", `{"url":"about:blank"}`, nil)
		b.eval("0")
	}
	b.home = url
	b.call("Page.navigate", fmt.Sprintf(`{"url":%q}`, url), nil)
}

// eval returns the value of some JavaScript, as text.
func (b *browser) eval(script string) string {
	b.Helper()
	var reply struct {
		Result           struct{ Value any }
		ExceptionDetails json.RawMessage
	}
	b.call("Runtime.evaluate", fmt.Sprintf(`{"expression":%q,"returnByValue":true,"awaitPromise":true}`, script), &reply)
	if reply.ExceptionDetails != nil {
		b.Fatalf("%s\n%s", script, reply.ExceptionDetails)
	}
	return fmt.Sprint(reply.Result.Value)
}

// see waits until the visible text of what a selector finds has all of these in it.
func (b *browser) see(selector string, wants ...string) {
	b.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join(" ").replace(/\s+/g, " ")`, selector)
	for limit := time.Now().Add(browserTimeout); ; time.Sleep(100 * time.Millisecond) {
		text := b.eval(script)
		if !slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(text, want) }) {
			return
		}
		if len(b.faults) > 0 || time.Now().After(limit) {
			b.Fatalf("%s shows %q, want %q\n%s", selector, text, wants, b.faults)
		}
	}
}

// press focuses an element and presses a key there, by its name and its code.
func (b *browser) press(selector, key string, code int) {
	b.Helper()
	b.eval(fmt.Sprintf(`document.querySelector(%q).focus()`, selector))
	text := map[string]string{"Enter": "\r"}[key]
	b.call("Input.dispatchKeyEvent", fmt.Sprintf(`{"type":"keyDown","key":%q,"windowsVirtualKeyCode":%d,"text":%q}`, key, code, text), nil)
}

// flaws lists what sticks out of its panel or the window, labels that break in two, and the text whose contrast is under 4.5.
const flaws = `(() => {
	const luminance = colour => {
		const [r, g, b] = colour.match(/[\d.]+/g).map(c => c / 255).map(c => c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	const behind = e => { const c = getComputedStyle(e).backgroundColor; return c == "rgba(0, 0, 0, 0)" ? behind(e.parentElement) : c; };
	const lines = e => { const range = new Range(); range.selectNodeContents(e); return new Set([...range.getClientRects()].map(r => r.top)).size; };
	const found = document.documentElement.scrollWidth > document.documentElement.clientWidth ? ["the page scrolls sideways"] : [];
	for (const e of document.querySelectorAll("body *")) {
		if (!e.checkVisibility() || ![...e.childNodes].some(n => n.nodeType == Node.TEXT_NODE && n.data.trim())) continue;
		const style = getComputedStyle(e), ratio = luminance(e instanceof SVGElement ? style.fill : style.color) / luminance(behind(e));
		if (Math.max(ratio, 1 / ratio) < 4.5) found.push("too faint: " + e.textContent);
		if (e.matches("td .tag, td a") && lines(e) > 1) found.push("broken in two: " + e.textContent);
		if (!e.closest(".scroll") && e.getBoundingClientRect().right > e.closest("section, body").getBoundingClientRect().right) found.push("sticks out: " + e.textContent);
	}
	return found.join("\n");
})()`

// inspect looks at the page as it stands on a desktop and on a phone, in light and dark, and as a screen reader would.
func (b *browser) inspect() {
	b.Helper()
	for _, width := range []int{360, 1280} {
		for _, scheme := range []string{"light", "dark"} {
			b.call("Emulation.setDeviceMetricsOverride", fmt.Sprintf(`{"width":%d,"height":800,"deviceScaleFactor":1,"mobile":false}`, width), nil)
			b.call("Emulation.setEmulatedMedia", fmt.Sprintf(`{"features":[{"name":"prefers-color-scheme","value":%q}]}`, scheme), nil)
			if found := b.eval(flaws); found != "" {
				b.Errorf("%d wide, %s:\n%s", width, scheme, found)
			}
		}
	}
	var tree struct {
		Nodes []struct{ Role, Name struct{ Value string } }
	}
	b.call("Accessibility.getFullAXTree", "{}", &tree)
	for _, node := range tree.Nodes {
		if node.Name.Value == "" && slices.Contains([]string{"button", "link", "textbox", "slider", "image", "heading"}, node.Role.Value) {
			b.Errorf("a %s has no name", node.Role.Value)
		}
	}
	for _, fault := range b.faults {
		b.Error(fault)
	}
}
