// Package webtest drives the console in a headless browser for tests.
package webtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const actionTimeout = time.Minute

// Browser is one tab. An uncaught exception or a violation of the content security policy fails the test.
type Browser struct {
	t   testing.TB
	ctx context.Context
}

// sharedProcess is the context of the browser process that all tests use, or nil if each starts its own.
var sharedProcess context.Context

// RunInOneProcess runs the tests of m in one browser process, which saves a start for each. They share no storage,
// cache or connection.
func RunInOneProcess(m *testing.M) {
	if path := findBrowser(); path != "" {
		ctx, stop := newProcess(path)
		defer stop()
		if err := chromedp.Do(ctx); err != nil {
			panic(err)
		}
		sharedProcess = ctx
	}
	m.Run()
}

var browserNames = []string{"chromium", "chromium-browser", "google-chrome"}

// findBrowser returns the path of a browser, or "" if PATH has none.
func findBrowser() string {
	for _, name := range browserNames {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return ""
}

// newProcess returns a context whose first action starts the browser at path.
func newProcess(path string) (_ context.Context, stop func()) {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.StartTimeout(actionTimeout),
		// The first two are the defaults. The others render the window's controls as pages, which costs more CPU time
		// than most tests.
		chromedp.Flag("disable-features", "Translate,BlinkGenPropertyTrees,"+
			"InitialWebUI,WebUIReloadButton,WebUIOmniboxPopup,WebUIOmniboxAimPopup,PreloadTopChromeWebUI"),
		// The browser can reach loopback only.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true),
	)
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, stopBrowser := chromedp.NewContext(allocator)
	return ctx, func() {
		stopBrowser()
		stopAllocator()
	}
}

func newTab(t testing.TB) (_ context.Context, stop func()) {
	t.Helper()
	if sharedProcess != nil {
		return chromedp.NewContext(sharedProcess, chromedp.WithNewBrowserContext())
	}
	path := findBrowser()
	if path == "" {
		t.Skipf("this test needs a browser, and PATH has none of %v", browserNames)
	}
	return newProcess(path)
}

// StartBrowser opens a tab that closes with the test. It skips the test if PATH has no browser.
func StartBrowser(t testing.TB) *Browser {
	t.Helper()
	ctx, stop := newTab(t)
	var listener sync.WaitGroup
	t.Cleanup(func() {
		stop()
		listener.Wait()
	})
	browser := &Browser{t: t, ctx: ctx}
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 900)))
	messages := chromedp.Console(ctx)
	listener.Go(func() {
		for message, err := range messages {
			if err == nil &&
				(message.IsException() || message.Type == chromedp.ConsoleError && message.Source != "network") {
				t.Errorf("browser error: %s", message)
			}
		}
	})
	return browser
}

// RunAction runs action and returns its result. A failure ends the test and logs the page's text.
func RunAction[Result any](b *Browser, action chromedp.Action[Result]) Result {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, actionTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		textContext, cancelText := context.WithTimeout(b.ctx, actionTimeout)
		defer cancelText()
		text, _ := chromedp.Run(textContext, chromedp.Evaluate[string]("document.body.innerText"))
		b.t.Fatalf("%v; the page shows:\n%s", err, text)
	}
	return result
}

// OpenURL loads a new document from url.
func (b *Browser) OpenURL(url string) {
	b.t.Helper()
	RunAction(b, chromedp.Steps(chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
}

// ClickText clicks the first visible link or enabled button whose first text node is text.
func (b *Browser) ClickText(text string) {
	b.t.Helper()
	// A banner that appears or disappears moves the element, so its position is read in the same task as the click.
	b.WaitForScript(fmt.Sprintf(`() => {
		const element = %s;
		if (!element) return false;
		element.scrollIntoView({ block: "center" });
		const box = element.getClientRects()[0];
		if (!element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))) return false;
		element.focus();
		element.click();
		return true;
	}`, selectText(text)))
}

// selectText returns the JavaScript expression for the element that ClickText clicks.
func selectText(text string) string {
	return fmt.Sprintf(`[...document.querySelectorAll("a, button:enabled")]
		.find((element) => element.firstChild?.nodeValue === %q && element.checkVisibility())`, text)
}

// ClickTwice clicks like ClickText, and then clicks the button with secondText as soon as it exists. That is a
// double click in any layout that puts the second button under the pointer.
func (b *Browser) ClickTwice(text, secondText string) {
	b.t.Helper()
	b.WaitForScript(fmt.Sprintf(`() => {
		const first = %s;
		if (!first) return false;
		const timer = setInterval(() => {
			const second = [...document.querySelectorAll("button")]
				.find((button) => button.textContent === %q && button.checkVisibility());
			if (second) clearInterval(timer);
			second?.click();
			window.hasClickedTwice = second !== undefined;
		}, 10);
		window.hasClickedTwice = false;
		first.click();
		return true;
	}`, selectText(text), secondText))
	b.WaitForScript(`() => window.hasClickedTwice`)
}

// WaitForScript waits until the JavaScript function returns true.
func (b *Browser) WaitForScript(function string) {
	b.t.Helper()
	RunAction(b, chromedp.PollFunction[chromedp.Void](function, chromedp.WithPollingTimeout(0)))
}

// DownloadFile calls ClickText, and returns the content of the CSV file that the browser then saves.
func (b *Browser) DownloadFile(text string) string {
	b.t.Helper()
	directory := b.t.TempDir()
	_, err := chromedp.CallBrowser(
		b.ctx,
		cdpbrowser.SetDownloadBehavior,
		cdpbrowser.SetDownloadBehaviorParams{
			Behavior: "allow", DownloadPath: directory, BrowserContextID: chromedp.FromContext(b.ctx).BrowserContextID,
		},
	)
	require.NoError(b.t, err)
	b.ClickText(text)
	var content []byte
	require.Eventually(b.t, func() bool {
		if paths, _ := filepath.Glob(filepath.Join(directory, "*.csv")); len(paths) > 0 {
			content, _ = os.ReadFile(paths[0])
		}
		return len(content) > 0
	}, actionTimeout, 20*time.Millisecond, "the browser saved no CSV file")
	return string(content)
}

// FillField sets the value of the form field named name, and emits its input event.
func (b *Browser) FillField(name, value string) {
	b.t.Helper()
	RunAction(b, chromedp.SetValue(chromedp.CSS(fmt.Sprintf("[name=%q]", name)), value))
}

// WaitForText waits until the visible text, with each run of white space as one space, matches the regular expression
// pattern.
func (b *Browser) WaitForText(pattern string) {
	b.t.Helper()
	RunAction(
		b,
		chromedp.PollFunction[chromedp.Void](
			`(pattern) => new RegExp(pattern).test(document.body.innerText.replace(/\s+/g, " "))`,
			chromedp.WithPollingArgs(pattern),
			chromedp.WithPollingTimeout(0),
		),
	)
}
