package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
)

// Workers move the cursor between each look and the change, for a minute.
func TestAChangeOfABusyCursorKeepsTheClientsTimeout(t *testing.T) {
	for name, change := range map[string]func(context.Context, *client.Client) error{
		"set": func(ctx context.Context, log *client.Client) error {
			_, err := log.SetCursor(ctx, "job", 0)
			return err
		},
		"delete": func(ctx context.Context, log *client.Client) error { return log.DeleteCursor(ctx, "job") },
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			log := stub(func(request wire.Message) wire.Message {
				if look, isLook := request.(*wire.CatalogRequest); isLook {
					time.Sleep(30 * time.Millisecond)
					return &wire.Catalog{ID: look.ID, Cursors: []wire.Cursor{{Name: "job", Generation: 1}}}
				}
				result := &wire.Result{ID: request.(*wire.CursorRequest).ID}
				if time.Since(began) < time.Minute {
					result.Code = wire.CursorChanged
				}
				return result
			}).client(t, client.Config{Timeout: time.Second})
			if err := change(t.Context(), log); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > time.Second {
				t.Errorf("%s ended after %v with %v", name, time.Since(began), err)
			}
			time.Sleep(time.Second) // For the stub to wake.
		})
	}
}
