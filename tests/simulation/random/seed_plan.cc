#include "simulation/random/seed_plan.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

struct SettingChoices {
  const char* name;
  std::vector<const char*> values;
};

// Small values make logs wrap, queues overflow and transfers take several rounds within seconds.
std::vector<SettingChoices> get_server_choices() {
  return {
      {"raft_log_file_bytes", {"16384", "65536", "262144"}},
      {"raft_chunk_bytes", {"200", "65536"}},
      {"mark_out_delay_ms", {"1000", "3000", "600000"}},
      {"epoch_interval_ms", {"0", "20", "100"}},
      {"start_grace_ms", {"0", "1000", "10000"}},
      {"flap_backoff_ms", {"0", "500", "10000"}},
      {"max_moves_per_node", {"1", "8"}},
      {"store_position_interval_ms", {"300", "5000"}},
      {"peer_timeout_ms", {"400", "800"}},
      {"report_timeout_ms", {"400", "800"}},
      {"probe_timeout_ms", {"6", "60", "60", "60000"}},
      {"slow_link_floor_ms", {"2", "25"}},
      {"retransmit_timeout_ms", {"30", "200"}},
      {"log_retention_entries", {"1", "8", "64", "4096"}},
      {"log_archive_entries", {"0", "30", "250000"}},
      {"replication_window_entries", {"2", "16", "2048"}},
      {"replication_window_bytes", {"1", "1000", "8388608"}},
      {"append_batch_entries", {"1", "4", "256"}},
      {"staged_body_bytes", {"200", "65536"}},
      {"write_queue_bytes", {"16384", "134217728"}},
      {"snapshot_slots", {"1", "4"}},
      {"shutdown_timeout_ms", {"200", "2000"}},
      {"max_pending_reads", {"8", "10000"}},
      {"recovery_slots", {"1", "4"}},
      {"recovery_max_window_bytes", {"1", "16384"}},
      {"scrub_interval_ms", {"5000", "86400000", "86400000"}},
      {"store_reserve_bytes", {"262144", "1048576"}},
      {"store_min_segment_bytes", {"32768", "65536"}},
      {"store_max_segment_bytes", {"65536", "262144"}},
      {"store_large_body_bytes", {"100", "2000", "262144"}},
      {"store_erase_time_ms", {"10000", "2592000000"}},
      {"store_max_write_bytes", {"1", "8192", "1048576"}},
      {"store_max_concurrent_writes", {"1", "2", "4"}},
      {"store_checkpoint_entries", {"10", "100", "200000"}},
      {"store_index_batch_entries", {"1", "8", "1024"}},
      {"store_index_batch_delay_ms", {"0", "50", "500"}},
      {"store_cache_bytes", {"0", "4096", "100000000"}},
      {"store_page_bytes", {"1", "500", "1048576"}},
  };
}

std::vector<SettingChoices> get_client_choices() {
  return {
      {"client_request_timeout_ms", {"300", "1000", "3000", "10000"}},
      {"client_resend_interval_ms", {"50", "250"}},
      {"client_hedged_reads", {"true", "true", "false"}},
      {"client_hedge_min_delay_ms", {"0", "2"}},
      {"client_hedge_budget", {"0.1", "1"}},
      {"client_cache_bytes", {"0", "2000", "1000000"}},
      {"client_share_validations", {"true", "true", "false"}},
      {"client_chunk_bytes", {"1024", "4194304", "4194304"}},
  };
}

SettingValues draw_settings(Random& random, const std::vector<SettingChoices>& table) {
  SettingValues values;
  for (const SettingChoices& choices : table) {
    values[choices.name] = random.draw_element(choices.values);
  }
  return values;
}

ClusterOptions draw_cluster(Random& random) {
  ClusterOptions options{.seed = random.draw_bits(),
                         .monitor_count = random.draw_choice<uint32_t>({3, 3, 3, 5}),
                         .node_racks = {},
                         .group_count = random.draw_choice<uint64_t>({1, 1, 2, 3, 6}),
                         .settings = draw_settings(random, get_server_choices())};
  const auto node_count = random.draw_choice<uint32_t>({3, 3, 4, 4, 5, 6});
  const auto rack_count = random.draw_choice<uint32_t>({1, 3, 3, node_count});
  for (uint32_t node = 0; node < node_count; ++node) {
    options.node_racks.push_back(node % rack_count);
  }
  return options;
}

