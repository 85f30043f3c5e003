// Runs client calls against nodes whose replies, attributes and manifests are arbitrary. Every call
// must end exactly once, and a get must return as many bytes as it reports.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/checksum.h"
#include "unit/client/fake/fake_cluster.h"

namespace {

using namespace picket;

constexpr size_t kMaxFieldBytes = 256;
constexpr uint64_t kMaxReadBytes = 4096;

// Starts from the correct reply, so that most inputs get past the checksums.
std::optional<FakeResponse> change_response(FakeResponse response, FuzzedDataProvider& input) {
  proto::ClientReply& reply = response.reply;
  const std::string bytes = input.ConsumeRandomLengthString(kMaxFieldBytes);
  switch (input.ConsumeIntegralInRange(0, 5)) {
    case 1:
      return std::nullopt;
    case 2:
      reply.set_status(static_cast<proto::ReplyStatus>(input.ConsumeIntegralInRange(0, 12)));
      break;
    case 3:
      if (proto::ClientReply change; change.ParseFromString(bytes)) reply.MergeFrom(change);
      break;
    case 4:
      for (proto::ObjectRecord& record : *reply.mutable_objects()) record.set_attributes(bytes);
      break;
    case 5:
      response.body = Buffer::from_string(input.ConsumeRandomLengthString(kMaxFieldBytes));
      reply.set_status(proto::REPLY_OK);
      reply.set_has_body(true);
      reply.set_range_checksum(compute_checksum(response.body.view()));
      reply.mutable_object()->set_attributes(bytes);
      reply.mutable_object()->set_size(response.body.size());
      reply.mutable_object()->set_checksum(reply.range_checksum());
      break;
    default:
      break;
  }
  return response;
}

void start_call(ClientCore& client, FuzzedDataProvider& input, int& pending_count) {
  const std::string bucket = FakeCluster::kBucket;
  const std::string key = input.ConsumeBool() ? "a/1" : "b";
  const UploadRef upload{bucket, key, std::string(30, '0') + "6d"};
  const auto done = [&pending_count](const auto&) { PICKET_CHECK(pending_count-- > 0); };
  ++pending_count;
  switch (input.ConsumeIntegralInRange(0, 7)) {
    case 0:
      return client.put(bucket, key,
                        Buffer::from_string(std::string(input.ConsumeIntegral<uint8_t>(), 'x')), {},
                        done);
    case 1: {
      const ByteRange range{input.ConsumeIntegral<uint8_t>(), kMaxReadBytes};
      return client.get(bucket, key, {.range = range}, [done, range](const Result<Object>& object) {
        PICKET_CHECK(!object.ok() || object->body.size() ==
                                         std::min(range.length, object->info.size - range.offset));
        done(object);
      });
    }
    case 2:
      return client.get(bucket, key, {.suffix_length = kMaxReadBytes}, done);
    case 3:
      return client.open_reader(bucket, key, {.part_number = 2}, done);
    case 4:
      return client.list(bucket, {.delimiter = input.ConsumeBool() ? "/" : "", .limit = 2}, done);
    case 5:
      return client.list_uploads(bucket, {}, done);
    case 6:
      return client.list_parts(upload, 0, 2, done);
    default:
      return client.complete_upload(upload, {{1, {}}}, {}, done);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  FakeCluster cluster(
      {.node_count = 4,
       .group_count = 2,
       .settings = {.request_timeout = std::chrono::seconds(1), .chunk_bytes = 64}});
  for (const char* key : {"a/1", "a/2", "b", "c"}) cluster.store_object(key, "0123456789");
  cluster.handler = [&](const FakeRequest& request) {
    return change_response(cluster.serve(request), input);
  };
  int pending_count = 0;
  for (int round = 0; round < 8 && input.remaining_bytes() > 0; ++round) {
    start_call(*cluster.client, input, pending_count);
    cluster.world.run_for(std::chrono::microseconds(input.ConsumeIntegral<uint16_t>()));
  }
  PICKET_CHECK(cluster.world.run_until([&] { return pending_count == 0; }, std::chrono::hours(1)));
  return 0;
}
