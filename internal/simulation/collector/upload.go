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

func newUploadHandler(historyDirectory string) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("PUT /v1/history/{name}", func(response http.ResponseWriter, request *http.Request) {
		if err := storeFile(historyDirectory, request.PathValue("name"), request.Body); err != nil {
			http.Error(response, err.Error(), http.StatusUnprocessableEntity)
		}
	})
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
	credentials, credentialsError := auth.ParseCredentials(c.Authority, c.KeyPair)
	entries, err := os.ReadDir(historyDirectory)
	if err := errors.Join(credentialsError, err); err != nil {
		return err
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig()}}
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
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodPut,
		"https://"+c.Address+"/v1/history/"+filepath.Base(path),
		reader,
	)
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
		return fmt.Errorf("upload %s: %s: %s", path, response.Status, reason)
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
