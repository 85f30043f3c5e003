// S33 and E11: a directory or a node that returns with the last bytes of a body supplies them.
#include "map/members.h"
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

class ReturningDirectories : public ErasureScenario {
 protected:
  ReturningDirectories() {
    options.body_directory_mask = UINT64_MAX;
    options.settings["store_body_dir_min_bytes"] = "1000";
    options.settings["store_erase_time_ms"] = "20000";
    options.settings["client_cache_bytes"] = "0";
  }

  std::vector<NodeServer*> list_holder_nodes() {
    return {&get_holder(0), &get_holder(1), &get_holder(2)};
  }

  // Restarts `nodes` on empty body directories, in turn, and then all at once on their own.
  void unmount_in_turn(const std::vector<NodeServer*>& nodes) {
    std::map<NodeServer*, DiskImage> images;
    for (NodeServer* node : nodes) {
      run_for(2s);
      node->kill();
      images[node] = node->get_body_disk().get_image();
      node->get_body_disk().wipe();
      node->start();
      wait_until_booted(*node);
      wait_until_settled();
    }
    run_for(20s);
    for (NodeServer* node : nodes) {
      node->kill();
      node->get_body_disk().restore_image(images[node]);
    }
    for (NodeServer* node : nodes) node->start();
    for (NodeServer* node : nodes) wait_until_booted(*node);
    wait_until_settled();
    expect_values(values);
  }

  // Returns a member that has been replaced while it was down, and has every body in full.
  NodeServer& replace_member_and_code() {
    options.node_racks = {0, 1, 2, 3, 4};
    options.settings["mark_out_delay_ms"] = "3000";
    options.group_count = 8;
    start_with_objects();
    run_for(2s);
    NodeServer& stray = cluster->get_node(
        cluster->get_map().get_group(cluster->find_group("key0")).members.front().node);
    std::erase_if(values, [&](const auto& item) {
      const GroupRecord& record = cluster->get_map().get_group(cluster->find_group(item.first));
      return !contains_node(record.members, stray.get_id());
    });
    stray.kill();
    wait_until([&] { return !cluster->get_map().get_node(stray.get_id()).in; });
    wait_until_clean();
    set_erasure_code("2+2");
    wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
    wait_until_settled();
    return stray;
  }
};

TEST_F(ReturningDirectories, RestoreTheReplicasAfterARollingRestartWithoutThem) {
  start_with_objects();
  unmount_in_turn({p, b, c});
}

TEST_F(ReturningDirectories, RestoreTheFragmentsAfterARollingRestartWithoutThem) {
  start_with_coded_objects();
  unmount_in_turn(list_holder_nodes());
}

// The older indexes rebuild the fragments, and erase the locations that the current ones name.
TEST_F(ReturningDirectories, RestoreTheFragmentsAfterARollingRestartOnOlderDataDirectories) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7};
  start_with_coded_objects();
  std::vector<NodeServer*> nodes;
  for (const Member holder : get_set().holders) {
    if (contains_node(get_record().members, holder.node)) continue;
    nodes.push_back(&cluster->get_node(holder.node));
  }
  ASSERT_GE(nodes.size(), 3);
  std::map<NodeServer*, ServerImage> images;
  for (NodeServer* node : nodes) images[node] = node->save_image();
  values.merge(put_objects("new", kObjectCount, kBodyBytes));
  wait_until([&] { return count_rows(proto::CODING_CODED) == values.size(); });
  const auto swap_data_directory = [&](NodeServer& node) {
    node.cut_power();
    images[&node].body_files = node.get_body_disk().get_image();
    node.restore_image(std::exchange(images[&node], node.save_image()));
    node.start();
  };
  for (NodeServer* node : nodes) {
    run_for(2s);
    swap_data_directory(*node);
    wait_until_booted(*node);
    wait_until_settled();
  }
  run_for(40s);
  for (NodeServer* node : nodes) swap_data_directory(*node);
  run_for(5s);
  wait_until_settled();
  expect_values(values);
}

// The plan gives the node its groups back while their bodies are undecodable.
TEST_F(ReturningDirectories, StraySuppliesTheLastFullCopiesBeforeItCatchesUp) {
  NodeServer& stray = replace_member_and_code();
  const std::vector<NodeServer*> nodes = list_holder_nodes();
  for (NodeServer* node : nodes) {
    node->kill();
    node->get_body_disk().wipe();
    node->start();
  }
  const auto count_undecodable = [&] {
    return cluster->find_leader()->get_monitor().get_status().erasure().undecodable_count();
  };
  wait_until([&] { return count_undecodable() == kObjectCount; });
  // The repair's requests are lost for longer than the node would need to catch up.
  drop_messages({.to = &stray, .kind = GroupMessage::kBodyRequest});
  stray.start();
  run_for(20s);
  clear_message_rules();
  wait_until([&] { return count_undecodable() == kObjectCount - values.size(); }, 2min);
  expect_values(values);
  put_objects("key", kObjectCount, kBodyBytes);
}

}  // namespace
}  // namespace picket::sim
