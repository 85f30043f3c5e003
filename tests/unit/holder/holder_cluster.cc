#include "unit/holder/holder_cluster.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/numbers.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "map/split_record.h"
#include "store/startup/open_store.h"

namespace picket::test {
namespace {

class HolderProcess final : public MessageHandler {
 public:
  explicit HolderProcess(const HolderContext& context)
      : server(context), runtime_(context.runtime) {
    runtime_.set_handler(this);
    on_tick();
  }

  FragmentServer server;

 private:
  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override {
    server.on_request(sender, envelope.fragment_request(), bodies);
  }
  void on_connection_lost(const Endpoint& /*peer*/, bool /*refused*/) override {}
  void on_tick() {
    server.on_tick();
    runtime_.start_timer(100ms, [this] { on_tick(); });
  }

  Runtime& runtime_;
};

}  // namespace

Buffer make_bytes(uint64_t seed, size_t size) {
  sim::Random random(seed);
  std::string bytes;
  while (bytes.size() < size) append_number(bytes, random.draw_bits());
  bytes.resize(size);
  return Buffer::from_string(std::move(bytes));
}

Fragment make_fragment(uint64_t sequence, uint32_t size, std::optional<uint64_t> hash) {
  const Buffer bytes = make_bytes(sequence, size);
  const uint64_t checksum = get_checksum(bytes);
  return {{hash.value_or(checksum / 2), make_version(1, sequence), checksum, size}, bytes};
}

HolderCluster::HolderCluster(uint64_t seed) : world(seed) {
  settings.min_segment_bytes = settings.max_segment_bytes = 1 << 20;
  settings.index_batch_entries = 3;
  settings.burst_garbage_bytes = 0;
  map.epoch = Epoch{1};
  map.erasure_code = kCode;
  map.groups.push_back({.primary = kSenderNode});
  SetRecord& set = map.sets.emplace_back();
  for (uint32_t id = 0; id <= to_number(kSenderNode); ++id) {
    map.nodes.push_back({.incarnation = 1, .address = fmt::format("node{}:1", id), .up = true});
    sim::Host& host = world.add_host(map.nodes.back().address);
    if (id < kCode.count_fragments()) set.holders.push_back({NodeId{id}, 1});
    if (NodeId{id} != kSenderNode) holders.push_back({&host});
  }
  sender = &world.find_host(map.nodes.back().address)->start_process(make_endpoint(kSenderNode));
  sender->set_handler(this);
  set_addresses(*sender);
  client = &sender->adopt(std::make_unique<FragmentClient>(*sender, map));
  assembler = &sender->adopt(std::make_unique<BodyAssembler>(*sender, map, *client));
  for (uint32_t id = 0; id < holders.size(); ++id) restart_node(NodeId{id});
}

HolderCluster::~HolderCluster() {
  sender->get_host().cut_power();
  for (const Holder& holder : holders) {
    if (holder.host->get_process() != nullptr) holder.host->cut_power();
  }
}

void HolderCluster::set_addresses(Runtime& runtime) const {
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    runtime.set_address(make_endpoint(NodeId{id}), map.nodes[id].address);
  }
}

void HolderCluster::restart_node(NodeId node, bool is_disk_behind) {
  Holder& holder = holders[to_number(node)];
  if (holder.host->get_process() != nullptr) holder.host->cut_power();
  const BootId boot_id{to_number(map.epoch) + 1};
  map.nodes[to_number(node)].boot_id = boot_id;
  publish_map();
  holder.map = map;
  sim::Process& process = holder.host->start_process(make_endpoint(node));
  set_addresses(process);
  holder.store = &process.adopt(
      *open_store(process, holder.host->get_disk(), create_memory_index(holder.index), settings,
                  {has_body_directories ? &holder.host->get_body_disk() : nullptr}));
  const RecoveredState recovered = holder.store->start({});
  EXPECT_TRUE(recovered.groups.empty());
  if (recovered.damaged || is_disk_behind) {
    mark_tables_rolled_back(holder.store->get_fragments(), map, {node, 1}, is_disk_behind);
  }
  const StorePosition position = holder.store->write_boot_record({1, node, 1, boot_id}, {}, 1, 0);
  holder.server = &process
                       .adopt(std::make_unique<HolderProcess>(
                           HolderContext{process, *holder.store, holder.map, {node, 1}, boot_id}))
                       .server;
  EXPECT_TRUE(
      world.run_until([&] { return holder.store->get_durable_position() >= position; }, 9s));
  // This resets the connection to the previous process.
  sender->send(make_endpoint(node), Lane::kData, {}, {});
  world.run_for(10ms);
}

void HolderCluster::publish_map(bool reaches_holders) {
  map.epoch = Epoch{to_number(map.epoch) + 1};
  client->on_map();
  for (Holder& holder : holders) {
    if (!reaches_holders || holder.host->get_process() == nullptr) continue;
    holder.map = map;
    holder.server->on_map();
  }
}

void HolderCluster::move_table(uint32_t index, NodeId target) {
  SetRecord& set = map.sets.front();
  set.former_holders.push_back({std::exchange(set.holders[index], {target, 1}), {kCode, index}});
  set.epoch = Epoch{to_number(map.epoch) + 1};
  publish_map();
}