DamageModel draw_damage_model(Random& random) {
  if (random.draw_bool(0.1)) {
    return DamageModel::kOneEmptyDisk;
  }
  return random.draw_bool(0.2) ? DamageModel::kEvidentDamage : DamageModel::kOneDisk;
}

// Adds nodes, so that holders and members differ, and draws codes that the racks can hold (E10).
void draw_coding(Random& random, SeedPlan& plan) {
  std::vector<uint32_t>& racks = plan.cluster.node_racks;
  const uint32_t old_rack_count = std::ranges::max(racks) + 1;
  const bool has_own_racks = old_rack_count == racks.size() && random.draw_bool(0.7);
  for (auto count = random.draw_choice({0, 1, 2, 2, 3}); count > 0 && racks.size() < 8; --count) {
    racks.push_back(has_own_racks ? racks.size() : racks.size() % old_rack_count);
  }
  std::map<uint32_t, uint32_t> rack_sizes;
  for (uint32_t node = 0; node < racks.size(); ++node) {
    ++rack_sizes[old_rack_count == 1 ? node : racks[node]];
  }
  std::vector<ErasureCode> codes;
  for (const ErasureCode code :
       {ErasureCode{1, 2}, {1, 3}, {2, 2}, {2, 3}, {3, 2}, {3, 3}, {4, 2}}) {
    uint32_t holder_count = 0;
    for (const auto& [rack, size] : rack_sizes)
      holder_count += std::min(size, code.parity_count - 1);
    // Wider codes are the more likely.
    if (holder_count >= code.count_fragments()) codes.insert(codes.end(), code.data_count, code);
  }
  plan.erasure_codes = {random.draw_element(codes)};
  if (random.draw_bool(0.3)) plan.erasure_codes.push_back(random.draw_element(codes));
  SettingValues& settings = plan.cluster.settings;
  settings["erasure_min_age_ms"] = random.draw_choice({"0", "0", "0", "500"});
  settings["erasure_min_body_bytes"] = random.draw_choice({"1", "1", "40"});
  // Only a round erases a fragment that a deposed primary has sent.
  settings["store_erase_time_ms"] = random.draw_choice({"10000", "10000", "300000"});
  if (random.draw_bool(0.75)) {
    settings.erase("max_feature_version");
    plan.upgrade_delays.clear();
  }
}

// Lets some clusters start at the previous release's feature version, or pass through it.
void draw_previous_feature_version(Random& random, SeedPlan& plan) {
  constexpr uint32_t kPreviousFeatureVersion = kFeatureVersion - 1;
  if (!random.draw_bool(0.4)) return;
  SettingValues& settings = plan.cluster.settings;
  if (!settings.contains("max_feature_version")) {
    settings["max_feature_version"] = std::to_string(kPreviousFeatureVersion);
    if (random.draw_bool(0.65)) {
      plan.upgrade_delays[kFeatureVersion] = random.draw_duration({0s, plan.duration});
    }
  } else if (!plan.upgrade_delays.empty()) {
    Duration& last_delay = plan.upgrade_delays.at(kFeatureVersion);
    plan.upgrade_delays[kPreviousFeatureVersion] = last_delay;
    last_delay = random.draw_duration({last_delay, plan.duration});
  }
}

}  // namespace

