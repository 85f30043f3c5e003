# URLs as applications make them

Public bug reports about other stores showed three faults that the gateway had too. `tests/s3/test_url_parameters.py` has the cases.

## Parameters that stand for headers

The JavaScript SDK 2 copies a presigned PUT's headers into its query. The gateway refused `Content-Type` and
`Cache-Control` there. Worse, it accepted `content-md5` and `Expires` as parts of a version 2 signature in any
request, and ignored them, so a signed MD5 admitted any body.

The parser now copies every such parameter to the headers, before the signature is verified. The signature, the digests
and the metadata therefore all see one value. Copying after the verification was rejected: a URL of version 4 lists
`cache-control` as a signed header that the uploader never sends, and one of version 2 would have an unsigned `Content-Type`.

A header that differs from its parameter is refused. An unsigned `Content-Type` is the exception, because `fetch` and `curl` add
their own. URLs of both versions from `getSignedUrl()` of aws-sdk 2 were uploaded once with `fetch`, and
stored their headers and refused another body. The tests make the same forms without that SDK.

## `+` in a path

S3 reads it as a space, also in the canonical request: github.com/anomalizer/ngx_aws_auth/issues/87 quotes S3's
`/libstdc%20%20-docs` for the path `/libstdc++-docs`. Its console writes URLs that way.

| Option | Result |
| --- | --- |
| A plus, as RFC 3986 and release 0.4.0 have it | URLs that were stored under S3 fail after a migration. |
| A space, then a plus if that key is absent | One URL names two objects: deleting the first makes the second appear. |
| A space | Chosen. A client that sends `+` and signs `%2B` gets `SignatureDoesNotMatch`, as from S3, and never another key. |

## Parameters that a read ignores

They failed a read if they repeated, had a malformed escape, numbered over 300, or were a CDN's `Signature`. The parser now
keeps them in a separate list, which only the signature of version 4 reads.
