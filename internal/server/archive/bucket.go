package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
)

// bucket is an archive in an S3-compatible store. A call may take any time, and is given up only once nothing moves.
type bucket struct {
	client      minio.Core
	name        string
	prefix      string // Empty, or ending in a slash.
	patience    patience
	versions    *versionWatch
	listsClaims bool
}

func openBucket(settings config.S3, patience patience) (store.Archive, error) {
	endpoint, err := url.Parse(settings.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("archive.s3.endpoint must be like https://host or http://host:port, not %q",
			settings.Endpoint)
	}
	keys := credentials.NewStaticV4(settings.AccessKey, settings.SecretKey, "")
	if settings.AccessKey == "" {
		keys = credentials.New(&credentialChain{providers: []credentials.Provider{
			new(credentials.EnvAWS),
			new(credentials.FileAWSCredentials),
			&credentials.IAM{Client: &http.Client{Timeout: patience.toMove(0)}},
		}})
	}
	transport, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	lookups := map[config.Addressing]minio.BucketLookupType{
		"": minio.BucketLookupAuto, config.PathStyle: minio.BucketLookupPath, config.VirtualHosted: minio.BucketLookupDNS,
	}
	versions := &versionWatch{RoundTripper: answerGuard{rangeGuard{transport}}}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:        keys,
		Secure:       endpoint.Scheme == "https",
		Region:       settings.Region,
		BucketLookup: lookups[settings.Addressing],
		Transport:    versions,
		MaxRetries:   3, // The replica tries again by itself, and a reader would rather try another replica.
	})
	if err != nil {
		return nil, fmt.Errorf("[archive.s3]: %w", err)
	}
	// Or for any of Amazon's endpoints it would dial the dual-stack one, which an allowlist of the configured name blocks.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	prefix := strings.TrimPrefix(strings.Trim(settings.Prefix, "/")+"/", "/")
	return &bucket{client: *client, name: settings.Bucket, prefix: prefix, patience: patience, versions: versions}, nil
}

func (b *bucket) Put(name string, parts ...[]byte) error {
	return b.explain(name, b.putIf(name, "", parts))
}

// putIf replaces only an object that has an ETag, unless that is empty.
func (b *bucket) putIf(name, etag string, parts [][]byte) error {
	data := readParts(parts)
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	// One request, because an upload in parts that is interrupted leaves them behind.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true, Progress: progress}
	if etag != "" {
		options.SetMatchETag(etag)
	}
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, data, data.Size(), options)
	return err
}

// Sync has nothing to do: an object is durable before it can be read.
func (b *bucket) Sync(string) error { return nil }

func (b *bucket) Get(name string, offset int64, length int) ([]byte, error) {
	ctx, progress := b.patience.untilSilent()
	defer progress.end()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(min(max(length, 1), 1<<50))-1); err != nil {
		return nil, err
	}
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil // The offset is at or beyond the end.
	}
	if err != nil {
		return nil, b.explain(name, err)
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, max(min(info.Size, int64(length), largestRead), 0)+bytes.MinRead))
	if _, err := data.ReadFrom(io.TeeReader(io.LimitReader(body, int64(length)), progress)); err != nil {
		return nil, b.explain(name, err)
	}
	return data.Bytes(), nil
}

func (b *bucket) List(prefix string) ([]string, error) { return b.ListAfter(prefix, "", everything) }

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = store.ErrNotFound
	case "InsufficientStorage", "QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded":
		err = fmt.Errorf("%w: %w", store.ErrNoSpace, err)
	case minio.AccessDenied: // It may stand for a missing object, but must not pass for one.
		err = fmt.Errorf("%w (the archive needs s3:GetObject, s3:PutObject, s3:DeleteObject and s3:ListBucket. "+
			"Without s3:ListBucket, a missing object is reported as denied)", err)
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}
