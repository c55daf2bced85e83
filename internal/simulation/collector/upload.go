package collector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"

	"github.com/google/renameio/v2"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/identity/auth"
)

// maxUploadBytes bounds one compressed history file.
const maxUploadBytes = 8 << 30

var historyFileName = regexp.MustCompile(`^\w[\w.-]*` + regexp.QuoteMeta(history.Extension) + `$`)

func newHandler(historyDirectory string) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("PUT /v1/history/{name}", func(response http.ResponseWriter, request *http.Request) {
		if err := storeFile(historyDirectory, request.PathValue("name"), request.Body); err != nil {
			http.Error(response, err.Error(), http.StatusUnprocessableEntity)
		}
	})
	handleMilestones(router)
	return http.MaxBytesHandler(router, maxUploadBytes)
}

// storeFile replaces an earlier upload of name atomically, so an upload can be repeated.
func storeFile(historyDirectory, name string, compressed io.Reader) error {
	if !historyFileName.MatchString(name) {
		return fmt.Errorf("name %q does not match %s", name, historyFileName)
	}
	path := filepath.Join(historyDirectory, name)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s is already in the collector's output directory", name)
	}
	file, err := renameio.TempFile(historyDirectory, path+history.GzipExtension)
	if err != nil {
		return err
	}
	if _, err := io.Copy(file, compressed); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return file.CloseAtomicallyReplace()
}

// UploadHistory sends the present content of each history file in historyDirectory to the collector.
func (c Config) UploadHistory(ctx context.Context, historyDirectory string) error {
	httpClient, credentialsError := c.newHTTPClient()
	entries, err := os.ReadDir(historyDirectory)
	if err := errors.Join(credentialsError, err); err != nil {
		return err
	}
	defer httpClient.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range entries {
		if historyFileName.MatchString(entry.Name()) {
			group.Go(
				func() error { return c.uploadFile(ctx, httpClient, filepath.Join(historyDirectory, entry.Name())) },
			)
		}
	}
	return group.Wait()
}

func (c Config) uploadFile(ctx context.Context, httpClient *http.Client, path string) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(compressFile(writer, path)) }()
	if err := c.sendRequest(ctx, httpClient, http.MethodPut, "/v1/history/"+filepath.Base(path), reader); err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	return nil
}

func (c Config) newHTTPClient() (*http.Client, error) {
	credentials, err := auth.ParseCredentials(c.Authority, c.KeyPair)
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig()}}, nil
}

func (c Config) sendRequest(ctx context.Context, httpClient *http.Client, method, path string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.Address+path, body)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, reason)
	}
	return err
}

func compressFile(output io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(output)
	_, err = io.Copy(compressor, file)
	return errors.Join(err, compressor.Close(), file.Close())
}