SeedPlan draw_seed_plan(uint64_t seed, bool forces_coding) {
  Random random(seed);
  SeedPlan plan{.cluster = draw_cluster(random),
                .duration = random.draw_duration({8s, 18s}),
                .mean_fault_interval = random.draw_duration({250ms, 2s}),
                .peering_fault_probability = random.draw_choice({0.0, 0.2, 0.5, 0.8}),
                .damage_model = draw_damage_model(random),
                .adds_clients = random.draw_bool(0.3),
                .moves_replicas_often = random.draw_bool(0.25),
                .is_long = random.draw_bool(0.03),
                .has_small_disks = random.draw_bool(0.1),
                .hot_key_count = random.draw_choice<uint32_t>({1, 2, 4}),
                .cold_key_count = random.draw_choice<uint32_t>({4, 16, 60}),
                .write_probability = random.draw_choice({0.15, 0.4, 0.7}),
                .max_body_bytes = random.draw_choice<size_t>({64, 64, 600, 600, 5000, 5000, 12000}),
                .new_key_probability = random.draw_choice({0.0, 0.0, 0.3})};
  if (plan.damage_model == DamageModel::kOneEmptyDisk) {
    plan.cluster.settings["mark_out_delay_ms"] = random.draw_choice({"1000", "3000"});
  }
  if (plan.is_long) {
    plan.duration *= 6;
    plan.mean_fault_interval *= 4;
    plan.cluster.settings["client_reclaim_interval_ms"] = "1000";
    plan.cluster.settings["client_stream_expiry_ms"] = random.draw_choice({"500", "10000"});
  }
  for (uint64_t count = random.draw_integer(2, 4); count > 0; --count) {
    plan.client_settings.push_back(draw_settings(random, get_client_choices()));
    // A chunk whose bodies and reclaim record are lost would keep its group unclean.
    if (plan.damage_model == DamageModel::kEvidentDamage) {
      plan.client_settings.back().erase("client_chunk_bytes");
    }
  }
  if (random.draw_bool(0.4)) {
    plan.cluster.settings["max_feature_version"] = std::to_string(kMinFeatureVersion);
    if (random.draw_bool(0.65)) {
      plan.upgrade_delays[kFeatureVersion] = random.draw_duration({0s, plan.duration});
    }
  }
  if (random.draw_bool(0.3) && std::ranges::max(plan.cluster.node_racks) >= 2) {
    plan.cluster.zone_count = random.draw_choice<uint32_t>({3, 3, 4});
    plan.cluster.settings["zone_mark_out_delay_ms"] = random.draw_choice({"0", "4000", "10000"});
  }
  plan.cluster.settings["spread_interval_ms"] = random.draw_choice({"500", "600000"});
  plan.splits_groups = random.draw_bool(0.45);
  if (plan.splits_groups) {
    plan.cluster.settings["split_delay_ms"] = random.draw_choice({"0", "0", "1000"});
    plan.cluster.settings["min_replicas_per_node"] = "1";
    if (random.draw_bool(0.2)) plan.cluster.group_count = 0;
  }
  // The model of versions does not allow for an accepted loss.
  plan.has_versions = seed % 4 == 1 && plan.damage_model != DamageModel::kEvidentDamage;
  if (seed % 4 == 0 && !plan.cluster.settings.contains("max_feature_version")) {
    plan.cluster.partition_depth = 1;
  }
  // Equal bodies share one token, so P1's check cannot tell which of their puts a read returned.
  if (seed % 3 == 0) plan.equal_body_probability = random.draw_choice({0.1, 0.6});
  plan.cluster.settings["hot_object_reads_per_s"] = random.draw_choice({"1", "1", "600"});
  plan.cluster.settings["hot_object_min_clients"] = "1";
  // An accepted loss also loses events.
  plan.has_feed =
      (seed % 8 == 1 || seed % 8 == 4) && plan.damage_model != DamageModel::kEvidentDamage;
  if (plan.has_feed) {
    plan.cluster.settings["feed_max_bytes"] =
        random.draw_choice({"2048", "8192", "1000000", "1000000"});
    plan.cluster.settings["feed_window_events"] = random.draw_choice({"4", "16", "256"});
    plan.cluster.settings["feed_trim_delay_ms"] = random.draw_choice({"0", "500", "3000"});
    plan.cluster.settings["feed_recheck_delay_ms"] = random.draw_choice({"2000", "8000"});
  }
  if (seed % 5 < 2 || forces_coding) draw_coding(random, plan);
  // A cluster that stays below feature version 5 refuses every code.
  if (forces_coding && plan.upgrade_delays.empty()) {
    plan.cluster.settings.erase("max_feature_version");
  }
  if (seed % 5 == 2 || seed % 10 == 1) {
    plan.cluster.body_directory_mask = random.draw_bool(0.6) ? UINT64_MAX : random.draw_bits() | 1;
    plan.cluster.settings["store_body_dir_min_bytes"] = random.draw_choice({"1", "100", "200"});
    plan.overloads_body_devices = seed % 3 == 1;
  }
  draw_previous_feature_version(random, plan);
  // A rebuild also loses events.
  plan.rebuilds_monitors =
      seed % 7 < 2 && plan.damage_model == DamageModel::kOneDisk && !plan.has_feed;
  return plan;
}

}  // namespace picket::sim