void HolderCluster::split_group() {
  split_next_record(map, map.epoch);
  publish_map();
}

void HolderCluster::mark_down(NodeId node) {
  map.nodes[to_number(node)].up = false;
  publish_map();
}

void HolderCluster::on_message(const Endpoint& peer, const proto::Envelope& envelope,
                               std::span<const Buffer> bodies) {
  if (envelope.has_fragment_notice()) {
    return notices.push_back(GroupId{envelope.fragment_notice().group()});
  }
  client->on_reply(NodeId{static_cast<uint32_t>(peer.id)}, envelope.fragment_reply(), bodies);
}

void HolderCluster::on_connection_lost(const Endpoint& peer, bool /*refused*/) {
  client->on_connection_lost(NodeId{static_cast<uint32_t>(peer.id)});
}

Status HolderCluster::store_fragment(const Fragment& fragment, NodeId node, FragmentTableId table) {
  return wait_for<Status>(
      [&](auto done) { client->store_fragment({node, table}, fragment.id, fragment.bytes, done); });
}

Result<HolderAnswer> HolderCluster::merge_list(Version base, const std::vector<Fragment>& fragments,
                                               bool is_agreed, GroupId group) {
  std::vector<FragmentId> ids;
  std::ranges::transform(fragments, std::back_inserter(ids), &Fragment::id);
  return wait_for<Result<HolderAnswer>>([&](auto done) {
    client->merge_list({{}, kTable}, {group, base, is_agreed, encode_fragment_list(ids)}, done);
  });
}

Result<HolderAnswer> HolderCluster::query_state(GroupId group) {
  return wait_for<Result<HolderAnswer>>(
      [&](auto done) { client->query_state({{}, kTable}, group, done); });
}

bool HolderCluster::has_fragment(const Fragment& fragment) {
  const auto bytes = wait_for<Result<Buffer>>(
      [&](auto done) { client->read_fragment({{}, kTable}, {fragment.id}, done); });
  EXPECT_TRUE(bytes.ok() ? bytes->view() == fragment.bytes.view()
                         : bytes.status().code() == StatusCode::kNotFound)
      << bytes.status().message();
  return bytes.ok();
}

void HolderCluster::store_and_list(Version base, const std::vector<Fragment>& fragments) {
  for (const Fragment& fragment : fragments) ASSERT_TRUE(store_fragment(fragment).ok());
  ASSERT_TRUE(merge_list(base, fragments)->missing_fragments.empty());
}

proto::FragmentRelease HolderCluster::make_release() const {
  proto::FragmentRelease release;
  release.set_boot_id(to_number(map.nodes.front().boot_id));
  for (const SetId set : map.get_set_ids()) {
    proto::FragmentRelease::Range& range = *release.add_ranges();
    set_fragment_table(*range.mutable_table(), kTable);
    range.set_set(to_number(set));
    range.set_set_epoch(to_number(map.get_set(set).epoch));
  }
  return release;
}

void HolderCluster::deliver_release(const proto::FragmentRelease& release) {
  holders.front().server->on_release(release);
  world.run_for(1s);
}

proto::FragmentReport HolderCluster::get_report() {
  proto::NodeReport report;
  holders.front().server->fill_report(report);
  return report.fragments();
}

CodedBody HolderCluster::store_body(uint32_t size) {
  CodedBody body{.bytes = make_bytes(++body_count_, size)};
  proto::ObjectRecord& record = body.record;
  record.set_key(make_storage_key(KeySpace::kObject, BucketId{1}, std::to_string(body_count_)));
  set_version(record, make_version(1, body_count_));
  record.set_size(size);
  record.set_checksum(get_checksum(body.bytes));
  proto::Coding& coding = *record.mutable_coding();
  coding.set_state(proto::CODING_CODED);
  coding.set_data_count(kCode.data_count);
  coding.set_parity_count(kCode.parity_count);
  const std::vector<Buffer> fragments = *Codec(kCode).encode_body(body.bytes, record.checksum());
  for (const Buffer& fragment : fragments) coding.add_fragment_checksums(get_checksum(fragment));
  for (uint32_t index = 0; index < fragments.size(); ++index) {
    const Fragment fragment{get_fragment_id(record, index), fragments[index]};
    EXPECT_TRUE(
        store_fragment(fragment, map.sets.front().holders[index].node, {kCode, index}).ok());
  }
  return body;
}

Result<Buffer> HolderCluster::read_range(const CodedBody& body, BodyRange range) {
  auto bytes =
      wait_for<Result<Buffer>>([&](auto done) { assembler->read_range(body.record, range, done); });
  if (!bytes.ok() || bytes->size() != body.bytes.size()) return bytes;
  return bytes->slice(range.offset, range.length);
}

void expect_rule_is_needed(const std::string& rule,
                           const std::function<bool(HolderCluster&)>& scenario) {
  for (const bool is_weakened : {false, true}) {
    test_hooks.weakened_rule = is_weakened ? rule : "";
    HolderCluster cluster;
    EXPECT_EQ(scenario(cluster), !is_weakened) << (is_weakened ? "without " : "with ") << rule;
  }
  test_hooks.weakened_rule.clear();
}

}  // namespace picket::test
