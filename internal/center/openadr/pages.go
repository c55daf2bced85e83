package openadr

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
)

const (
	pageSize       = 50
	maxObjectCount = 100_000
)

var errObjectTooLarge = fmt.Errorf("an object exceeds the limit of %d bytes", maxObjectSize)

// visitObjects calls visit once for each object of a collection, until a page fails. A server may return fewer objects
// than pageSize, so only a page without a new object ends the collection.
func (c *connection) visitObjects(ctx context.Context, path string, query url.Values, visit func([]byte)) error {
	query.Set("limit", strconv.Itoa(pageSize))
	isVisited := map[[sha256.Size]byte]bool{}
	var sizeErr error
	for objectCount := 0; objectCount < maxObjectCount; {
		query.Set("skip", strconv.Itoa(objectCount))
		skipCount, visitedCount := objectCount, len(isVisited)
		err := c.sendRequest(ctx, http.MethodGet, path+"?"+query.Encode(), nil, decodeArray(func(object []byte) {
			objectCount++
			if key := sha256.Sum256([]byte(cmp.Or(decodeHeader(object).ID, string(object)))); !isVisited[key] {
				isVisited[key] = true
				visit(object)
			}
		}))
		switch {
		case errors.Is(err, errObjectTooLarge) && (sizeErr == nil || len(isVisited) > visitedCount):
			objectCount, sizeErr = objectCount+1, err // The later objects may hold a call.
		case skipCount > 0 && errors.Is(err, statusError(http.StatusNotFound)):
			return sizeErr // Some servers have no empty page.
		case err != nil:
			return err
		case len(isVisited) > visitedCount:
		case objectCount-skipCount >= pageSize:
			return fmt.Errorf("GET %s repeats its objects at skip=%d, so the server does not page", path, skipCount)
		default:
			return sizeErr
		}
	}
	return fmt.Errorf("%s lists %d objects or more", path, maxObjectCount)
}

// decodeArray passes the elements of a JSON array to visit, and holds only one of them in memory.
func decodeArray(visit func([]byte)) bodyDecoder {
	return func(body io.Reader) error {
		limited := &io.LimitedReader{R: body, N: maxObjectSize}
		decoder := json.NewDecoder(limited)
		if token, err := decoder.Token(); token != json.Delim('[') {
			return cmp.Or(err, errors.New("the response is not a JSON array"))
		}
		for elementCount := 0; decoder.More(); elementCount++ {
			var element json.RawMessage
			switch err := decoder.Decode(&element); {
			case err != nil && limited.N == 0:
				return errObjectTooLarge
			case err != nil:
				return err
			case elementCount == maxObjectCount:
				return fmt.Errorf("the response has more than %d objects", maxObjectCount)
			}
			visit(element)
			limited.N = maxObjectSize
		}
		_, err := decoder.Token()
		return err
	}
}
