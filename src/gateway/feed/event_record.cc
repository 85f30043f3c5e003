#include "gateway/feed/event_record.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "client/records/version_id.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

struct EventKind {
  proto::FeedEventType type;
  std::string_view category;
  std::string_view action;
  std::string_view record_version = "2.1";
};

constexpr std::string_view kCreated = "ObjectCreated";
constexpr auto kEventKinds = std::to_array<EventKind>({
    {proto::FEED_PUT, kCreated, "Put"},
    {proto::FEED_POST, kCreated, "Post"},
    {proto::FEED_COPY, kCreated, "Copy"},
    {proto::FEED_COMPLETE_UPLOAD, kCreated, "CompleteMultipartUpload"},
    {proto::FEED_DELETE, "ObjectRemoved", "Delete"},
    {proto::FEED_DELETE_MARKER, "ObjectRemoved", "DeleteMarkerCreated"},
    {proto::FEED_EXPIRE, "LifecycleExpiration", "Delete", "2.3"},
    {proto::FEED_EXPIRE_MARKER, "LifecycleExpiration", "DeleteMarkerCreated", "2.3"},
    {proto::FEED_PUT_TAGS, "ObjectTagging", "Put", "2.3"},
    {proto::FEED_DELETE_TAGS, "ObjectTagging", "Delete", "2.3"},
});

// As in a form, except that '/' stays.
std::string encode_key(std::string_view key) {
  return boost::replace_all_copy(encode_uri(key, UriPart::kPath), "%20", "+");
}

std::string quote_text(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string format_object_fields(const FeedDelivery& delivery, const EventKind& kind) {
  const proto::FeedEvent& event = delivery.event;
  std::string fields = fmt::format(R"("key":"{}")", encode_key(event.key()));
  if (kind.category == kCreated) {
    ObjectInfo info;
    info.version = delivery.version;
    info.etag = event.etag();
    fields += fmt::format(R"(,"size":{},"eTag":{})", event.size(),
                          quote_text(remove_quotes(get_etag(info))));
  }
  if (event.is_versioned()) {
    const Version version = event.target_epoch() == 0
                                ? delivery.version
                                : Version{Epoch{event.target_epoch()}, event.target_sequence()};
    fields += fmt::format(R"(,"versionId":"{}")", format_version_id(version));
  }
  return fields + fmt::format(R"(,"sequencer":"{}")",
                              boost::to_upper_copy(format_version_id(delivery.version)));
}

}  // namespace

uint32_t parse_event_name(std::string_view name) {
  uint32_t mask = 0;
  for (const EventKind& kind : kEventKinds) {
    if (name == fmt::format("s3:{}:{}", kind.category, kind.action) ||
        name == fmt::format("s3:{}:*", kind.category)) {
      mask |= 1U << kind.type;
    }
  }
  if (mask != 0) return mask;
  throw_s3_error(kInvalidArgument,
                 "the event {:?} is not supported; use s3:ObjectCreated:*, s3:ObjectRemoved:*, "
                 "s3:LifecycleExpiration:*, s3:ObjectTagging:* or one of their events",
                 name);
}

std::string format_event_record(const FeedDelivery& delivery, const GatewaySettings& settings) {
  const auto* kind = std::ranges::find(kEventKinds, delivery.event.type(), &EventKind::type);
  if (kind == kEventKinds.end()) {
    throw std::runtime_error(fmt::format("the gateway does not know the event type {}",
                                         static_cast<int>(delivery.event.type())));
  }
  const std::string owner = quote_text(settings.owner_id);
  // An event does not record its request. Strict parsers require these fields nevertheless.
  return fmt::format(
      R"({{"Records":[{{"eventVersion":"{}","eventSource":"aws:s3","awsRegion":{},)"
      R"("eventTime":"{}","eventName":"{}:{}","userIdentity":{{"principalId":{}}},)"
      R"("requestParameters":{{"sourceIPAddress":"0.0.0.0"}},)"
      R"("responseElements":{{"x-amz-request-id":"","x-amz-id-2":""}},)"
      R"("s3":{{"s3SchemaVersion":"1.0","configurationId":{},)"
      R"("bucket":{{"name":"{}","ownerIdentity":{{"principalId":{}}},"arn":"arn:aws:s3:::{}"}},)"
      R"("object":{{{}}}}}}}]}})",
      kind->record_version, quote_text(settings.region),
      format_millisecond_time(WallTime(std::chrono::microseconds(delivery.event.time_us()))),
      kind->category, kind->action, owner, quote_text(delivery.subscription->name),
      delivery.subscription->bucket_name, owner, delivery.subscription->bucket_name,
      format_object_fields(delivery, *kind));
}

}  // namespace picket::gateway
