// Usage: node javascript_sdk.cjs BUCKET LARGE_FILE
// Drives the gateway at AWS_ENDPOINT_URL with the JavaScript SDK's default settings.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const sdk = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const [Bucket, path] = process.argv.slice(2);
const content = fs.readFileSync(path);
const s3 = new sdk.S3();

async function checkObject(Key, expected) {
  const object = await s3.getObject({ Bucket, Key });
  assert.ok(Buffer.from(await object.Body.transformToByteArray()).equals(Buffer.from(expected)), Key);
  return object;
}

async function checkUploads() {
  await s3.putObject({ Bucket, Key: "a b+(é)*&<", Body: "text", Metadata: { owner: "ada" } });
  assert.deepEqual((await checkObject("a b+(é)*&<", "text")).Metadata, { owner: "ada" });
  await s3.putObject({ Bucket, Key: "stream", Body: fs.createReadStream(path) });
  const streamed = await checkObject("stream", content);
  assert.ok(streamed.ChecksumCRC32);
  assert.equal(streamed.ContentEncoding, undefined);
  const params = { Bucket, Key: "parts", Body: fs.createReadStream(path) };
  await new Upload({ client: s3, params }).done();
  assert.match((await checkObject("parts", content)).ETag, /-\d+"$/);
  await s3.copyObject({ Bucket, Key: "copy", CopySource: `${Bucket}/parts` });
  await checkObject("copy", content);
}

async function checkPresignedRequests() {
  const put = async (input) => {
    const url = await getSignedUrl(s3, new sdk.PutObjectCommand({ Bucket, Key: "url", ...input }));
    return (await fetch(url, { method: "PUT", body: "presigned" })).status;
  };
  assert.equal(await put({ Metadata: { owner: "ada" } }), 200);
  assert.equal(await put({ ChecksumCRC32: "AAAAAQ==" }), 400);
  // The checksums of an empty body.
  assert.equal(await put({ ChecksumSHA256: "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=" }), 400);
  assert.equal(await put({ ChecksumCRC32: "AAAAAA==" }), 400);
  assert.equal(await put({ ACL: "public-read" }), 400);
  assert.deepEqual((await checkObject("url", "presigned")).Metadata, { owner: "ada" });
  const url = await getSignedUrl(s3, new sdk.GetObjectCommand({ Bucket, Key: "url" }));
  assert.equal(await (await fetch(url)).text(), "presigned");

  const post = await createPresignedPost(s3, { Bucket, Key: "form" });
  const body = new FormData();
  for (const [name, value] of Object.entries(post.fields)) body.append(name, value);
  body.append("file", new Blob(["posted"]));
  assert.equal((await fetch(post.url, { method: "POST", body })).status, 204);
  await checkObject("form", "posted");
}

async function checkListingAndDeletion() {
  const keys = [];
  for await (const page of sdk.paginateListObjectsV2({ client: s3, pageSize: 2 }, { Bucket })) {
    keys.push(...page.Contents.map((object) => object.Key));
  }
  assert.deepEqual(keys, ["a b+(é)*&<", "copy", "form", "parts", "stream", "url"]);
  await s3.deleteObjects({ Bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } });
  await assert.rejects(s3.getObject({ Bucket, Key: "copy" }), sdk.NoSuchKey);
  await s3.deleteBucket({ Bucket });
}

s3.createBucket({ Bucket })
  .then(checkUploads)
  .then(checkPresignedRequests)
  .then(checkListingAndDeletion)
  .then(() => console.log("passed"));
