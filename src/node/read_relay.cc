#include "node/read_relay.h"

#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "client/records/read_cache.h"
#include "node/read_reply.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// The sender has asked other relays long before this.
constexpr Duration kReadTimeout = 2s;
// Every hot key fits. A relay that had to evict one would fetch its body for each validation.
constexpr uint64_t kCacheBytes = HotKeyTable::kMaxKeyCount * (kMaxBodyBytes + (uint64_t{64} << 10));
constexpr Duration kCacheExpiryInterval = 10s;

// Gives a Dispatcher the node's map. A reader sends nothing to the monitors.
class SharedMap final : public MonitorClient {
 public:
  explicit SharedMap(MonitorClient& monitors) : monitors_(monitors) {}

  [[nodiscard]] const ClusterMap& get_map() const override { return monitors_.get_map(); }
  void note_epoch(Epoch epoch, const Endpoint& source) override {
    monitors_.note_epoch(epoch, source);
  }
  void send_to_leader(const proto::MonitorMessage& /*message*/) override {}
  void send_to_all_monitors(const proto::MonitorMessage& /*message*/) override {}
  void run_cancellable_command(const proto::AdminRequest& /*request*/, Duration /*timeout*/,
                               std::function<bool()> /*is_cancelled*/,
                               std::function<void(Result<proto::AdminResult>)> /*done*/) override {
    PICKET_CHECK(false);
  }
  void on_message(const Endpoint& /*sender*/, const proto::MonitorMessage& /*message*/,
                  std::span<const Buffer> /*bodies*/) override {}
  void on_connection_lost(const Endpoint& /*peer*/, bool /*refused*/) override {}

 private:
  MonitorClient& monitors_;
};

bool has_body(const Record& record) { return record.body.size() == record.size; }

void send_record(ClientOutbox& clients, const ReadCall& read, const Record& record) {
  proto::ObjectRecord object;
  set_version(object, record.version);
  object.set_size(record.size);
  object.set_checksum(record.checksum);
  object.set_attributes(record.attributes);
  *object.mutable_version_state() = record.version_state;
  object.set_is_current(record.is_current);
  send_object(clients, read, object, has_body(record) ? &record.body : nullptr);
}

}  // namespace

struct ReadRelay::Reader {
  Reader(Runtime& runtime, MonitorClient& monitors)
      : dispatcher(runtime, {.request_timeout = kReadTimeout, .cache_bytes = kCacheBytes},
                   [&](MonitorClient::Options options) {
                     on_map = std::move(options.on_map);
                     return std::make_unique<SharedMap>(monitors);
                   }) {
    on_map({});
  }

  std::function<void(const MapChange&)> on_map;
  Dispatcher dispatcher;
  ReadCache cache{dispatcher};
  std::set<std::string> loading_keys;
};

ReadRelay::ReadRelay(NodeContext& context, MonitorClient& monitors)
    : context_(context), monitors_(monitors) {}

ReadRelay::~ReadRelay() = default;

void ReadRelay::read_object(const ClientCall& call, const proto::ReadRequest& request) {
  if (!reader_) reader_ = std::make_unique<Reader>(context_.runtime, monitors_);
  ++read_count_;
  RelayTier tier = RelayTier::decode(request.tier());
  tier.is_in_large_cluster = is_large_cluster(context_.map);
  if (tier.get_parent().relay_count != 0) PICKET_COVER("relay_reads_from_relay");
  const ReadCall read = make_read_call(call, request, {});
  uint32_t relayed_count = request.relayed_count();
  if (call.client.role != Role::kNode) {
    const std::shared_ptr<const Record> cached = reader_->cache.find_record(request.key());
    relayed_count = 1 + (cached ? get_body_weight(read, cached->version, cached->size) : 0);
  }
  const RelayRoute route{tier.get_parent(), tier.get_relay_interval(), context_.self.node,
                         relayed_count};
  reader_->cache.read_through(
      route, {.key = request.key(), .include_body = true, .omits_large_body = true},
      reader_->dispatcher.make_deadline(),
      [this, read, key = request.key()](const Result<Record>& record) {
        ClientOutbox& clients = context_.clients;
        if (record.ok()) {
          send_record(clients, read, *record);
          const bool needs_body = read.call.client.role != Role::kNode && read.include_body &&
                                  read.known_version != record->version;
          if (needs_body && !has_body(*record)) load_body(key);
          return;
        }
        const StatusCode code = record.status().code();
        const bool is_absent = code == StatusCode::kNotFound;
        clients.send_status(read.call, is_absent                       ? proto::REPLY_NOT_FOUND
                                       : code == StatusCode::kNoBucket ? proto::REPLY_NO_BUCKET
                                                                       : proto::REPLY_UNAVAILABLE);
      });
}

// No read waits for a large body. Its readers get it from the members meanwhile.
void ReadRelay::load_body(const std::string& key) {
  if (!reader_->loading_keys.insert(key).second) return;
  reader_->cache.load_body(
      key, context_.runtime.get_time() + kMaxRequestTimeout,
      [this, key](const Result<Record>& /*record*/) { reader_->loading_keys.erase(key); });
}

bool ReadRelay::send_cached_body(const ClientCall& call, const proto::ReadRequest& request) {
  if (!reader_ || request.cancelled_tag() != 0) return false;
  const std::shared_ptr<const Record> record = reader_->cache.find_record(request.key());
  if (!record || record->version != get_version(request)) return false;
  PICKET_COVER("relay_sends_cached_body");
  ReadCall read = make_read_call(call, request, {});
  read.known_version = {};
  send_record(context_.clients, read, *record);
  return true;
}

void ReadRelay::on_reply(NodeId sender, const proto::Envelope& envelope,
                         std::span<const Buffer> bodies) {
  if (reader_) reader_->dispatcher.on_message(make_endpoint(sender), envelope, bodies);
}

void ReadRelay::on_map(const MapChange& change) {
  if (reader_) reader_->on_map(change);
}

void ReadRelay::on_connection_lost(NodeId node) {
  if (reader_) reader_->dispatcher.on_connection_lost(make_endpoint(node), false);
}

void ReadRelay::expire_cache() {
  if (!reader_ || context_.runtime.get_time() < next_expiry_time_) return;
  next_expiry_time_ = context_.runtime.get_time() + kCacheExpiryInterval;
  reader_->cache.evict_unused_entries();
}

}  // namespace picket
