#include "simulation/cluster/server.h"

#include "base/check.h"
#include "base/log.h"
#include "store/startup/open_store.h"

namespace picket::sim {
namespace {

struct MetricSum final : MetricSink {
  void add_counter(std::string_view name, std::string_view help, double value,
                   std::string_view labels) override {
    add_gauge(name, help, value, labels);
  }
  void add_gauge(std::string_view name, std::string_view /*help*/, double value,
                 std::string_view /*labels*/) override {
    if (name == selected_name) {
      sum = sum.value_or(0) + value;
    }
  }

  std::string_view selected_name;
  std::optional<double> sum;
};

// RocksDB also flushes by itself, so a crash may keep writes that the store never asked to keep.
// The index is on the node's disk, so `on_written` gets each value that becomes durable.
class SelfFlushingIndex final : public KeyValueIndex {
 public:
  SelfFlushingIndex(MemoryIndexState& state, uint64_t seed,
                    std::function<void(std::string_view)> on_written, const ServerContext& context)
      : index_(create_memory_index(state)),
        context_(context),
        on_written_(std::move(on_written)),
        random_(seed),
        flush_probability_(random_.draw_choice({0.0, 0.05, 1.0})) {}

  Status write(std::span<const IndexChange> changes) override {
    Status status = index_->write(changes);
    if (!status.ok()) return status;
    if (context_.on_index_write) context_.on_index_write(changes);
    for (const IndexChange& change : changes) unflushed_values_.push_back(change.value);
    if (random_.draw_bool(flush_probability_)) status = flush();
    // RocksDB's own flush waits for space in the background.
    return status.code() == StatusCode::kNoSpace ? Status() : status;
  }
  Status open() override {
    unflushed_values_.clear();
    return index_->open();
  }
  Status reset() override {
    unflushed_values_.clear();
    return index_->reset();
  }
  Status flush() override {
    if (Status status = index_->flush(); !status.ok()) return status;
    for (const std::string& value : std::exchange(unflushed_values_, {})) {
      if (on_written_) on_written_(value);
    }
    return {};
  }
  Result<Values> get_values(std::span<const std::string_view> keys) override {
    return index_->get_values(keys);
  }
  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return index_->scan_range(begin, end, visit);
  }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }
  std::shared_ptr<IndexReader> create_verified_snapshot() override {
    return index_->create_verified_snapshot();
  }
  [[nodiscard]] uint64_t get_disk_bytes() const override { return index_->get_disk_bytes(); }
  [[nodiscard]] bool is_space_short() const override { return index_->is_space_short(); }
  [[nodiscard]] double get_journal_fill() const override { return index_->get_journal_fill(); }

 private:
  std::unique_ptr<KeyValueIndex> index_;
  const ServerContext& context_;
  std::function<void(std::string_view)> on_written_;
  std::vector<std::string> unflushed_values_;
  Random random_;
  double flush_probability_;
};

}  // namespace

Server::Server(const ServerContext& context, Host& host, Endpoint endpoint)
    : context_(context), host_(host), endpoint_(endpoint) {
  host.on_exit = [this](const std::string& error) {
    error_ = error;
    log_action("exited " + error);
  };
}

void Server::log_action(std::string_view action) const {
  log(LogLevel::kInfo, "*** {}: {}", get_name(), action);
}

bool Server::is_running() const {
  return host_.get_process() != nullptr && host_.get_process()->is_alive();
}

void Server::start() {
  if (host_.get_process() != nullptr) {
    return;
  }
  log_action("start");
  is_stopping_ = false;
  error_ = start_program(host_.start_process(endpoint_)).message();
  if (!error_.empty()) {
    log_action("failed to start: " + error_);
    host_.kill_process();
  }
}

void Server::kill() {
  if (host_.get_process() != nullptr) {
    log_action("kill");
    host_.kill_process();
  }
}

void Server::cut_power() {
  log_action("power loss");
  host_.cut_power();
}

void Server::pause() {
  if (is_running()) {
    log_action("pause");
    host_.get_process()->pause();
  }
}

void Server::freeze() {
  if (is_running()) {
    log_action("freeze");
    host_.get_process()->freeze();
  }
}

void Server::resume() {
  if (is_paused()) {
    log_action("resume");
    host_.get_process()->resume();
  }
}

void Server::shut_down() {
  if (is_running()) {
    log_action("shut down");
    is_stopping_ = true;
    host_.get_process()->defer([this] { shut_down_program(); });
  }
}

void Server::restore_image(ServerImage image) {
  kill();
  log_action(image.files.empty() ? "wipe disk" : "restore disk image");
  host_.get_disk().restore_image(std::move(image.files));
  index_ = std::move(image.index);
  get_body_disk().restore_image(std::move(image.body_files));
}

Monitor& MonitorServer::get_monitor() const {
  PICKET_CHECK(is_running());
  return *monitor_;
}

Status MonitorServer::start_program(Process& process) {
  Result<std::unique_ptr<Monitor>> monitor =
      Monitor::start(process, get_disk(), get_context().settings.monitor,
                     {.id = static_cast<uint32_t>(get_endpoint().id),
                      .monitor_addresses = get_context().monitor_addresses,
                      .bootstrap = bootstrap_,
                      .on_map = [this](const ClusterMap& map) {
                        bootstrap_ = false;
                        get_context().on_map(Role::kMonitor, map);
                      }});
  if (monitor.ok()) {
    monitor_ = &process.adopt(std::move(*monitor));
  }
  return monitor.status();
}

Node& NodeServer::get_node() const {
  PICKET_CHECK(is_running());
  return *node_;
}

Store& NodeServer::get_store() const {
  PICKET_CHECK(is_running());
  return *store_;
}

std::optional<ReplicaStatus> NodeServer::find_replica(GroupId group) const {
  if (is_running()) {
    for (const ReplicaStatus& status : node_->get_replica_statuses()) {
      if (status.group == group) {
        return status;
      }
    }
  }
  return std::nullopt;
}

double NodeServer::get_metric(std::string_view name) const {
  MetricSum sink;
  sink.selected_name = name;
  get_node().collect_metrics(sink);
  if (!sink.sum) {
    get_store().collect_metrics(sink);
  }
  return sink.sum.value();
}

Status NodeServer::start_program(Process& process) {
  const ServerContext& context = get_context();
  if (has_body_directory_) move_extent_files(get_disk(), get_body_disk());
  Result<std::unique_ptr<Store>> store =
      open_store(process, get_disk(),
                 std::make_unique<SelfFlushingIndex>(get_index(), process.get_random(),
                                                     get_disk().on_written, context),
                 context.settings.store, {has_body_directory_ ? &get_body_disk() : nullptr, id_});
  if (!store.ok()) {
    return store.status();
  }
  store_ = &process.adopt(std::move(*store));
  node_ = &process.adopt(Node::start(
      process, *store_, get_disk().get_marker(), context.settings.node,
      {.id = id_,
       .address = get_name(),
       .host = get_name(),
       .rack = rack_,
       .zone = context.zone_count == 0 ? std::nullopt : std::optional(rack_ % context.zone_count),
       .capacity_bytes =
           (has_body_directory_ ? get_body_disk() : get_disk()).conditions.capacity_bytes,
       .monitor_addresses = context.monitor_addresses},
      [&context](const ClusterMap& map) { context.on_map(Role::kNode, map); }));
  return {};
}

}  // namespace picket::sim
